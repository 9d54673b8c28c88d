# Retention dropped a queued claim without `--drop-queued`

**Found by** a model's review of the design, and by an independent model tester of the operator's tools.

**Symptom.** A claim was submitted before the horizon and aborted after it. `set-retention` succeeded, and the adjuster's audit of the queued claim answered `410`.

**Cause.** The command compared the horizon with the time of the queue's oldest record. Nodes drop a claim by the time of its submission, which no record holds.
A fixed margin would not do, because an outage can separate the two times by hours.

**Fix.** A request for a page of the queue can name a horizon. Each node answers with the first item whose claim that horizon drops, from the same archive
entry by which it drops. The command reads every page, and needs f+1 equal answers for each. Nodes of earlier releases ignore the horizon, and the old comparison then applies.

**Cost.** The command reads two archive entries for each item of the queue.

**Tests.** `TestRetentionKeepsAQueuedClaimThatWasDecidedAfterTheHorizon` and `TestClaimThatIsDecidedAfterTheHorizonExpiresWithItsSubmission`. The second also refutes the
suspicion that `export --claims` fails on such a claim: nodes report it as dropped, which an export accepts for any record.
