# Resubmitting a file wrote erased text to every node again

**Found by** a model tester who followed the guides.

**Symptom.** After `quorate submit` of the original file, each node had the narrative in `data/store/*.blocks` again, for up to three hours.

**Cause.** A submission is ordered in a block before the ledger judges it.

**Fix.** The entry node refuses a batch with a claim or a resolution of an erased history, and names their indexes. The client confirms the erasure with a quorum,
derives the ledger's answer from the history's records, which never change again, and signs the rest of the batch anew. A repeat still gets its record, because a refusal would invite a second claim under another ID.

| Option | Why not |
|---|---|
| The gateway reads each history first | It adds a round trip to every claim. |
| The node drops the submission from the batch | One signature covers the batch. |

**Cost.** Once a committee has an erasure, the entry node reads one row for each submission, which all nodes read again when they execute it.

**Limits.** An entry node that has not executed the erasure yet, or a faulty one, still puts the text into a block. So does a client of an earlier release, which could not handle the refusal.

**Tests.** `TestSubmissionsToAnErasedHistoryEnterNoBlock`, `TestEntryNodesCannotRefuseAClaimAsErased`, and `TestErasedHistoryLeavesNoTextInAnyFile` on processes.
