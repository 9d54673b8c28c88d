# The console hid the denials that held a retry

**Found by** an independent model tester of the clients, in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| Two families denied after an attempt had expired. The page of its held retry showed only approvals, and no earlier dissent. | The page looked for a disagreement in the records, which lack late ballots. | It then links each unresolved abort that lacked ballots. |
| The abort's page marked neither denial, nor a late rival amount of a verdict commit. | A late answer was compared only with a committed one. | It is also compared with the answer of the majority. |
| After `set-family`, a contest of two families read as one family's. | The columns had the families of the current status. | They take those of the timeline, once that has loaded. |

**Tests.** `TestLateDenialsOfAnAbortInBrowser` and `TestAnswersKeepTheFamiliesOfTheirDecisionInBrowser`.

**A regression of the fix.** A tester found that one timely denial made six late approvals the dissenters. The majority of all votes now comes first.
