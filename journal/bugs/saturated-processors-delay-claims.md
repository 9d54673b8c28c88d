# Admitted claims miss 30 s on saturated processors

**Open. Found by** a model's [check of the promises](../promise-check.md), in which 54% to 78% of the attempts met the 30 s. A model developer reproduced it on one machine.

**Symptom.** Thirteen nodes shared two cores, which decide at most about 45 claims a second, and got 200 a second for 50 s from an idle start. Models took 0.5 to 8 s and wrote 20 KB.
Four replicas denied one claim in 25 after 8 s. Each row is one run. Other work shared the cores in the first three.

| Build | The four dissenters' share of the processor | Admitted | Over 30 s | Longest wait (s) | Disputed claims that committed |
|---|---|---|---|---|---|
| 4aa2214 | equal | 3,967 | 2,458 | 64 | 95 of 163 |
| 3f16028 | equal | 1,876 | 193 | 38 | 28 of 74 |
| Rules version 4 | equal | 803 | 581 | 41 | 0 of 31 |
| Rules version 4 | equal | 1,617 | 8 | 35 | 0 of 62 |
| Rules version 4 | half | 2,012 | 1,712 | 44 | 14 of 79 |
| The same without the allowance for a burst | half | 1,462 | 584 | 42 | 4 of 60 |

Rules version 4 waits for ballots until the expiry, so equal saturation no longer pays a disputed claim. [Unequal saturation](saturated-minority-loses-dissent.md) still does.

**Cause.** The late claims are those of the start. In the last three runs, no claim that was sent after 30 s took over 26 s.

- An idle node has no rate, and assumes room for 400 votes. Its first samples then allow a burst, for which one run admitted 1,533 claims of the first 8 s.
- Votes took up to 9 to 18 s, and the claim, the report that admits it and its certificate are ordered by the same busy nodes. The line and the expiry leave only 5 s for those three.
- A node's timers stop while rounds or shards are late. That is what keeps the dissent of slow nodes.

**Attempt.** The last row removes the allowance for a burst. It still misses the 30 s, and it would refuse bursts of 2,000 that larger nodes decide in time. Timers that keep running would
[pay disputed claims](slowdown-delays-admitted-claims.md). A node here had 0.15 cores.

**Under rules version 6,** 13 nodes on two cores [keep the promise](../claim-deadline.md) at five times their capacity, with little margin for the first claims. Timers that keep running now pay no disputed claim,
and pass the test below, but [abort too many others](../claim-deadline.md#a-hard-deadline).

**Test.** `TestAdmittedClaimIsDecidedInTimeOnSaturatedNodes` is expected to fail.
