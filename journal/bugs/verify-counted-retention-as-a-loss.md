# `archive verify` counted what retention had deleted as lost

**Found by** the tester of the redesigned archive.

**Symptom.** A horizon fell in the middle of a load, before a bucket had those claims. 15 claims that were submitted before it and decided after it lacked rationales. `archive verify` failed with "7 lost", and `set-archive` needed `--allow-lost`.

**Cause.** The nodes delete by the time of a submission or a segment, and `verify` excused only a decision before the horizon.

**Fix.** `verify` uses what the nodes use. A missing rationale is no loss if its vote signs a segment before the horizon, and a missing claim counts as dropped if its decision certifies a submission before the horizon.

Rejected: keeping the segments from the admission of the oldest claim in flight, as the tester proposed. Segments are shared, so the rationales of claims that were decided before the horizon would stay until the next one.
An erasure could not find those whose votes retention had deleted. That keeps text that must go in order to keep text that may go.

**Cost.** The audit of a claim that was in flight at the horizon can still lack rationales; the guide now says that parts of it remain. A decision before rules version 5 has no submission time, so its missing claim still counts as lost.

**Test.** `TestVerifyCountsNoLossInAClaimThatWasInFlightAtTheHorizon` in `internal/archive/archiver`.

**The claims in flight.** A segment is never older than its claim's admission, so only a claim from before the horizon lacks rationales, and the horizon drops that claim anyway. One loss was real: `set-retention` checked the queue
while such a claim was undecided, and the claim then needed a person. On real processes its audit failed. The status now has `decided_until`, and the command waits for it to pass the horizon before it checks the queue.
An older horizon causes no wait. `TestRetentionAwaitsTheDecisionOfAClaimInFlight` covers it.
