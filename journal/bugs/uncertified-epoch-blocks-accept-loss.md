# An uncertified epoch record blocked `accept-loss` forever

**Found by** an independent model tester of the restore fixes.

**Symptom.** The power failed during `set-admins`. One node stayed dead and the other disks were restored. All nodes halted and advised `accept-loss`, which timed out.

**Cause.** A generation starts only in a certified epoch, and [the halt](restored-nodes-continue-on-a-timer.md) forbade the signatures that would certify it. A node that had not executed the record did not fetch it either, because its peers were in the same round and had no later certificate.

**Fix.** A node that only absent parties halt signs its pending checkpoints if its log ends in such a record. It has signed no block since its start, so those commits were ordered without it, and an absent node can hold only the same ones. It also fetches blocks while a peer reports a longer log. Certifying the record in the new generation was rejected: an absent holder of the first certificate would refuse that acceptance, which omits its key change.

**Cost.** A node that a conflict halts still signs nothing, so the chosen side of a fork needs a store that does not end in an uncertified epoch record.

**Test.** `TestLossIsAcceptedAtAnUncertifiedEpochRecord` in `internal/sim/clustersim`.
