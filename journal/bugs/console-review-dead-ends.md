# Blind reviews and refusals misled their users

**Found by** an independent model tester of the console, in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| A saved review was reported as "The gateway cannot be reached". | Only resolutions told an unknown outcome from a refusal. | Both forms use one function. |
| An approval of $0 counted a right denial as wrong. | No check applied the policy to a review. | The client refuses it unless the claim's policy allows such an approval. |
| An erased or already reviewed claim was a dead end. | The next claim opened only after a success. | Those pages offer the next claim. |
| Refusals had cents and the API's names. | The console showed each problem's detail as it was. | It maps the problem's `field` to the form's label, and cents to dollars. |
| `#/claims/%` was retried without end. | Every failure of a page counted as temporary. | A malformed location or a `400` is final. |

**Cost.** A review that approves $0 needs a read of the audit.

**Tests.** `TestBlindReviewsReportTheirOutcomeAndContinueInBrowser` and `TestRefusalsUseDollarsAndTheLabelsOfTheFormInBrowser`.
