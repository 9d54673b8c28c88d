# The quarantine of a corrupt store forgot the node's checkpoints and its halt

A model's review of the design found it. One unreadable snapshot made a node set its whole store aside and start empty.
After a restore, the only holder of the newest data then reported nothing, and the log could fork. A halted node resumed.

The node now first builds the next store, with its signed and largest checkpoints, its epochs, its loss acceptance and its
conflict, and then swaps the two. A start completes a swap that a crash has interrupted. If those rows are unreadable,
the node stops and leaves the store in place. The new store counts as restored.

The fix costs nothing. `TestQuarantinedReplicaKeepsItsCheckpointAndItsHalt` and
`TestQuarantineKeepsTheCopiedRowsOrTheStore` cover it.
