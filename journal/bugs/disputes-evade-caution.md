# Four kinds of disputed claims caused no caution

Ten approvals outweigh three denials until 11 such claims have made the committee cautious. These claims did not count, so far more were paid.

| Claims | Found by | Cause | Fix (rules version 4) | Test |
|---|---|---|---|---|
| The denials had different reason codes. 200 of 200 were paid. | an independent model tester of client histories | The detector counted only contests of a form. | It also counts those of the majority's verdict. | `TestDenialsForDifferentReasonsCauseASupportMargin` |
| Amendments had all their ballots before their originals. 39 of 60 were paid. | the same tester | They were decided at once, but reached calibration only with their records. | An amendment is evaluated only once it is the first pending attempt of its history. | `TestAmendmentsBehindUndecidedClaimsCauseASupportMargin` |
| The denying models were the slowest, with `stop_at_decision` and few claims in flight. | a model developer, from a tester's lead | Their calls were canceled, so the ledger never saw a denial. | A canceled call counts as a rival answer. A cautious committee awaits such calls, so the caution lasts only if they do dissent. | `TestCanceledCallsThatCouldHaveContestedCauseASupportMargin` |
| They were retries after a model outage. 60 of 60 were paid. | an independent model tester of these fixes | Calibration ignored every attempt that follows open dissent. | Such attempts count toward caution, and still not toward standings. | `TestRetriesAfterAnOutageCauseASupportMargin` |

**Cost.** The committee is cautious more often. With `stop_at_decision` or fast hedging it is nearly always so, and claims at a low load then wait for up to 12 answers,
as they already did with 11 or more in flight.
