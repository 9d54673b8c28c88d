# Dissenters with very slow disks miss the expiry

**Found by** an independent model tester of the core.

**Symptom.** On 13 real nodes, four denying replicas had an fsync of 2.8 s. In three runs, 12, 0 and 6 of 24 disputed claims were paid, and 9 with 4 s. With 2 s, none was.
`quorate status` showed the four as slow.

**Cause.** A node must store the claim's blocks, its own block and the shards of its rationale before its ballot counts. That took from three to over seven fsyncs, while the timers of the other nine ran.

**Why it stayed open.** Without those fsyncs, a crash could make the node sign conflicting blocks, or lose a rationale. The other nine receive the same messages as from four Byzantine replicas that delay their votes,
so [a rule that waited for them](stopped-dissenter-misses-expiry.md) would let those block every payment or break the 30 s. Fewer fsyncs would only move the bound, and were not tried.

## Fixed by rules version 5

A commit that missing ballots could dispute is not owed until they arrive or are waived, so [no ballot has a deadline](../finalization.md) of seconds. Slow disks now delay only the payment.

`TestDissentOfReplicasWithSlowDisksPreventsThePayment` passes with fsyncs of 2 s and 8 s.
