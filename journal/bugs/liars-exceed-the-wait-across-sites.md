# Four liars across sites exceed the simulation's 12 s

**Found by** running the attack of `TestByzantineLagKeepsTheWaitBounded` on other seeds. It is open.

**Symptom.** One liar lags to throttle the rounds, three split their leader slots, and all four withhold their ballots. With up to 60 ms of one-way delay, 2 of 10 seeds
had a longest wait above 12 s: 12.15 and 12.16 s, each for 2 of 244 claims. The others had 11.82 to 11.90 s, and [earlier runs](../wait-across-sites.md#what-remains) up to 12.5 s. The median is 10.9 s.
That exceeds the bound of a [timed run](../../docs/internals/simulation.md#the-search), and is far from the promised 30 s. No decision is wrong.

**Cause.** Such a claim needs the commit of its submission (up to 2.15 s), the answer window (8.5 s), and the commit of the window's reports with its certificate (up to 1.8 s).
Each commit waits for a throttled pair of rounds, and then for the anchors behind three split slots.

**Options,** judged by calculation and not built:

| Option | Why not |
|---|---|
| Throttle to 315 instead of 350 ms | It gains under 0.3 s, and leaves no slack for the ballots of an honest replica on a round trip of 10 s. |
| Throttle no proposal that has new items | Under load every proposal has some, so [distant replicas lose their votes](distant-replicas-lose-votes.md) again. |
| Do not await a replica that lags | The other three still withhold their ballots. |
| Start the window at the submission | The models start at the admission, so replies of 8 s would miss it. |

An operator whose models are faster can shorten `answer_window_ms`, which lowers the wait by as much.

**Test.** `TestByzantineLagAcrossSitesKeepsTheWaitBoundedOnOtherSeeds` is expected to fail. It stops at the first of 20 seeds that exceeds the bound.
