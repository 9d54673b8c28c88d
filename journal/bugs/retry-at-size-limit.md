# A claim within 12 bytes of the size limit could not be retried

An independent model tester of the console found it.

- **Symptom:** Attempt 2 of an aborted claim of 65,536 bytes got 413.
- **Cause:** The member `attempt`, which a first attempt may omit, counted towards the limit.
- **Fix:** The gateway, the client and the verifier exempt that member, and so does the ledger from rules version 4. Under earlier rules the retry still gets 413, whose text names the cause. The console leaves the check to the gateway.
- **Cost:** A retry can have 65,550 bytes.
- **Tests:** `TestClaimOfMaximumSizeCanBeRetried` and `TestRulesVersionSelectsWhetherTheAttemptCountsTowardTheSize`.
