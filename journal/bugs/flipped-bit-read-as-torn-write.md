# A flipped bit in the last frame of the block log was read as a torn write

**Found by** a model's tests of storage faults, and listed by a model's review of the design.

**Symptom.** A node started without an error and without its last synced frame, which holds what it last signed.

**Cause.** A checksum cannot tell a frame that was never completed from one that was damaged later.

**Fix.** Each frame is written twice, on separate pages, with one write and one fsync. A start uses either intact copy. The copy has its own checksum seed, so earlier releases skip it.

The end of Pebble's write-ahead log has the same ambiguity and is unchanged: the node replays what the store lacks from the block log, whereas reporting it would cost the
whole store. Other corruption and a full disk still stop the node with the cause and the repair, which loses nothing.

**Cost.** The block log writes and keeps twice the bytes, with as many fsyncs as before.

**Test.** `TestFlippedBitInTheLastFrameLosesNoSyncedBatch`.
