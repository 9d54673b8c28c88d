# Distant replicas lose every vote

**Found by** an independent model tester of the core.

**Symptom.** With 1.6 s of one-way delay on the links of four dissenters, and 11 claims a second, all 10 disputed claims were paid at their expiry.

**Cause.** The other nine replicas completed 25 rounds a second, so the garbage depth of 64 rounds lasted 2.56 s. On a longer
round trip every block arrived below the garbage round, and so did the block that proposed its votes again.

**Fix.** A replica [throttles its rounds](../../docs/internals/ordering.md#lagging-replicas) to 350 ms while the highest block of an active peer is over 32 rounds old.
A block then arrives at most 32 rounds late, plus one for each 350 ms of its round trip, which covers 10 s. Only the time of a proposal changes. The commit rule, the messages and the
stored blocks stay the same, so there is no new rules version. A replica follows five peers that have proposed, so the fix takes effect once nine nodes run it. With four nodes of `3f16028` and a delay of 1.6 s, all 10 claims were contested.

| One-way delay, on real processes | Disputed claims paid before | After |
|---|---|---|
| 1.6 s | 10 of 10 at 25 rounds a second, and 0 on busy cores at 17 | 0, contested within 8.4 s |
| 3 s | 10 of 10 | 0, contested within 17.1 s |
| 4 s | not run | 3, and 10 with an earlier version of the fix |

The time until a contest grows by about six times the delay, so at 4 s it reaches the expiry. The path of a ballot explains four of those delays; the rest was not traced.

**Cost.** One slow or Byzantine replica can hold the committee at about 3 rounds a second. With three Byzantine leaders that also split their slots and withhold their votes, the longest
simulated wait is 22.5 s within a site and 23.6 s across sites. The longest known waits were 20.5 s and 21.8 s. A burst [exceeded the 30 s](delayed-commits-exceed-30-s.md) until the waiting line allowed for that. The peak throughput of throttled rounds was not measured.

**Rejected.**

- Throttling for every late block, however old, slowed the committee for peers whose ballots cannot count. `TestReplicasOnSlowLinksAreAwaitedOnlyUntilTheExpiry` failed.
- A larger garbage depth changes the commit sequence, which runs ahead of a rules activation.
- Throttling the rounds after a failed anchor would, by calculation, let Byzantine leaders add 7.7 s to a wait of 25 s.

**Tests.** `TestDissentOfDistantReplicasPreventsTheCommit` and `TestOnlyAnActiveLaggingAuthorThrottlesRounds` fail without throttling. `TestByzantineLagKeepsTheWaitBounded` bounds the cost.
`TestCappedReplicasCatchUpAfterBurst` needs a lag of over 64 commits, which throttling prevents, so it now runs both with and without throttling.

## No bug: a quorum that needs a distant replica

Beside four Byzantine replicas that send only statuses, one honest replica with 1.6 s of one-way delay made simulated claims wait for 58 s. Every round needs its block and its acknowledgement, and so takes 3.2 s.
Three rounds order a claim, three the reports of its expiry, and its certificate takes one more round trip. With the expiry that is 42 s, and the timers run for only 2 s of each round. All claims committed. [Guarantees](../../docs/reference/guarantees.md#5-claims-get-an-answer) now states
the assumption, and `TestQuorumWithADistantReplicaAddsOnlyItsRoundTrips` checks the seven round trips.

## A restart under load

**Found by** a model developer, in the simulation.

**Symptom.** A replica with 1.6 s of one-way delay did not become ready after a restart under steady load. Its ballots were also lost while Byzantine replicas withheld their blocks from it.

**Cause.** A replica that is far behind proposes nothing, so it throttles no round. Its fetches were slower than its peers' rounds: any round trip above 0.5 s shrank a response to 16 KiB,
a response held at most 128 rounds, and rounds more than 64 above its own were dropped.

**Fix.** An empty request measures the round trip of each new connection. If more than f are long, that time does not count against the size of a response, and a lagging replica keeps 1,024 more rounds.
A response holds up to 512 rounds. Peers could instead throttle on the round in its status, but every ordinary restart would then slow the committee.

**Cost.** One more request for each connection, and the memory of those rounds while a distant replica catches up.

**Tests.** `TestRestartOfDistantReplicaCompletesUnderLoad`, `TestDistantReplicaRecoversFromALongOutageUnderLoad` and `TestResponseSizeAllowsOnlyForTheInitialRoundTripOfAnHonestPeer`.

An independent model tester killed four dissenters for 5 s at 11 claims a second, on real processes with real TCP (BBR) behind a packet-level emulator.

| Round trip | Before | After |
|---|---|---|
| 0.6 s | not ready after 60 s, and every disputed claim paid | ready after 15 to 18 s, and then all contested |
| 2 s | not ready after 50 s, all paid | ready after 50 to 53 s, and then all contested |
| 3.2 s | not ready after 50 s, all paid | not ready after 100 s and after 130 s, all paid |

That fix [slowed the catch-up on slow links](queue-taken-for-a-long-round-trip.md), until the measurement was repeated.

## A distant replica that must fetch

On real processes, a restart under load does not complete on a round trip of 3.2 s. The first handshake times out, and connecting and confirming the log take 30 s. The lag is then 865 rounds.
It passes the 1,024 kept rounds before the responses have grown, so arriving rounds are dropped again. Fetches bring about 17 of the 25 rounds of each second, and the lag grew to 1,450.
The simulation has no handshakes and no TCP window, so `TestRestartOfDistantReplicaCompletesUnderLoad` passes at that round trip.

Two simulated cases also survive the fix.

- With 1.6 s of one-way delay and an outage of 100 s, the replica needs a snapshot. Its transfer ends 60 to 75 s after the restart, and it is ready after 90 to 105 s. With 3.5 s of delay and an outage of 70 s, it had no snapshot after 90 s.
- If the delay rises on open connections, the measured round trip stays short, and withheld blocks again cost the replica its ballots: in 1 of 5 seeds at 1.6 s since [stalls are deferred](stall-requests-repeat-queued-blocks.md), and in every seed tried at 2.5 s, which the test now uses. A measurement that could rise would include the queue of the responses, and so enlarge them on a slow link.

`TestDistantReplicaRecoversFromASnapshotUnderLoad` and `TestBallotOfDistantReplicaIsOrderedDespiteWithheldBlocks` were expected to fail.

## The fix in version 5

Payments now wait for ballots, so a catch-up may be slow but must end. Four of 13 processes were killed for 5 s at 11 claims a second, on a round trip of 3.2 s, with real TCP (BBR) through a TUN device that delays packets. Each row is one run, and adds to the one above.

| Change | Result |
|---|---|
| A replica whose lag has not shrunk by a quarter in 10 s asks its peers to throttle their rounds. | The peers fell from 25 to 3 rounds a second, but it fetched only 3 as well. The lag stayed at 1,430 rounds. |
| A response may take four more round trips. A TCP window needs several to grow, so the limit of 0.5 s had kept responses small. | It fetched about 20 rounds a second. Statuses now queued behind the responses and expired, which ended the throttling. It was not ready after 140 s. |
| The lag is computed from each connected peer's last status, however old. | All four were ready after 141 to 152 s, of which connecting took 25 s. |

A second run, under the payment rule of version 5, gave 119 to 151 s. The previous release ran beside it, and was not ready after 220 s, with a growing lag of 2,292 rounds.

The simulation showed two more causes.

- If the round trip rose on open connections, responses stayed at 16 KiB, and the replica gained one round in 3 s. It now measures the round trip again when its lag stays, and caught up after 55 s. The test of that case allows 90 s instead of the expiry.
- A turn of a snapshot transfer is shorter than such a round trip, and each new turn discarded the first chunk of the last. An unchanged target now keeps its sources.
  Most of the simulated 60 to 75 s came from the simulation itself, which halves every log response and makes this replica prefer snapshots. With both, it is ready after about 90 s. The test now runs without them.

The same restart on links of 2 Mbit/s, which the shards of that load exceed, left a lag of 3,139 rounds after 160 s before the fix, and it was growing. It now stayed at about 45 rounds. Neither build became ready under that load.
Without a restart, 40 s of that load had all 396 unanimous claims owed after 75 s, and none of the 44 disputed ones.

**Cost.** A replica that can never catch up keeps the rounds throttled, as a Byzantine one already could. Requests for disjoint rounds would spare the duplicates that still limit the fetch, and were not built.

**Tests.** `TestPeersThrottleForAReplicaThatFetchesSlowerThanTheirRounds`, `TestOnlyASlowCatchUpNeedsThrottling`, `TestFirstChunkCountsAfterTheTurnOfItsSource`, `TestResponseGrowsThroughASlowStart` and `TestQueuedStatusesDoNotEndTheLag`.
