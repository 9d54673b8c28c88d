# The console announced a held payout as approved

An independent model tester of the console found it in Chromium.

- **Symptom:** A banner said "has since been decided: Approve $4,000.00" while the decision was held and $2,000 was owed.
- **Cause:** Each caller of the summary had to add "Held". The banner also preferred a resolution to a later record.
- **Fix:** The summary includes the hold. The banner names the newest record and the total that is owed.
- **Cost:** None.
- **Test:** `TestOpenPageOfSettledClaimReportsChanges`.
