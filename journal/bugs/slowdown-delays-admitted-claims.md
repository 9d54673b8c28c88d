# Claims in flight miss 30 s during a lasting slowdown

**Open.** It is what remains of [the stall after a slowdown](slowdown-stops-ordering.md), which a model's check of the promises found.

**Symptom.** One of four nodes is down at 300 claims a second, and another's link drops to 0.6 Mbit/s for good. Of about 1,350 claims in flight, 1,161 and 1,285 took over 30 s in two runs, and the slowest 66 and 74 s.
In a run whose link recovered after 20 s, every claim was decided within 12 s of the recovery.

**Cause.** Each claim needs about 7.5 KB of shards on that link, which therefore carries 10 claims a second. No protocol can commit those claims in time, but they could abort.
The expiry comes late because a node's timers stop while a round takes over 2 s, or a needed holder acknowledges nothing for 1 s.

**Attempts.** Each is one run.

| Change | Over 30 s | Longest wait (s) |
|---|---|---|
| No shard traffic while a round is overdue, without the limit on batches | 1,578, against 1,584 | 83 |
| A limit on batches for rounds of 0.5 s without a floor, and a shard window from 1 KiB | 1,196 | 62 |

In the second, rounds took about 1 s and later 0.25 s, and claims still did not expire. The likely cause is that segments sealed at the old rate each take over a second.

**Rejected.** Timers that ran through such a delay would shorten it. But an attempt commits at its expiry on the ballots that have arrived, so a disputed claim would be paid while
its dissent waits for the link. A safe version needs a second deadline in the ledger's rules, which only aborts, and which an outage does not trigger.

**Attempts at that deadline,** with one run each on real nodes that shared their processors with the other runs. Timers that ignore every stall show the most that a deadline of 20 s could gain.

| Change | Admitted | Over 30 s | Longest wait (s) |
|---|---|---|---|
| None | 3,719 | 1,129 | 60 |
| A node abstains if its rationale is not stored 20 s after the admission | 4,044 | 1,323 | 61 |
| Timers run through every stall of ordering and dispersal | 3,984 | 389 | 53 |

Neither reaches 99%, so neither was kept. An abort must be ordered and certified over the slow link too. With those timers the simulated test still takes 38 s, and one of its rounds 29.6 s.
A deadline would thus shorten the waits without meeting the 30 s. A link that is slow enough defeats any protocol, because every certificate needs a signature from behind it.

**Repeated under rules version 4,** with one run each. No probe of `/readyz` reported a stall of ordering.

| The link | Admitted | Over 30 s | Longest wait (s) |
|---|---|---|---|
| stays at 0.6 Mbit/s | 3,676 | 1,096 | 64 |
| recovers after 25 s; the 30 s of an open claim then start again | 4,086 | 1, before the recovery | 30.1 |

In the first run, the link carried 99% of its capacity in both directions until the last decision, 64 s after the drop. The wait is thus bounded, the link explains it, and a healed network meets the 30 s.
In the simulated test, a link of 0.1 Mbit/s needs 307 s for votes that should take about 70 s. The likely cause is that overdue rounds fetch blocks which are still in flight.

**Under rules version 6,** timers that run through every stall would pay no disputed claim. The simulated test then still takes 38 s, with a round of 23 s, so [they were not kept](../claim-deadline.md#a-hard-deadline).

The other reports have their own entries: [saturated processors](saturated-processors-delay-claims.md), [the migration](backlog-after-a-migration.md) and [refusals under faults](refusals-under-faults.md).

**Test.** `TestAdmittedClaimsAreDecidedInTimeAfterALastingSlowdown` is expected to fail.
