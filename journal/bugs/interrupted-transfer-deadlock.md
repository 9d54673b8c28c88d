# A crash during a state transfer deadlocked a quorum with intact disks

**Found by** an independent model tester of recovery.

**Symptom.** One of four nodes stopped while it imported records, and the others were killed. With three of them running again, none became
ready, and the importing node reported lost records.

**Cause.** An importing node signs nothing, and after a restart it needed a new offer of a snapshot beyond its log. The peers had lost the
unsynced note of their newest snapshot, and could not certify it again without that node.

**Fix.** The node stores the verified snapshot and its note before the first record. After a restart it needs only records, which every signer
keeps. Syncing the note on the peers would have fixed this run only: the peer that supplied it can be the one that stays down.

**Cost.** A transfer writes its snapshot twice. The store has one more row, whose absence means what it did before.

**Test.** `TestInterruptedImportNeedsNoFurtherOffer` in `internal/sim/clustersim`.
