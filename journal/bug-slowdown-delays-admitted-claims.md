# Claims in flight miss 30 s during a lasting slowdown

**Open.** It is what remains of [the stall after a slowdown](bug-slowdown-stops-ordering.md), which a model's check of the promises found.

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

**Rejected.** Timers that ran through such a delay would meet the 30 s. But an attempt commits at its expiry on the ballots that have arrived, so a disputed claim would be paid while
its dissent waits for the link. A safe fix needs a second deadline in the ledger's rules, which only aborts, and which an outage does not trigger. It was not built.

**Related reports.** Earlier checks at 500 claims a second missed the 30 s on saturated processors and once during a migration, and refused more claims under faults.
Those runs on separate machines were not repeated, so nothing shows that these fixes cover them.

**Test.** `TestAdmittedClaimsAreDecidedInTimeAfterALastingSlowdown` is expected to fail.
