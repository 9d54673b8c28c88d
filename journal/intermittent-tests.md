# Intermittent tests

One failure of the retention test stopped a release. We then ran prebuilt test binaries in loops, at a low priority on a busy machine.

| test | failures | cause | fault of |
|---|---|---|---|
| Retention leaves no narrative | 8 of 100 | The compressor extended a match over the first byte of the searched text. The narrative was on every node. | test |
| A fork halts both sides | 1 of 13 | A certificate needs 3 of 4 nodes, so the "newest" backup could lack the newest record. | test |
| A corrupt row stops the node | 1 of 40 | An earlier audit had cached the blocks. | test |
| A congested cluster admits a burst | all, when starved under `-race` | The client's send queue times out after 2 s of wall-clock time. | test |
| Views are read during execution | 82 of 167 | An optimization published ballots before their archive entries. | product |
| An overloaded minority is not awaited | 3 of 60, later 14 of 70 | See [overload-control](overload-control.md) for the second. | product |
| An endpoint of 25 calls a second | 1 of 51 | The learned call limit collapsed. | product |

A loop finds only frequent failures. To find limits near their expected value, a patched assertion library logged both sides of
each numeric comparison, and we ranked the assertions by their mean margin in standard deviations. The overloaded minority stays nearest:
its p90 was 7.0 to 7.9 s against a limit of 8 s, and in about 1 of 400 runs the slow replicas are awaited again.
A virtual clock does not fix the order of goroutines, so the client's simulation does not repeat exactly.

A second ranking under rules version 4 found no failure. The checks that are expected to fail miss their targets widely: by 207 and 312
refusals, 31 or more aborts, and 18 s. Two assertions stay near their limits:

| test | runs | margin |
|---|---|---|
| Overload by one key keeps the goodput | 83 | 2 to 12 of 1,400 claims. Measuring from the first decision was tried; it is less strict and varies more. |
| An endpoint of 25 calls a second | 149 | 35.4 to 44.2 s against 47.6 s |

The first then failed in 3 of 33 runs. A trace showed that dispersal was never idle during the overload. What varied was the model latency of the last admitted claims,
which the test counted as lost goodput. It now excludes the time of those calls, and requires full use of dispersal before them instead of 95%, and at most one dispersal for each decision.
It passed 200 of 200 runs, and fails if dispersal is 1.25% slower.

## The cost of the default run

The build takes nearly half of the CPU time on an empty cache. These changes saved, in CPU-seconds on a busy machine: no cgo about 45,
two attacks that CI ran twice about 50, hash signatures and less collection in the client's tests about 20, and one scan of the DAG
for all peers about 12. The run then took 8:34 on two shared cores, so the browser test and the longest simulation script also moved to CI.
Each importer compiles the generic types of Pebble and of the LRU cache again. We found no simple way to avoid that.
