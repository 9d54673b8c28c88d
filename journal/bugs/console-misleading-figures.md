# The console's figures and states differed from the records

**Found by** an independent model tester of the console, in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| The listed claims added up to $19,325, and the payments to $15,000. | The column showed each record's proposed total, also if it was held or kept. | Each row has `payment_cents`, the change of the total that it caused. |
| A commit showed "Awaiting ballots" for ever. | A resolution of a later claim ID sets `superseded_by`, and the page read only `resolution`. | Either ends the wait. |
| A differing review and late dissenters were not shown. | The page had no source for the review, and gave every late ballot one role. | The report index supplies the review. A late ballot that contradicts the commit is a dissenter. |
| An open page kept an erased narrative. | An erasure adds no record to its history, whose sequence the page polls. | The progress has `erased`, and the page reloads. |
| "Newest decisions" kept "Held". | The monitor applied finalizations, and no resolutions. | It applies both. |
| On a phone, a report showed only its first columns. | The table scrolled without a hint. | Each row is a card. |
| CSV had `'PL-1` and `'auto`, and times in UTC beside local days. | Only two narrow shapes counted as inert, and the writer had no zone. | Text that starts with a word is inert, except a Boolean, or a month or currency before a number. Times have the request's zone. |

**Cost.** Each gateway rebuilds its report index once, and reports get `503` until then. A spreadsheet in an unlisted language may convert an ID such as `MONTH-1`; it still evaluates no formula.

**Tests.** `TestThePaymentsOfTheListedClaimsAddUpInBrowser`, `TestEndedWaitsAndLateDissentersInBrowser`, `TestOpenPagesFollowAResolutionAndAnErasureInBrowser` and `TestTextStaysTextInASpreadsheet`.
