# A claim that is reported as dropped can stay on disk (open)

A model developer found it in the code and showed it in a test of the ledger. It is the cost of [keeping the claims that were open at the horizon](bug-retention-horizon-within-a-stall.md).

- **Symptom:** Claim A is open at the horizon. Claim B is ordered after A, and decided before the horizon. The audit and the export call B dropped, but its narrative stays on disk until a later horizon.
- **Cause:** Nodes delete only a prefix of the archive, which ends before A. The audit and the export use the time of B's record.
- **Why it is open:** No fix was built. Deleting B alone breaks the hash chain by which a new disk verifies A, and both can share a block. Deleting A loses a claim that may have been sent after the horizon.
  Serving B breaks the documented `410`. A fix needs a chain that survives the deletion of single claims, or a third status in the export.
- **Test:** `TestRetentionDeletesEveryClaimThatIsReportedAsDropped` is expected to fail.
