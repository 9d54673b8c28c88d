# Reads that multiply under congestion

## Problem

The [check of the promises](promise-check-3.md#open-failures) found that one burst of 2,000 claims stops a committee on links of 10 Mbit/s.
Reading the code had suggested the survey of shards. That guess was wrong.

## Reproduction

Each of 13 nodes, and the machine of the two gateways, got a network namespace with a `tbf` of 10 Mbit/s and a queue of 50 ms in each direction of a node's link.
A TUN device delayed packets between four sites by 40 ms. The schedules `links` and `bursts` were those of the check. A temporary build counted the bytes of one node by kind.
These are its rates in KB/s, each over 5 s, of the 1,250 that a link carries:

| Time in the load (s) | Votes | New shards | Repeats in the base code | Shards queued for readers | Downloads for audits | For repair | For the survey |
|---|---|---|---|---|---|---|---|
| 25 | 170 | 192 | 9 | 5 | 0 | 17 | 0 |
| 40 | 198 | 119 | 7 | 256 | 141 | 89 | 0 |
| 45 | 0 | 29 | 0 | **1,164** | 358 | 9 | 0 |
| 85 | 0 | 6 | 23 | **1,073** | 257 | 0 | 0 |

The collapse began when the load's two audits a second reached the decided claims of the burst. Three factors multiplied. Early replies are admitted together, so
they shared segments of up to 100 replies, and a reader downloads a whole segment. A client asked one more node every 250 ms. Each node then asked all holders, and
canceled its calls after they had been answered. Relaying started only afterwards.

## Changes

Each row adds to the one before and is one run, on six cores that other work shared. The first three are of `links`, and the others of `bursts`.

| Change | p99 of check 5c (s) | Failed `/readyz` calls | Then the largest waste |
|---|---|---|---|
| None | Almost no votes from 40 s until the cap ended | | Audits |
| Segments of 64 KiB, one slow download at a time, and no download of a shard in transit | 32.6 | 0 | The test's own delay process lacked processor time, and round trips took 700 ms. |
| The same, with that process repaired | 25.8 | 16 | |
| The same, on `bursts` | 24.9 | 55 | Hedged pages of the log took up to 828 KB/s, and notifications waited behind them. |
| A hedge waits 1.5 s once f+1 nodes were overdue. Segments follow the rate of dispersal. Admission also became more generous. | 30.9 | 14 | Replies queued beyond their due time, and their repeats took 483 KB/s. |
| No repeat under congestion, the feed reads the client's cache, and large replies have their own connection | 29.6 | 0 | 13 s of votes were admitted at once. |
| A shorter queue of votes in admission (`5b6d069`), and longer pauses between slow downloads | 25.3 | 0 | |

The first row had the starved delay process too. The changes within a row were not measured alone on this network. On virtual time, with four nodes at 1 Mbit/s,
audits request 54 MB in 40 s without the limiter and 13 MB with it, of the 20 MB that the links carry.

Each signal of congestion needs an honest node to be slow: the time of a quorum's answers, a segment that lacks a quorum, or f+1 overdue nodes.
The download limiter belongs to the node and not to an author, because the link does. A faulty author's large segments, or a holder that stalls
under congestion, can therefore delay that node's other audits. They cannot delay a vote.

## Rejected

- A fixed rate for reads would have to fit the slowest link, and would slow the rebuild of a disk on all others. Not built.
- A fixed small segment would multiply the shards and index rows at thousands of claims a second. The limit is what the author has recently saved in 100 ms.
- A hard limit of f+1 outstanding hedges still allows five copies of each page. Not run.
- Suspending due times for 2 s after a slow quorum failed the test that stragglers cannot delay a due reply. They are now suspended only while a segment lacks its quorum.
- The transport still takes a silence of 1.25 s for a failed path. Once the reads were bounded, the relay carried under 1% of a node's bytes on separate machines, so it is unchanged.

## Results

Both schedules now pass every check that they exercise. Each cell is one run with a fresh seed, and gives the p99 of 5a and of 5c in seconds.
The separate machines had 2 cores each, an MTU of 1500 and tunnelled traffic, and their processors differ by up to a factor of 2.

| Schedule | Separate machines, before (`a4281df`) | Network namespaces | Separate machines (`134cc61`) |
|---|---|---|---|
| links | 63.3, 77.5 | 6.1, 22.1 | 6.1, 22.0 |
| bursts | 35.2, 101.8 | 4.8, 25.3 | 4.5, 23.9 |

No audit got `503` in those four runs. On the separate machines 3 of 2,959 and 7 of 4,955 admitted attempts took over 30 s, the slowest 44.7 s.
One node of `bursts` sent 8.6 KB of shards for each record, audits included.

Fast links were compared with `capacity.yaml --rate 2500 --duration 20s` on 32 vCPUs, in three alternating runs. The ranges overlap.

| | Before (`7a9e4ad`) | After (`5e7358a`) |
|---|---|---|
| Decisions a second | 2,174, 2,314, 2,245 | 2,432, 2,103, 2,116 |
| p99 (s) | 8.1, 6.2, 6.6 | 6.0, 6.8, 7.4 |
| CPU time per claim (ms) | 11.7, 10.6, 10.1 | 10.3, 10.5, 10.3 |
| Growth of all data directories per claim (KB) | 240, 236, 232 | 233, 237, 237 |
