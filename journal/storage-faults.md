# What a node does with a damaged store

## Problem

The replica may resume from any earlier consistent state of its store, because every start is a
recovery. It must never resume from a state that did not exist. I assumed that Pebble's checksums
gave exactly that, and wrote tests to confirm it: a crash before every file operation, and each
file removed, truncated, and changed by one bit at 11 offsets.

## What failed

| fault | Pebble 2.1.7 | fix |
|---|---|---|
| A bit changed in the manifest, a truncated manifest, or a removed manifest marker | Opened without an error. It read the manifest up to the damage and then replayed the log, so batches 0 to 5 were missing and later ones present. | Each batch merges its number into one row, which holds the count and the maximum. They differ if there is a gap. |
| A crash that keeps the marker's directory entry and loses the manifest's | Refused to open, although nothing synced was lost. | Sync the directory before a marker is created. |
| A missing or truncated table | Refused, with an error that is not marked as corruption. | Any error at open that is not the operating system's counts as corruption. |
| A failed flush | Reports it to a listener only, and retries. | Stop the node. |

A changed bit in the last synced block of the log still reads as a torn write. That is an earlier
consistent state, the same as an old disk.

## Stop, or discard the store

A node could delete a corrupt store and recover from its peers by itself. It stops instead, with a
message that names the remedy. Corruption suggests a failing disk, which an operator should see.
And a bug that made every node reject its store would otherwise erase all copies at once. The
shard index is the exception: it is rebuilt from local files, so discarding it loses nothing.
