# A paused payer blocked every payer of its database

**Found by** an independent model tester of the gateway and the payers.

**Symptom.** One payer was paused or cut off while it stored a page. A second one had paid 0 of 300 claims after 100 s.

**Cause.** `executemany` uses PostgreSQL's pipeline mode, in which the server is not idle between messages. The timeout that was to release the lock of `feed` never started.

**Fix.** Each transaction is one message of the simple query protocol, which the server executes and commits without the client. No lock outlasts a message, so the timeout is gone.
A shorter timeout, or one statement in the extended protocol, would leave the gap before the message `Sync`.
The page and its transfers are two transactions, and the second applies only while the cursor is still that of the complete page.

**Cost.** If the only payer dies between the two, the transfers wait for its next complete page.

**Tests.** `TestPayerHoldsNoLockBetweenItsMessages` and `TestPausedPayerRepeatsNothingThatItsPeerHasWritten` in `examples/python`.
