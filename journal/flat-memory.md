# Flat memory and descriptors

## Problem

`soak.yaml` must show flat memory, goroutines and file descriptors. A first run, built with cgo, grew from
270 to 467 MiB and from 100 to 322 descriptors. The release is built without cgo, and there it was worse.

Pebble's block cache is then on the Go heap. A heap profile after 7 minutes had 123 MiB live: 72 in memtables,
18 in the block cache and no leak. Each wiped peer's back-fill scans the archive, which fills the cache and
opens every table and blob file. At `GOGC=400` each cached byte costs five.

## Options

| option | verdict |
|---|---|
| A cache that fills early (96 MiB) | Not built. Pebble deducts the memtables from the cache, so a slow flush would leave none for the Bloom filters, just when the disk is saturated. |
| Scans that bypass the cache | Pebble 2.1 has no such iterator option. |
| `GOGC=off` with the memory limit | Flat, but 1.5 GB for an idle node. |
| **A percentage that follows the allocation rate** | Chosen. The heap goal is 512 MiB, or the live heap plus 15 s of allocation, within 2 to 5 times the live heap. A loaded node has the same goal as before. |
| 64 open tables | Not built. Ten million decisions have 1,800 files, and about 90 large tables. A reopened table parses its footer and properties again. |
| **Descriptors only during a read** | Chosen. Pebble keeps its 512 readers, and a read that misses the block cache opens the file. |

The cost of the last, with ten million decisions on a busy machine, two runs each:

| read | open descriptor | reopened |
|---|---|---|
| absent key, as in every admission | 5.7, 4.6 µs | 5.2, 4.7 µs |
| random claim row | 26, 17 µs | 27, 24 µs |
| random record | 133, 82 µs | 129, 115 µs |

## Result

One run each on 8 vCPUs, without cgo. Both decided all 87,766 claims with no violation. The figures are those of
node 10, which is never restarted; the other four such nodes ended at 1,238 to 1,362 MiB and at 594 to 596 MiB.

| | minute 5 | minute 15 | minute 30 |
|---|---|---|---|
| resident MiB, before | 618 | 750 | 1,372 |
| resident MiB, after | 579 | 586 | 601 |
| descriptors, before | 93 | 164 | 298 |
| descriptors, after | 78 | 78 | 78 |
| goroutines, after | 423 | 453 | 441 |

Among all nodes, the restarted ones included, the peaks fell from 1,372 to 1,040 MiB and from 313 to 151 descriptors.

A build with cgo keeps the caches outside the heap, so it still grows by up to 136 MiB until they are full.
