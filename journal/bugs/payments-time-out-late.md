# `/v1/payments` answered `503` later than documented

**Found by** a lead of the independent model testers. It was reproduced on a virtual clock only.

**Symptom.** A page whose records took 5 s, and whose earlier total never arrived, failed after 13 s instead of 8 s.

**Cause.** The read of each earlier total had a timeout of its own, and so had each page that a request skipped. The last check of the token also got the unused part of `wait`.

**Fix.** All steps share one timeout, and the last check has 8 s. A page ends before the first payment whose earlier total is missing by then, so a payer on a slow link still advances.

**Cost.** None known.

**Test.** `TestStepsOfAPaymentsReadShareTheReadTimeout` in `client`; `TestSkippedPagesShareTheReadTimeout` and `TestFinalTokenCheckOfALongReadHasItsOwnTimeout` in `internal/gateway`.
