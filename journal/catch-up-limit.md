# Late votes alone limit catch-up responses

**The limit now [grows on a link without a queue](bugs/latency-limits-catch-up.md).**

The [guard against requests for old records](bugs/catch-up-requests-fill-links.md) serves all peers at 1 Mbit/s while a node's votes take over 3 s. A vote needs about four round trips,
so latency alone suffices for that. So do slow disks and processors. An independent model tester of recovery found the slower recoveries.

We tried to require also a backlog of shards. With four nodes, a round trip of 1 s and 5 claims a second, an empty node fetched 30,000 records. The attack is that of the guard's entry, here on three cores.
Each figure is one run.

| Condition for the limit | Recovery (s) | Admitted claims within 30 s under the attack |
|---|---|---|
| No limit (3f16028) | 109 | not repeated |
| Late votes | over 285 | 85%, 86% |
| Also shards that wait for more than f holders (e42d3cc) | 91 | 37% |
| Also such shards within the last 10 s (0c0b806) | not measured | 74%, 81% |

Both changes were undone. They trade the 30 s promise for the speed of a recovery, and a second reader showed that the last one takes a long round trip for a full link again at a higher load.
A threshold relative to the lowest recent round trip was rejected on paper, because a lasting queue raises that minimum.

Why no run reaches the 99.6% of the guard's entry was not isolated. These runs had one core less, on a busy machine.
