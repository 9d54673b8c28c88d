# Writing blocks once

## Problem

A claim wrote about 360 KB in `bec2ce3`, the goal was 35% less, and the high-rate code had gained only 14%.
I counted the bytes of every `Put` by key prefix, and of every write and fsync by file type, in a patched build.
The runs are `capacity.yaml --duration 50s` with 13 nodes on one saturated machine of 8 vCPUs, at 600 or 1,500
offered claims a second. Each column is one run, in KB per claim over all nodes.

| written to | `357ad32` | with value files | also direct I/O and the [new timeout](high-rate-code.md#saturation) |
|---|---|---|---|
| shard files | 245 | 239 | 160, from the bytes sent |
| their last page again, at each fsync | 8 | 8 | 7 |
| Pebble's write-ahead log, with its last pages | 69 | 21 | 21 |
| blob files and tables, with compactions | 33 | 8 | 5 |
| value files, as the remainder | | 31 | 27 |
| **all, by the kernel's count** | **354** | **307** | **220** |

The 66 KB of rows were 44 KB of blocks, 11 of records, 7 of archive entries, 2 of snapshots and 2 of indexes.
Compactions wrote 2 KB. So the store's waste was that each block went uncompressed to the log and then again to a blob file.

On 32 vCPUs, three runs of `capacity.yaml --rate 4500 --duration 40s` at `1d46f20` wrote **231, 219 and 222 KB**. The median is
38% below the 351 to 362 KB that `bec2ce3` had written on the same text in [earlier runs](throughput-certified-dag.md).

## Options

Only the last was built. The other figures are estimates of what the store would write instead of 102 KB.

| option | KB | judgement |
|---|---|---|
| Compress large values before Pebble sees them | 85 | Simple, but it misses the goal. |
| Store narratives once in coded form | 80 | Every node needs the narrative at once for its model, and a replay needs it again. |
| Replace Pebble's log by one whose files the rows refer to | 50 | One fsync, but its files mix permanent and temporary rows and need a copying collector. |
| **Append large values to files beside Pebble** | 60, measured | The store's interface and Pebble's recovery stay as they are. |

A reference must not reach the disk before its value, and Pebble writes its log whenever a block of it is full.
The log file's `Write` therefore fsyncs the value files first. The price is two fsyncs in sequence for a
round with a block of 4 KiB or more. At 11 claims a second blocks are smaller, so nothing changes there.

Each key prefix has its own files, because its rows are deleted in key order. A file is then removed whole and never rewritten.

| compressor, on 251 stored blocks | size | MB/s on a busy machine |
|---|---|---|
| **MinLZ, fastest**, which Pebble already uses | 61% | 463 |
| S2 | 61% | 452 |
| MinLZ, balanced | 59% | 141 |
| zstd, fastest | 56% | 66 |

Half of a vote is two hashes, so a stronger compressor gains little. Value files go through the page cache,
because lagging peers and restarts read the recent blocks.

## Durability

The crash, disk failure and corruption tests of `internal/node/storage` send one row of each batch through a value
file. Removing the fsync of the file, that of its directory, that before a removal, or the wait for readers each fails a test.

Thirteen nodes on one ext4 disk lost power twice at about 100 claims a second, after 19,561 and 5,491 confirmed
results. After the second loss I also deleted one node's data. Each time all results verified as one log with new
ones, and the audits of the last 100 claims and of 50 random ones had all 13 rationales.
