# Disk faults ended in a panic instead of an error

**Found by** an independent model tester of durability and recovery, who also saw one panic each after an I/O error and after flipped bits in a blob file.

**Symptom.** A node on a nearly full volume exited with a nil pointer dereference, and did not name the disk or the repair.

**Cause.** Pebble 2.1.7 panics when it closes a blob file after a failed write, and when it cannot rotate its write-ahead log or sync a directory. It also panics when the rewrite of a blob file,
which only erasure starts, reads a corrupt block. These are its own goroutines, so no caller can recover.

**Fix.** Pebble never sees a failed create, write, fsync or close: the file system that it is given stops the node with the cause and the repair. Erasure first reads the values
of the ranges that it rewrites, and waits for the repair of a corrupt one. Damage that appears between that read and the rewrite, or in a blob file of another range with a replaced value, can still panic.

**Cost.** An erasure reads the archive's small values once more.

**Tests.** `TestDiskFailureAtEveryOperationNamesItsCause` and `TestErasureReportsACorruptBlobFile`.

**Version 5.** The erasure first reads the values of all key ranges, so lasting damage ends in an error and not in a panic at each start. Damage between that read and the rewrite can still crash the node once.
That is one faulty disk, and the read after the restart names it. Pebble 2.1.7 is the newest release that was available.

**Version 6.** It still is. The rewrite passes no file to its report of a corruption, in a goroutine of Pebble, so neither a listener nor `recover` reaches it. Only a second set of checksums below Pebble could stop the node first, and it would change only the message. It was not built.
Expected to fail: `TestErasureReportsABlobFileThatIsDamagedAfterItsScan`.
