# Splitting ordering, execution and reads

## Problem

One event loop ordered, executed and answered queries under one lock, on one store. A snapshot or a query delayed a
round, and a round's fsync waited for the ledger's tables.

## Design

- The orderer has its own block log. It hands at most 8 commits to the executor, and stops signing once that is 40 rounds behind.
- The executor syncs its store with each snapshot. A restart replays the later blocks.
- Queries read an immutable `ledger.View` of layered maps, which replaced the row cache. Publishing it takes 7% of the executor's time.
- The simulator steps the stages from its seed, and stalls the executor.

A block is now written twice, to the log and to the archive, so [shared blocks](shared-blocks.md) are gone. The bytes
written per claim rose from 218 to 260 KB. That figure includes all other changes of the release.

## A slow disk

Nine machines with 2 vCPUs formed three sites, 80 ms apart, with four replicas dead and one disk at 20 IOPS. Each row is one run of 60 s.

| Build | p50 | p99 |
|---|---|---|
| The block log alone | 39.6 s | 47.0 s |
| Block log and shards append to zeroed space (`storage.Appender`) | 9.0 s | 18.7 s |

A separate log was not enough. Its fsync took 100 ms alone, but about 500 ms behind the file system's journal commits for growing shard files.

## Upgrade

Four processes were killed and upgraded one at a time at 150 claims a second. The 3,565 claims showed no violation, and no node needed a state transfer.

## Restarts and reads

`scale/restart-loaded` ran three times on 32 vCPUs, alternately. A busy host disturbed one run of `4aa2214`, which the table omits.

| Build | Restart at 3,000 claims a second | p99 of reads |
|---|---|---|
| `4aa2214` | 1.8 to 4.2 s | 109 to 113 ms |
| `de0df07` | 2.3 to 3.6 s, and once 5.4 s | 18 to 24 ms |

## A recovery that ended before its epoch was certified

Seed 9305566 made a wiped replica sign the first round of an epoch again, although two peers had reported its earlier block. Its ledger had entered
the epoch, so the collection of reports ended. The epoch was not certified yet, so the reported header could not be verified, and it was never examined again.
The two blocks had different incarnations, so they were no evidence. The headers are now verified again before the first signature in each epoch.
