# Decided tallies did not count against the memory limit

**Found by** the project's own capacity runs ([remaining-costs](../remaining-costs.md)).

**Symptom.** Three executors fell behind near capacity, every tally stayed open until its expiry, and all nodes reached their memory limit.

**Cause.** The room of a node bounded only undecided attempts, although a decided tally holds memory until its last ballot.

**Fix.** The bound applies to all open tallies.

**Cost.** Beside a reachable replica that never votes, 1,750 MiB allow 32,000 open tallies, which is 1,600 claims a second at the default expiry.

**Test.** `TestOverloadOfMemoryCountsDecidedTallies`.
