# The wait across sites

## Problem

The models alone take 8.0 s at the p99, and the target across four sites is 9 s. [Separate machines](target-load.md#separate-machines) gave 9.4 s, and 11.4 s with a site cut off.

## Where the time goes

Thirteen nodes, the gateway and a delaying proxy shared 4 vCPUs of a busy machine. Sites of 4, 3, 3 and 3 nodes were 80 ms apart, with the gateway in a small one.
The load was 40 live and 10 bulk claims a second for 35 s, with the target's models and replies of 2 KB. A scratch build logged each stage, and followed the vote that decided each claim.
It also had the shorter release interval from 15 replies a second, because 150 do not fit these cores. Each column is one run, in mean milliseconds.

| Stage | Limit | Before | Its slowest 2% | After | Its slowest 2% | Before, in one site |
|---|---|---|---|---|---|---|
| Gateway, and the way to the entry node | 0 | 63 | 77 | 49 | 65 | 25 |
| Wait for a release and a block | 40 | 87 | 121 | 61 | 78 | 90 |
| Commit and admission | 160 | 286 | 358 | 230 | 237 | 54 |
| Wait for a seal, and dispersal | 80 | 220 | 226 | 157 | 167 | 117 |
| Wait for a block | 40 | 69 | 63 | 68 | 75 | 23 |
| Commit and execution | 160 | 301 | 371 | 240 | 232 | 65 |
| Certificate, and the way to the gateway | 40 | 79 | 96 | 58 | 60 | 24 |
| **Overhead** | **520** | **1,106** | **1,311** | **864** | **915** | **398** |

The limit is 6.5 round trips: two rounds for each commit, half a round before each, one for dispersal and a half for the signatures. *After* has the first two changes below.

**Most of that difference was the host,** which was busier during *Before*. Later runs alternated the first build with the final one:

| Build | p99 (s) | Median overhead (ms) |
|---|---|---|
| Before | 9.02, 8.98, 9.14, 9.03, 9.11, 9.01 | 948, 869, 953, 961, 989, 911 |
| After, with the delay added once the gateway had connected, which hides its own site from it | 8.96, 9.04, 9.00, 9.02, 9.01 | 884, 962, 921, 930, 948 |
| After, with the delay from the start | 9.00, 8.92 | 908, 860 |

**The gain is thus about 0.05 to 0.1 s, and the p99 is at the target's limit.** In every run the seal took 45 ms less and the first wait 15 ms less. Each commit took about 10 ms more,
and the nodes 15% more CPU time, probably from the short interval at a third of its real threshold. Neither the target's rate nor its machines were run here.

## Changes

| Commit | Gain by itself | Cost |
|---|---|---|
| Release twice as often from 150 replies a second, and hold no batch back across sites | 60 ms of the mean. | Five more releases a second took about 0.3 cores of all nodes, which would be 0.4 ms a claim at 750 a second. |
| Let an acknowledgement wait 25 ms for the last blocks of its round | 1.1 instead of 1.2 to 1.7 acknowledgements a round, and no shorter mean commit on a quiet host. In simulation with 40 ms of jitter, an admission takes 368 instead of 437 ms. | A replica that is always late adds up to 15 ms to a round. |
| Do not delay an acknowledgement for an author whose last block was late | In simulation beside two replicas that are 150 ms late, 337 instead of 394 ms. Two that are 60 ms late: 311 instead of 331. Six other cases changed by −25 to +4 ms. | |
| Do not wait for a leader that lags by over 32 rounds | Beside three replicas that split their slots and one that lags, the longest pause is 0.86 instead of 1.15 s. | |
| Prefer the nodes of the client's own site | The log had come from a distant node in some runs, which cost 50 instead of 7 ms. The way to the entry node showed no gain. | A delay that rises is noticed only after a reconnection. |
| Share one read of a token among its concurrent requests | Token reads fell from 16% to 6% of a gateway, and its total from 1.13 to 1.00 cores, at 640 claims and 810 reads a second on four nodes. | Under load a request waits up to 4 ms for each of two or three reads. The median read took 14 instead of 11 ms. |

A block that misses the acknowledgement of its round is certified late. Some replicas then reference it and others do not, and its undecided slot holds every later block for two more rounds. That was most of the slow claims' extra wait.

## Faults

These are single runs with all but the third change. Their p99 covers the whole run.

| Fault | Claims a second | p99 (s) | Longest (s) |
|---|---|---|---|
| Four nodes pause, three of them in the gateway's site | 25 | 9.0 | 10.0 |
| The largest site is cut off for 25 s | 18 | 9.4 | 9.9 |
| The same | 50 | 13.4 and 12.4; 11.3 before the changes | 13.9 |

The onset of a cut costs nothing, and rounds are faster with nine nodes. The slow claims are those in flight at the site's **return**: they wait for its ballots until their window ends.
At 50 a second, the returning nodes' late ballots also saturated the four cores, and single commits took up to 1.9 s to execute. Those runs precede the fixes of a returning node's replay, and the cause of their difference was not isolated.

## Not kept or not built

| Idea | Reason |
|---|---|
| A grace period of 40 ms | It gains about as much as the longer acknowledgement delay, and nothing beside it. |
| No acknowledgement delay while any slot is undecided | 408 instead of 378 ms with jitter. |
| Asking the models before the admission | It would save 290 ms. A first answer stands for payment, so one for a claim that is then refused would have to be kept, and a faulty entry node could spend the quota. |
| Committing on 13 uncertified blocks of the next round | It would save 80 ms while all replicas are up. A restart could not replay such a commit from certificates. |
| Not awaiting a returning site for one more window | It would keep the 4% of aborts of the outage for that long, and the wait is within the target. |
| Collecting concurrent lookups for 10 ms | With 13 nodes and 1,000 reads a second it saved 15% of the gateway and 8% of the nodes. Callers with 16 workers, such as the payments feed and `retry`, would be slower. Across sites the interval is 25 ms already. |

## What remains

- Rounds take 100 to 115 ms here instead of 80, and an estimated 115 to 200 ms on the loaded separate machines, where each has two fsyncs and waits for the busiest node. A claim needs five.
- Below 150 replies a second, releases stay 200 ms apart, which adds about 0.1 s.
- A gateway's profile is flat: calls to the nodes 30%, HTTP and JSON 25%, garbage collection 8%. It has no serial stage above 3% of a core at 640 claims a second.
- The payments feed reads the history of each amendment and finalization in two round trips, 16 at a time. By calculation, a gateway that is 80 ms from every node pages only 100 of those a second.
- `TestByzantineLagKeepsTheWaitBounded/60ms` has almost no margin. Its attack gives 11.6 to 12.5 s on other seeds, with a limit of 12 s, before and after these changes.
