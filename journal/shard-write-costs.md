# The cost of a reply on its way to the shards

## A disk of 20 operations a second

The shard writer began an fsync as soon as the last had ended, so every fsync of the block log queued behind one.
It now pauses after a slow fsync of a small group, for as long as that took and at most 500 ms.

Four nodes were dead, and the others ran in three sites 80 ms apart: four on each of two machines, and the slow one alone on its
own. Each run had 60 s at 11 claims a second. The variants ran side by side, and changed slow machines between rounds.

| pause | median wait, s | p99, s |
|---|---|---|
| none (two runs in each round) | 8.8 to 9.0 | 19.6 and 16.3; 17.3 and 13.9; 13.8 and 13.9 |
| the fsync's duration (chosen) | 8.0, 7.8, 7.9 | 21.7, 11.5, 12.0 |
| three times that | 8.2, 8.0, 8.2 | 18.6, 12.5, 12.5 |

The median gains 1 s. The p99 of 664 claims varies more between rounds than between variants.

## Copies of a response

`BenchmarkDecodeReply`, three alternating runs for each change, on one core of an idle machine:

| change | µs before | µs after | bytes allocated |
|---|---|---|---|
| unquote the text straight into the reply | 82 to 91 | 60 to 63 | 143 KB to 77 KB |
| reuse the buffer of the body | 60 to 63 | 42 to 44 | 77 KB to 24 KB |

This applies to real endpoints. A benchmark whose models run inside the node does not see it.

No hash could go. The vote signs the digest of the reply, the author hashes each shard for the root, and each
other holder must verify its own.
