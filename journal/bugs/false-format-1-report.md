# One faulty replica could stop an empty cluster of version 1

**Found by** a model's review of the design.

**Symptom.** Nodes with an empty log exited if one peer claimed data of format 1, which it cannot prove.

**Cause.** The exit kept empty nodes from starting a second log beside the only holder of the first, at a time when a timer ended the cold start.

**Fix.** The exit is deleted. Nodes with empty disks now wait for every replica, and one of format 1 takes no part in the cold start, so they keep waiting for it. They also [refuse `accept-loss`](accepted-loss-ignores-format-1-holder.md) while it runs, which the first version of this fix omitted.

**Cost.** Empty stores that an earlier release created may not count as restored. A quorum of them, upgraded to this release, is stopped only by a checkpoint of a peer or a client.

**Test.** `TestReportOfFormat1DataDelaysAnEmptyLogOnlyWhileItsSenderIsAbsent` in `internal/migration/compatibility`.
