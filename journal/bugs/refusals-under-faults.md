# One pass refused more claims under faults than the pass before

**Found by** a model's [third check of the promises](../promise-check-3.md). At 500 claims a second, disrupt refused no attempt on a4281df and 9,664 on bb4c631. Exhaust and restore also refused more.

**Repeated** with disrupt, 13 nodes on three cores and one seed. 3f16028 stands for bb4c631, which it contains. Each cell is one run.

| Rate | a4281df: refused; admitted within 30 s | 3f16028: the same |
|---|---|---|
| 30 | 0; 90.7% | 0; 99.2% |
| 70 | 1,273; 59.6% | 617; 88.8% |

**Cause.** On equal processors the later build refused no more, so no regression showed. The third pass had cheaper conditions: its runs overlapped more, and restore shared smaller machines.
That is the likely cause, but these runs do not prove it. In the [fourth check](../promise-check-4.md#results), an overlap raised the refusals in links from 1,408 to 2,302.
All the original refusals passed check 5e.

**Fix.** None.

**Test.** The disrupt schedule of the conformance checker.
