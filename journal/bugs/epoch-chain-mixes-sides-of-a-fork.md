# The repair of a fork installed the discarded side's admins

**Found by** an independent model tester of the restore fixes.

**Symptom.** The kept side had run `set-admins` once, and the discarded side twice. After the repair, the kept side's new admin was refused, and the discarded side's added a client key.

**Cause.** An epoch certificate was not bound to its predecessor. When the sides met, the kept side appended the other's epoch 2 to its own epoch 1, because the replica keys were equal. Its store then kept that epoch, whichever files the operator removed.

**Fix.**

- From rules version 4, an epoch record has the root of its log and the digest of the previous epoch record. Nodes and clients refuse one that names another predecessor. The digest omits the time, so it survives the repetition of the record after an accepted loss.
- A node that refuses such a chain still takes the checkpoint of its first differing certificate, and so halts.
- A node whose `epochs-N.jsonl` was removed drops the stored epochs that neither its log nor its loss acceptance holds. This works under every rules version. It keeps the checkpoint of the first one, and so stays halted. A first version did not: the cluster then resumed in the old generation, and in 5 of 7 runs executed the discarded side's `set-admins` again.

**What remains.** An epoch that directly follows the kept side's last one stays in force if the operator leaves its file. It cannot be told from a lost key change, and dropping one of those would revive a retired key. Under earlier rules, that holds for any later epoch with valid signatures.

**Cost.** Two members in each epoch record of rules version 4.

**Tests.** `TestLaterEpochOfAnotherSideOfAForkHaltsAndIsNotAdopted` in `internal/sim/clustersim`, and `TestUnexecutedEpochsAreDroppedDurablyOnRequest` in `internal/core/replica`.
