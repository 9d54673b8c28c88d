# A node restored from an earlier archived checkpoint stayed halted

**Symptom.** The bucket grew during a restore, so three nodes got 519 records and ten got 524. After `accept-loss`, the three halted and claimed to hold void commits.

**Cause.** All had the same snapshot, and so were at the accepted commit. A replica at that commit halted unless its staged records yielded the accepted root, which treated a prefix as a fork.

**Fix.** A replica whose log at that commit is shorter than the accepted one executes no further commit, and uses the state transfer of any replica that is behind. That transfer halts it unless its log is a prefix.
Reading the bucket again would have needed a second source of records in the replica.

**Limit.** `accept-loss` still needs a quorum with the same records. Otherwise, run `quorate restore` again on the nodes with fewer.

**Test.** `TestNodeRestoredFromAnEarlierCheckpointCatchesUpAfterTheLoss`.
