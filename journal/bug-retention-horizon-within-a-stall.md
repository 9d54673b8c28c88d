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

**Still open** for a horizon that lies before the activation of rules version 4. The entries of that time lack the number, and their hash chain and replay are fixed.
A node could derive it from the later tallies. But a new disk would then wait for ever for entries that peers of the earlier release have already deleted,
and it cannot tell that from peers that withhold them. A fix needs replicated state that says under which rules each horizon was set, and was not built.
`TestRetentionKeepsAClaimOfRulesVersion3ThatWasSentWithinAStall` is expected to fail.

[Overturns](bug-retention-drops-later-overturn.md) and [new disks](bug-new-disk-prunes-open-claims.md) needed fixes of their own.

**Test.** `TestRetentionKeepsAClaimThatWasSentAfterAHorizonWithinAStall`.
