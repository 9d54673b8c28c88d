# An amendment that changed the amount earned no refund

An independent model tester found it on real processes, as a gap in [the refund for amendments](resolutions-miss-refunds.md).

- **Symptom:** With 9,900 claims queued, each further claim was amended by 10%, and the adjuster approved what two dissenters had answered on the amendment. They were muted, and 109 of 289 disputed claims were paid.
- **Cause:** The refund compared the resolution only with the answers on the scored decision, which was that of the original.
- **Fix:** A dissenter of the scored decision is refunded if the resolution upholds its dissent on that decision or on a later one. The refund still iterates over the scored dissenters once, so a replica gains at most one claim for each resolution.
- **Cost:** Liars that vary their answers across amendments and retries have more chances of that one refund. No further record is read.
- **Test:** `TestUpheldDissentOnAnAmendmentRefundsTheScoredDissentOnce`.
