# Two kinds of resolution upheld a dissent without refunding it

An independent model tester found both on real processes, as gaps in [the refund of upheld dissent](lasting-dissent-is-muted.md).

- **Symptom:** With a steady queue of 9,900 claims, replicas that were always right were muted, and the claims that they disputed were paid. Each claim had been amended before its resolution, or was an increase that the adjuster rejected with `keep`.
- **Cause:** The refund searched only the attempts of the resolved ID, but calibration had scored the original. It also ignored every `keep` of a total above zero.
- **Fix:** It searches the history back to the previous resolution, so no decision is refunded twice. A kept total upholds the approvals of that amount, and no others.
- **Cost:** A resolution reads the records since the scored one. Liars get a refund if an amendment makes their earlier answer right, but still at most one claim for each resolution.
- **Tests:** `TestResolutionOfAnAmendmentRefundsTheDissentOnItsOriginalOnce` and `TestKeptTotalRefundsOnlyDissentWithThatAmount`.
