# A rolling restart postponed every expiry and absence (partly open)

**Found by** an independent model tester of rules version 4, before its release.

**Symptom.** Three nodes were down, and the others restarted one at a time, 8 s apart. Of 168 claims, 56 took over 30 s, and the longest took 37.9 s.

**Cause.** Absence and expiry each need nine reports of a 20 s timer, and a restart set both timers to 0. Earlier rules [waited for neither](bug-claim-paid-before-dissent.md).

**Fix.** A node that becomes ready continues from the ordered reports.

- A peer that its own last report calls absent stays so until the node hears it. The ledger would count that report if the node had stayed down.
- The half or whole window that it had reported counts toward the expiry, up to half of the expiry. This covers restarts in quick succession.
- It reports an attempt that predates its start as expired once f+1 replicas do. This covers long stops. An honest timer has then run for the whole expiry, so liars cannot shorten it.

A second tester showed waits of 34 s with pauses of nodes in turn, so the last rule also applies after a pause.

The same rolling restart now gave at most 21.2 s in 158 claims.

Absence is not taken from f+1 reports, because four liars and the outdated report of one stopped node would suffice after a power loss.

**Still open.** Each restart leaves at least 11.5 s of the expiry. Beside a silent replica, two rolling restarts of all nodes within 22 s therefore gave waits of 37 s.
After a restart of all nodes, that time is too short for a repeated call of 13 s, and a claim that four such models denied was paid.
Reporting the elapsed time would end the first, and storing finished answers would narrow the second. Neither was tried, and neither were partitions of nodes in turn.

**Cost.** A repeated model call can have 11.5 s instead of 20 s.

**Tests.** `TestRestartKeepsAnAbsenceUntilThePeerIsHeard`, `TestRestartKeepsTheReportedPartOfAnExpiry`, `TestRestartedReplicaAdoptsOnlyAnExpiryThatAnHonestReplicaReports` and
`TestPausedReplicaAdoptsAnExpiryThatAnHonestReplicaReports`. Expected to fail: `TestRestartKeepsAllOfAnExpiry` and `TestRestartLeavesTimeToRepeatASlowCall`.
