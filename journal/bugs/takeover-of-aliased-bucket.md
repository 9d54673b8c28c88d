# `take-over` never finishes if both URLs lead to one bucket

**Found by** the [archive simulation](../archive-simulation.md), in 6 of its first 120 seeds. `61b2c117` has it too.

**Symptom.** After the loss of all disks, `archiver take-over` always failed with "another takeover has begun meanwhile", so the payments feed answered 503 for good.

**Cause.** The command wrote one challenge for each URL. The second replaced the first in the same `owner.json`.

**Fix.** A URL that shows a challenge of the same command is the same bucket, and is skipped. It costs nothing.

**Test.** `TestTakeoverOfOneBucketWithTwoURLs` in `internal/sim/archivesim`.
