# A Go client deleted the gateway's checkpoint

**Found by** an independent model tester of the gateway; a model's review of the design found the missing fsync.

**Symptom.** After a restore of all nodes, a Go client on the gateway's directory decided two claims. The gateway then returned a second, conflicting certificate for a claim that it had returned before.

**Cause.** Each process proved consistency only with the checkpoint in its own memory, and deleted every saved file of a smaller log size. The entry of a new checkpoint directory was not synchronized either.

**Fix.** Saving is a compare-and-swap. A process that finds a checkpoint that it has not seen adopts it, proves the nodes' log against it, and shows it to a node that fails the proof. The newest file thus extends every checkpoint that was ever saved there. The first write also synchronizes the parent directory.

**Cost.** Processes that share a directory fetch additional consistency proofs. The first version took a lock, so [a paused one blocked the others](paused-archiver-stops-gateway.md). A program that was built with an earlier release of the client still deletes checkpoints until it is rebuilt.

**Test.** `TestClientsOnOneDirectoryKeepEachOthersCheckpoints` in `client`. No test covers the fsync.
