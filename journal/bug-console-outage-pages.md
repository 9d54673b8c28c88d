# During an outage, the console blocked readable claims and called hidden data absent

An independent model tester of the console found it in Chromium.

- **Symptom:** Without a quorum in one committee, no claim of the other opened. Without any quorum, the overview said "No decisions yet."
- **Cause:** The page waited for the evidence of all committees. The empty lists ignored the report's error.
- **Fix:** The evidence panel loads by itself, and the empty lists say that they are hidden.
- **Cost:** None.
- **Test:** `TestPagesOfTwoCommitteesDuringOutages`.
