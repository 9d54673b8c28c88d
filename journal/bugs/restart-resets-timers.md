# Faults of nodes in turn postponed expiries, and a full restart shortened them

**Found by** independent model testers of rules version 4, before its release.

**Symptom.** Beside a silent replica, repeated rolling restarts gave waits of 37 s. After a restart of all nodes, a claim that four models denied after 13 s was paid.

**Cause.** An expiry needs nine reports of a 20 s timer, and a restart set that timer to 0. A first fix had three special cases: it credited the windows that the node had reported,
adopted an expiry that five others reported after a restart or a pause, and kept reported absences. The credit was too small for rolling restarts, and too large after a full restart,
which loses the model calls. Partitions and the timer of the waiting line were not covered.

**Fix.** One rule replaces them. Each status message has the ages of its sender's timers, and a node adopts an age that f+1 peers report. An honest node has measured all of that age.
Nothing is stored, so the timers start again exactly when at most f nodes keep running. A node deducts the time for which it has held its own ballots, or an outage of five models would end in aborts.

Absence is no longer carried over a restart. The expiry alone bounds the wait, and an absence from before a full restart could name a node that is starting too.

A first version sent ages as fractions of the expiry. A tester showed that nodes with a longer `expiry` then adopted the shorter one of their peers, so a status now names its sender's.
The same tester restarted one of five nodes that held their ballots through a model outage. It adopted the age of the other eight, and a disputed claim was paid, as it had been before this fix. Reported ages now [exclude](false-holds-stop-timers.md) the time in which f+1 peers held their ballots.

A clock in the ledger was rejected on paper. Liars could hold it at the slowest honest timer during an admission, and then let it jump. It would also survive a full restart.

These are the longest waits during 45 s of faults, one run each, with 13 real nodes on four cores of a busy machine. One replica withheld its ballots.

| Fault | Before | After |
|---|---|---|
| Restarts of three nodes at a time, without a gap | 58.5 s | 28.0 s |
| Pauses of three nodes at a time, 10 s each | 40.0 s | 26.3 s |
| Partitions of three nodes at a time, 10 s each | 30.5 s | 24.1 s |
| Restarts of single nodes, four withholders and a burst that fills the waiting line | 32.4 s | 27.0 s |
| Restart of all nodes, and four denials that take 13 s | paid | contested |

In the second and fourth row, both builds shared those cores. A first run of the partitions in that way gave 38.6 s and 35.0 s.

**Cost.** A status message grows by up to about 150 bytes. A node that returns has only the rest of the expiry for its call: the first row had 9 expired claims instead of 3.
Each hand-over of an age loses up to about 1.5 s. Beside dead replicas, claims can wait for their expiry until 20 s after a restart.

**Limit.** A dissenter that restarts alone, and cannot repeat its call before the expiry, counts as crashed. A tester had a claim paid with a stop of 6 s and a latency of 7.5 s.
Extending the expiry for a restarted replica would let one liar, which only has to claim a restart, take every disputed claim of a burst beyond 30 s.

**Tests.** `TestFaultsOfReplicasInTurnPostponeNoExpiry` and `TestRestartOfAllReplicasKeepsTheDissentOfSlowModels` in the cluster simulation, and `timer_ages_test.go` in the voting package.
