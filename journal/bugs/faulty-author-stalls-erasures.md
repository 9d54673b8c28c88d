# A faulty author kept erasures pending, and delayed later ones

**Found by** an independent model tester with a patched replica (faulty-8).

**Symptom.** Eight erasures never ended, and an unrelated one took 80 s.

**Cause.** Each waited for the silent author in every pass, and the pause between passes was four times those waits.

**Fix.** An erasure does not wait for the author of an unreadable segment. New erasures go first, a pass ends with the first repetition that fails, and the pause follows only the use of the disk.

**Cost.** The other replies of that segment are given up if f holders have lost it, f voters never had it, and its honest author is down. An erasure still waits for any other stopped holder that could complete the segment.

**Test.** `TestErasureWaitsForEveryStoppedHolderExceptTheAuthor` and `TestNewErasuresPrecedeThePostponedOnes`.
