# An overload pays claims that the slowest nodes deny

**Found by** a model developer, while it reproduced the [waits on saturated processors](saturated-processors-delay-claims.md).

**Symptom.** The load was over four times the capacity of the processors. Four honest replicas of four families denied some claims after 8 s, which is within the answer window.
When those four had half the processor share of the others, 14 of 79 such claims were semantic commits. With a fifth, 58 of 66 were. With equal shares, none of 93 was.

**Cause.** A claim is admitted once nine nodes have room. The other four must still vote on it, so their queues grow for as long as the overload lasts. Their votes took up to 31 s, or 58 s with a fifth, and the attempts
expired with nine approvals.

**Attempt.** Without the allowance for a burst, 4 of 60 still committed.

**Why it stayed open.** At the expiry, the log equals that of a run in which the same four replicas are Byzantine, report no room and withhold their votes. A rule therefore treats both runs alike.
If admission waits for their room, four liars refuse every claim. If the attempt aborts or is held, they send every claim to an adjuster. Either lets four liars block every payment for good, and waiting for the ballots breaks the 30 s. **No complete fix exists that still pays claims beside four liars.**
That argument does not exclude a bounded slowdown, which nodes apply [if their model endpoints are the limit](small-endpoints-lose-dissent.md). It has not been tried for processors.
The rules instead count a replica that misses the expiry as faulty, and `quorate status` shows it as slow.

## Fixed by rules version 5

A commit that missing ballots could dispute is not owed until they arrive or are waived, so [no ballot has a deadline](../finalization.md) of seconds. Four liars can use that to delay payments, but only until a waiver or the release timeout.

`TestDissentOfASaturatedMinorityPreventsThePayment` delays four ballots by up to 58 s. The disputed claims are never owed, and the others are.
