# Repairing and erasing the archive

## Repair

Flipped bits in a value file were found only by a read, which then stopped the node.

Fetching the same row from a peer would have stayed within the storage package. But a row has only a CRC, which
a Byzantine peer can match, and nodes stored blocks in different rows. The archive is already a hash chain with a
verified back-fill, so a scrubber turns corrupt entries into gaps. With 44 flipped bits on each of 13 processes, four
at a time, each group was repaired within 1 s of its restart, and all 100 audits were whole.

A corrupt snapshot has no such chain. The node then sets its store aside and recovers like an empty one. It deletes
the old store only once its new log has that store's last record, because a fault on all nodes must not end in an empty log.

## Erasure

Retention deleted rows, but left their bytes in five kinds of file.

| file | why | now |
|---|---|---|
| value files | They were removed only whole, and a back-fill writes old keys to new files. | A scan of the references finds the unused bytes, which are overwritten. |
| write-ahead logs | Pebble keeps them for reuse, with their old tails. | Reuse creates a new file, and obsolete logs are overwritten. |
| tables and blob files | No compaction reached them. | A manual compaction, during which the target ratio of garbage is 0. |
| shard files | A file of which under an eighth had expired was left. | The expired records are overwritten. |
| the block log | Its first file after a start spanned five snapshots. | A file also ends after a fixed number of frames. |

Keeping every narrative out of Pebble would have been simpler, but would not have erased existing data.

At 3 claims a second on 13 processes, a search of all files found the narratives in the store until 213 s after the
command, and in no file after 407 s. That run preceded the change to the block log, which held the last copies. The
documented three hours are derived for an idle committee, with 10 minutes between snapshots, and were not measured.
