# `set-archive` takes an alias for a new, empty bucket

**Found by** the [archive simulation](../archive-simulation.md), seed 31 of its first version.

**Symptom.** A bucket had just been emptied and refilled. `set-archive` then replaced the other bucket with a second URL of that one, which left evicted claims in one copy without `--allow-single-copy`.

**Cause.** The check passed whenever it could not read an ID, because a new bucket has none. The kept bucket can lack its ID too, and any request can fail.

**Fix.** A missing ID shows another bucket only if the kept one had an ID just before. Any other failure refuses.

**Cost.** Once claims are evicted, the admin needs read access to the new bucket too when it drops one, or `--allow-single-copy`.

**Test.** `TestAliasOfABucketWithoutAnIDIsNoSecondCopy` in `internal/sim/archivesim`.
