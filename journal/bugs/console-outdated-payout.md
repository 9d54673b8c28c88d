# The page of a settled claim kept showing an overturned payout

An independent model tester of the console found it in Chromium.

- **Symptom:** After an overturn, an open page still said "$4,325.00 is owed in all".
- **Cause:** Only the resolution form polled for changes.
- **Fix:** Every page of a decided claim polls. On a change it shows the new history and labels the old amounts "Outdated". A failed poll is reported, and the heading of a superseded decision says so.
- **Cost:** One progress read every 2 s for each visible page of a settled claim.
- **Test:** `TestOpenPageOfSettledClaimReportsChanges`.
