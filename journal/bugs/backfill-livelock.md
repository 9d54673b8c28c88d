# The back-fill of the archive never completed on a slow link

**Found by** an independent model tester of recovery.

**Symptom.** Behind a link of 3.5 Mbit/s, a node downloaded 33 MB for an archive of 3.5 MB and stored nothing. At the peak load the same happened at 10 Mbit/s.

**Cause.** A response has 1 MiB. One that took over 2 s was discarded, and the next peer was asked for the same entries.

**Fix.** Each requested response counts whenever it arrives. Turns double once more than f peers have been too slow, as those of a state transfer do,
and a late response restarts the current turn, so that duplicates drain. A fast, full response resets the length.

**Cost.** A faulty peer that answers late can use two turns' time in each rotation instead of one.

**Test.** `TestBackfillCompletesOnAnyLinkWithFewDuplicates` in `internal/core/replica/statesync`.
