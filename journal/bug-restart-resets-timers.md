# A rolling restart postponed every expiry and absence

**Found by** an independent model tester of rules version 4, before its release.

**Symptom.** Three nodes were down, and the others restarted one at a time, 8 s apart. Of 168 claims, 56 took over 30 s, and the longest took 37.9 s.

**Cause.** Absence and expiry each need nine reports of a 20 s timer, and a restart set both timers to 0. Earlier rules [waited for neither](bug-claim-paid-before-dissent.md).

**Fix.** A node that becomes ready continues from the ordered reports.

- A peer that its own last report calls absent stays so until the node hears it. The ledger would count that report if the node had stayed down.
- The half or whole window that it had reported counts toward the expiry, up to half of the expiry. This covers restarts in quick succession.
- It reports an attempt that predates its start as expired once f+1 replicas do. This covers long stops. An honest timer has then run for the whole expiry, so liars cannot shorten it.

The same rolling restart now gave at most 21.2 s in 158 claims.

Absence is not taken from f+1 reports, because four liars and the outdated report of one stopped node would suffice after a power loss.

**Cost.** After a restart of all nodes, a model call that is repeated has the rest of the expiry, by default at least 11.5 s, instead of 20 s.

**Tests.** `TestRestartKeepsAnAbsenceUntilThePeerIsHeard`, `TestRestartKeepsTheReportedPartOfAnExpiry` and `TestRestartedReplicaAdoptsOnlyAnExpiryThatAnHonestReplicaReports`.
