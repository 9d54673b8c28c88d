# A run of disputed claims was paid if its denials came last

**Found by** an independent model tester of rules version 4.

**Symptom.** A new committee got 60 claims in 6 s, each with ten approvals and three fraud denials. With the denials first, 10 were paid. With the denials last, all 60 were.

**Cause.** About 11 such claims make the committee cautious, but a claim counts only once it has all ballots. An early commit took the current support margin as certain.
Attempts that ended in one commit, as at the expiry of a burst, also shared one margin.

**Fix** (rules version 4). An early commit must hold under the margin that would apply if every open attempt had a rival answer. The attempts of a commit are settled in steps,
each of which ends where the committee may become cautious. The same runs now paid 9 and 11 claims.

Caution remains a property of the preceding claims. Which claims of a run complete first, and are paid, thus still depends on time. So does the margin of the at most ten
attempts that are open when a family's baseline makes the committee cautious.

**Cost.** With 11 or more open attempts, a committee waits as a cautious one does: for 12 ballots instead of 10, or until the expiry beside two families with a silent replica.
With racing calls and the default simulated models, the p99 rose from under 5.4 s to 6.3 s on the virtual clock. Aiming the hedges at that margin gave 6.0 s for
22 calls a claim instead of 17 to 19, and was dropped. A cautious committee is unaffected.

**Test.** `TestBallotOrderDoesNotDecideHowManyDisputedClaimsArePaid`.
