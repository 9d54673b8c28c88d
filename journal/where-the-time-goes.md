# Where the time goes at the target load

## Questions that one machine cannot answer

1. With two buckets, does the whole pipeline keep up with 750 claims a second on 13 machines of 4 vCPUs in four sites, and which stage stops first beyond that?
   On one machine the read-back is a copy in memory. Between sites it is ten downloads of every claim.
2. What are the waits through the loss and the return of a provider and of a site?

The smallest cluster that answers them has the 13 nodes, a model server for each site, and one machine each for the load with its gateway, the archiver and the two buckets.

## Method

The 13 nodes had 4 AMD EPYC vCPUs and a disk each, in sites of 4, 3, 3 and 3 that were 80 ms apart. The largest site had one replica of each family. Each site had a machine of 4 vCPUs for `sim serve`.
The load with its gateway, the archiver and two SeaweedFS buckets had 8 vCPUs each, in the second site, except for one bucket in the third. `quorate bench --cluster DIR --via http` sent the load and checked every answer.
Every machine recorded `/proc/stat`, its pressure counters, its traffic, the size of its data and its metrics every 2 s. The shares below cover the time from 40 s to the end of the load.

The machines share their hosts, which took up to half of a machine's time (*steal*), and their network is an overlay that takes 0.3 to 0.5 cores of each. So runs on different sets of machines differ, and each row is one run.

## Before

`61b2c117` at 750 claims a second for 120 s. The sampling ended at 186 s.

| Phase | Limit | Half, 90% and the last of the machines | A typical claim, and the slowest 1% |
|---|---|---|---|
| Decide | 128.5 s | 129 s at the client; the nodes' logs ended within one sample of each other | 5.0 s, and 9.2 s |
| Archive | 131 s | Unfinished: the near bucket had 53,504 of the 89,751 records, and the far one 23,296 | over 104 s, and over 148 s |
| Evict | 161 s | Unfinished: every node had evicted the first 23 s | |

The limit of a decision is the models' 8.0 s at the p99, plus 6.5 round trips: two commits of two, two waits for half a round, a dispersal and half a trip for the certificate.
The archive adds about 2 s for fetching and storing a pack after its last ballot, and eviction adds its `eviction_delay` of 30 s.

| Machines | Computing | In the kernel, mostly sending | Idle with a disk request open | Steal | Waiting | For what |
|---|---|---|---|---|---|---|
| Nodes, mean | 31% | 23% | 3% | 9% | 34% | the models, at 2.4 s a call |
| Archiver | 39% | 17% | 0% | 10% | 34% | downloads and uploads |
| Buckets | 10% to 14% | 13% to 16% | 0% | 21% to 37% | 41% to 49% | the archiver |

**Why the last were last.** No node was late, so the tail was not the problem: two stages were too slow throughout. The archiver stored about 290 and 130 claims a second in its two buckets, because it fetched, decoded and encoded everything for each,
and its cache then overflowed. The same five nodes read every extent back with a request of its own, on one processor each, and they evicted about 100 claims a second.

| Hard case, on `7fd15ee8` | p99 of live claims | Refused | p99 until payment | What was last |
|---|---|---|---|---|
| A provider fails from 30 to 80 s | 11.4 s | 1.7% | 66 s | The returning family's executors lagged by 4 to 6 s for 40 s. |
| The largest site is cut off from 30 to 80 s | 16.9 s | 2.0% | 132 s | The cut cost little. After it, state transfers halved the rate of decisions, the nodes were ready after 22 s, and their late ballots took 80 s more. |
| 1,500 claims a second are offered | 10.1 s | 4.5% | 10.2 s | 1,250 were decided, with the nodes' machines 62% to 82% busy. |
