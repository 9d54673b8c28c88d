# Nodes built two messages that their readers refuse

**Found by** a lead of an earlier tester, and shown in unit tests.

**Symptom.** The rejection of 25,000 waiting claims with long IDs in one commit made an audit log entry of 3.4 MB. No peer can fetch over 3 MB, so a new disk would have lacked it for good.
A slow client's queued receipts with long details made a notification of 92 MB, which ends its stream.

**Fix.** Under rules version 6 an entry holds at most 4,096 rejected claims. A notification ends at 1 MB.

**Limit.** Such an entry of an earlier version stays too large.

**Tests.** `TestMassRejectionLeavesOnlyEntriesThatAPeerCanFetch` in `internal/core/ledger`, and `TestNotificationOfAFullQueueIsWithinTheBoundsOfItsReader` in `internal/node`.
