# Claims missed 30 s after a migration under load

**Found by** a model, in one rehearsal of the [third check of the promises](../promise-check-3.md). At 500 claims a second the migration took 17 s, and 97.8% of the attempts met check 5a.

**Repeated** at 60 claims a second on seven cores, with one run each and the same seed. The pause recurred, and the miss did not.

| New binary | Time without a decision (s) | Attempts refused at first | Attempts within 30 s | Longest wait (s) |
|---|---|---|---|---|
| 3f16028 | 11.6 | 475 | all 4,501 | 15.4 |
| Rules version 4 | 16.7 | 563 | all 4,027 | 20.6 |

**Cause.** In the second run, the migration itself took 1.5 s. The schedule's kill and power loss took 7 s, the restart 2.4 s, and the first decisions another 7 s on saturated processors.
Check 5a includes the retries of refused claims, so it fails if the spare capacity cannot clear the backlog of that pause in 30 s. A [restore at the same rate](../promise-check-4.md#other-failures), whose pause is twice as long, failed in that way.
This is the likely cause of the original miss.

**Fix.** None, because no defect showed. The runbook stops the clients before a migration.

**Test.** The migration schedule of the conformance checker.
