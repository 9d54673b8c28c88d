# A replica could make the status unreadable

**Found by** an independent model tester of faulty replicas, by reading.

**Symptom.** Reports of different commits could not be merged if a replica changed its software or prompt version in each commit. Admin commands need the status, including the one that replaces that replica.

**Cause.** Every text needed f+1 equal reports.

**Fix.** Versions and addresses on which too few reports agree are empty in the merged status.

**Cost.** None.

**Test.** `TestStatusIsReadableWhileAReplicaKeepsChangingItsVersions` in `client`.
