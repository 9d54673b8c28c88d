# Retention dropped a claim that was sent after a horizon within a stall

**Found by** an independent model tester of the operator's tools.

**Symptom.** Ordering stalled for 4 s, and the horizon was later set 0.5 s into that stall. A claim that was sent 0.5 s after the horizon was dropped.

**Cause.** An archive entry has the certified time from before its commit, and that time stands still during a stall. The claims that were sent in the stall
before and after the horizon therefore have the same time.

**Fix** (rules version 4). Retention keeps every claim that was still open when the certified time passed the horizon. A tally closes only on blocks that a quorum made after its admission,
so its closing time follows its submission. Each archive entry says how many entries back the oldest open claim is. A node that fetches the archive
therefore stops at the same entry as the peers that have pruned it.

Dating an entry after its commit would not suffice, because the first commits after a stall can still hold clocks from before it.

**Cost.** Up to about 30 s of claims from before the horizon stay on disk until a later horizon. An entry grows by 2 or 3 bytes.

**Fix for earlier rules.** Their entries lack the number, and their hash chain is fixed. A node there deletes only up to the newest claim that was decided before the horizon,
because that decision follows the submission of every earlier claim. No replicated state changes, so the fix needs no activation.
An earlier release may already have deleted more. A new disk therefore stops at an entry from before the horizon that more than f peers have deleted.

On four real nodes under rules version 3, seven of eight claims that were sent after the horizon were dropped. Now none is, also after all four disks have been replaced.

**Its cost.** The votes and overturns after that claim stay until a later horizon. If an earlier release has applied the horizon, a new disk can lack its all-clear until more than f peers are upgraded.

**Its limit,** from reading the code. Rules version 3 can abort on five ballots. If four of them are from liars that also report old clocks, the time of that record can still precede its claim's submission.

[Overturns](retention-drops-later-overturn.md) and [new disks](new-disk-prunes-open-claims.md) needed fixes of their own.

**Tests.** `TestRetentionKeepsAClaimThatWasSentAfterAHorizonWithinAStall`, `TestRetentionKeepsAClaimOfRulesVersion3ThatWasSentWithinAStall`, `TestRetentionKeepsAnOverturnOfRulesVersion3ThatWasSentWithinAStall`,
`TestJoinedNodeSkipsOnlyExpiredEntriesThatAnEarlierReleaseHasDeleted` and `TestBackfillSkipsOnlyEntriesThatMoreThanFPeersHaveDeleted`.

The limit under rules version 3 stays, because that version must replay exactly and its entries record no later time. `docs/reference/records.md` states it.
