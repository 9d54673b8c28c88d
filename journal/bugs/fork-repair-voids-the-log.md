# The repair of a fork voided the whole log

**Found by** an independent model tester of the restore fixes.

**Symptom.** The discarded side had replaced the node that held the kept side. After the runbook's steps, `accept-loss` kept 0 records, and an approved claim was decided again and denied.

**Cause.** The discarded epoch retired the holder's key. The emptied nodes could not fetch from it, and `checkNoLongerLog` took every failed call for a stopped node. It equally missed a holder that rejected the admin's checkpoint, epochs or key.

**Fix.** The draft asks every address that a replica has had in any epoch, with a report that has nothing to reject. It accepts any key at the current address, and the replica's own keys at a former one. It fails if that node holds more, or if it completes its part of the handshake and then gives no answer.

A flag for an empty log was rejected, because the same fault can leave a log that is only shorter.

**Cost.** A replaced node that still runs can block the command until it is stopped or cut off from the admin, as a current one always could. An address that drops packets adds up to 3 s to each draft.

**Tests.** `TestEmptyLogIsNotAcceptedWhileARetiredReplicaHoldsRecords` and `TestLossIsNotAcceptedWhileARunningNodeRefusesTheAdminKey` in `internal/cli/admin`. The first replaces a simulation test that required the refusal from an emptied replica. That replica has the same inputs as in `TestAcceptedLossKeepsLostReplacements`, where it must endorse, so only the admin's command can refuse.
