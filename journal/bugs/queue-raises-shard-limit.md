# A burst on a slow link raised the limit on shards

**Found by** an independent model tester of the fix for [distant dissenters](long-round-trip-queues-shards.md), which caused it.

**Symptom.** Five nodes, among them four dissenters, had links of 3 Mbit/s with a queue of 4 s. After a burst of 300 claims, disputed claims were still paid 10 to 45 s later.

**Cause.** The limit on shards in flight grew with the duration of the last transfer, which includes queueing. On a link below 4.2 Mbit/s, each increase lengthened the queue and so raised
the limit again. Beyond 3 s of queue, connections closed, and the dissenters fell behind. A traced build showed that no slow link had been replaced by the relay.

**Fix.** The limit covers at most a holder's shortest round trip of the last 2 minutes. The polls of its shard list supply samples on an idle node.
If that round trip is at most 0.5 s, only the congestion window applies, as it did before the earlier fix.

| Disputed claims paid, on real processes | 3d9bd7d | With the bug | Fixed |
|---|---|---|---|
| Submitted 10 to 45 s after the burst | 0 in 10 runs | 5 to 7 in the tester's three runs, 0 in five others | 0 in 9 runs |
| All | 0 to 4 | 9 to 14, and 0 | 0 to 14, median 0 |

The runs vary widely. In two of the five other runs, 28 disputed claims expired. With the earlier fix switched off entirely, one of three runs paid 11 claims of the burst itself.

Four dissenters at a round trip of 2.8 s still keep up with 11 claims a second and rationales of 20 KB: all 50 disputed claims were contested in one run, against 47 with the bug and 5 without the earlier fix.
At 4 s with real TCP, 41 of 60 were paid, against 32 with the bug; the last 10 were contested in both runs. In these runs the round trip was long from the start.

**Test.** `TestBurstDoesNotLengthenTheQueueOfASlowLink` in `internal/node/rationale`. Its longest transfer takes 2.1 s, and 14.2 s without the fix.
`TestDispersalAdaptsToARisenRoundTrip` shows that old samples expire.

## Open: a round trip that has risen

A sudden rise of the round trip looks like a queue, so the limit follows it only after 2 minutes. Until then a distant author disperses as slowly as at 3d9bd7d.
A shorter period would end within a burst, which kept the queue full for about 40 s. Conversely, a queue that never drains for 2 minutes still raises the limit.

`TestDispersalAdaptsAtOnceToARisenRoundTrip` is expected to fail: its slowest reply takes 58 s, against 7.4 s once the limit has followed.

On real processes, the round trip of four dissenters rose from 0 to 2.8 s, and load started after a pause:

| Disputed claims paid | 3d9bd7d | With the bug | Fixed |
|---|---|---|---|
| Pause of 15 s | 40 of 40 | 5 of 40 | 39 of 40 |
| Pause of 125 s | not run | 2 and 2 of 22 | 27 and 26 of 30 |

The old samples should have expired in the second case, as they do in the test. Its cause is unknown.

One later run raised the round trip to 2.8 s under a lasting load of 11 claims a second, on busy cores. A distant node cast 41 ballots in the first 120 s of load, and 1,337 in the next 130 s. The limit thus follows on real processes too.
Part of its traffic took the relay throughout, and each change of route reopens the connection for shards, which may explain the earlier result.

### Attempt: tell a round trip from a queue by its slope

A queue grows with the bytes in flight, and a distance does not. A holder's old samples were therefore discarded once 16 KiB more in flight had changed a transfer of over 0.5 s by at most 0.25 s.
The slowest reply of the test above fell from 50.8 to 7.4 s, and the tests with one author on a slow link passed. With all authors at 11 replies a second, their fluctuating queues cancel that slope by chance.
Each cell is the longest transfer of one simulated run of 25 s, with a round trip of 80 ms.

| Replicas, Mbit/s | Unchanged (s) | Attempt (s) | False discards |
|---|---|---|---|
| 4, 0.7 | 2.2 | 2.2 | 8 |
| 4, 1 | 1.4 | 4.6 | 52 |
| 4, 1.5 | 0.3 | 0.4 | 1 |
| 7, 0.7 | 3.5 | 3.6 | 4 |
| 7, 1 | 2.4 | 5.9 | 20 |
| 7, 1.5 | 1.9 | 2.7 | 207 |

That restores the bug of this entry, with queues beyond the 3 s at which connections close, so it was not kept. Discarding samples only on an idle node would pass the test, but never apply under a lasting load.
