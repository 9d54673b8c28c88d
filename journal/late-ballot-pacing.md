# The return of a provider or a site at peak load

## Problem

On 13 machines at 750 claims a second, a provider's return gave a live p99 of 11.4 s with 1.7% refused, and a site's 16.9 s with 2%. The loss itself cost little.
A returning node started late calls as fast as its model answered, rebuilt shards at 50 MB/s, and fetched its audit log more slowly than the load extended it.

**The limit.** Every node executes every late ballot on one goroutine, in 45 to 60 µs (`BenchmarkLateBallots`). Four replicas at 1,500 a second thus take 0.3 of that core, and a returning node 0.07 more to read its claims.
With a mean latency of 2.4 s and 1 s until execution, that rate has 5,100 ballots in flight, so the window grew from 4,096 to 8,192.

## The pace

Nobody declares the spare capacity of processors and links, so a node measures it by the delay of its own votes, as LEDBAT does. The pace is the measured rate of late ballots plus a step, which is 0 at 0.4 s above the base delay.
It limits both the calls and the dispersal of their replies. Late ballots count in no limit of admission control, and follow timely votes and batches in the mempool.

These figures are from `simulateDrain`, with room for 1,850 late ballots a second, over 3 minutes that include the ramp.

| Option | Late ballots a second | Longest queue (s) |
|---|---|---|
| Pace only the calls | 1,400 | 1.00 |
| The same with half the growth | 1,617, but 727 instead of 910 in the first 30 s | 0.77 |
| **Pace the dispersal too** | 1,675 | 0.65 |
| That beside random stalls every 8 s, or every 3 s | 1,463, or 1,159 | 0.75, or 0.46 |
| The least delay of the last second as the signal, without and with stalls every 3 s | 1,661 and 1,417 | 0.98 and 0.73 |

The last option was rejected, because the goal for the p99 leaves only 1 s. A fixed window was rejected on paper: its queue is the window divided by a spare capacity that nobody knows.

## Results

Each row is one run of 7 nodes on four cores of a busy machine, with 100 live and 200 bulk claims a second and 80 ms round trips. Two nodes are cut off for 65 s.

| Build | Live p99 (s) | Refused | p99 of admission (s) |
|---|---|---|---|
| `7fd15ee8` | 17.3 | 2.7% | 5.2 |
| Up to "Let the rebuild of shards yield to the catch-up and to votes" | 16.1 | 4.1% | 6.3 |
| With ["Request no ballot while a replica replays commits that a quorum has long passed"](bugs/replay-floods-the-model.md) | 9.2 | 0 | 1.1 |
| That build, with the nodes killed for 70 s instead; they were ready after 8.4 s | 9.1 | 0 | 1.2 |

Without delay, at 360 claims a second, two nodes were killed for 40 s. The p99 was 11.9 s on `7fd15ee8`, 9.0 s with "Pace late calls by the delay of the node's votes", and 8.7 s with "Hold the replies to late calls".
The machine's other load fell between these runs, so the steps overstate the gains.

| Change | Gain by itself |
|---|---|
| "Fetch up to 8 MiB of the audit log with one request" | 400 MiB take under 16 s instead of about 60 s, on a virtual link of 80 ms. |
| "Decode the decisions of late ballots concurrently, and read their rows from the store once" | 171, 192 and 181 µs for four ballots, against 213, 234 and 223, in alternating runs. |
| "Let the rebuild of shards yield to the catch-up and to votes" | Not measured by itself. The rebuild had raised each survivor's shard traffic from 12 MB/s to between 25 and 34. |
| The mempool's order, [the send window](bugs/send-window-collapses.md) and [the caches of packs and blocks](bugs/late-ballot-costs-grow.md) | Only their tests show these. |

The benchmark took 782 µs a claim with 20,000 waiting and 833 µs with 200,000, before the later changes. The cost thus does not grow with the backlog.

## What stands in the way

- **1,500 a second was not sustained here.** The runs above reached 1,100 to 1,400 for about 10 s, with the four cores saturated. With 233,000 waiting, two nodes were ready after 28 s, and one cast 113,000 ballots in the next 200 s.
  The cores were saturated again, and that run was stopped before its end.
- **The ramp takes about 20 s,** and starts again after a stall.
- **Returning nodes share the capacity unevenly.** In that run one fell to under 200 a second for 40 s, while the other continued.
- **Slow models.** The window and the 256 MiB for replies cover a latency of about 5 s at that rate. With 14 s they allow about 500 a second.
- **Dispersal has no priority within the pace,** because a segment mixes both kinds of reply.
- **A busy node rebuilds 256 KiB of shards a second,** so redundancy returns only after the catch-up.
- The review of an amendment still decodes the pack of its predecessor, which was 17% of that run's execution.
