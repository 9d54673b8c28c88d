# A claim that is reported as dropped stayed on disk

A model developer found it in the code and showed it in a test of the ledger. It was the cost of [keeping the claims that were open at the horizon](retention-horizon-within-a-stall.md).

- **Symptom:** Claim A is open at the horizon. Claim B is ordered after A, and decided before the horizon. The audit and the export call B dropped, but its narrative stays on disk until a later horizon.
- **Cause:** Nodes delete only a prefix of the archive, which ended before A. The audit and the export use the time of B's record.
- **Fix:** A was ordered before B, so B's record proves that A was sent before the horizon too. Each node finds the newest claim that was decided before the horizon in its own log and archive, and deletes up to it.
  An overturn proves nothing about earlier claims, so it is not reported as dropped while one of those keeps it. On four real nodes, B's narrative now leaves the files.
- **Rejected:** A first version put that index into the replicated state and the archive's hash chain. A node that replayed earlier commits of rules version 4 then halted.
- **Cost:** A's audit answers `410`, although A was decided after the horizon. For each horizon, the executor reads the records of about one claim's latency.
- **Limit:** The signed votes that follow the last deleted claim stay until a later horizon, including those on dropped claims.
- **Tests:** `TestRetentionDeletesEveryClaimThatIsReportedAsDropped`, `TestRetentionDeletesAnEarlyCommitExactlyIfItIsReportedAsDropped`, `TestRetentionReportsNoOverturnAsDroppedThatAnUndecidedClaimKeeps`
  and `TestRetentionOfRandomHistoriesKeepsLaterClaimsAndDeletesDroppedOnes`.
