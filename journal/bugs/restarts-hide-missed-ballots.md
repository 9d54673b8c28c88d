# Repeated restarts hid a replica that never voted

**Found by** an independent model tester of Byzantine replicas, as a lead from reading. A ledger test confirmed it.

**Symptom.** A replica that changed its incarnation in each block and cast no ballot stayed responsive and was never slow, so the fault budget did not count it.

**Cause.** Each report with a new incarnation cleared its author's missed windows and expiries, so that a repaired node looks healthy in an idle committee.

**Fix.** Under rules version 4, only the first restart since the replica's last timely ballot or absence clears them.

**Cost.** A node that restarts twice without a timely ballot or 20 s of silence between the restarts keeps its status until it votes.

**Limit.** A replica that casts one timely ballot before each restart still avoids the `slow` status. Under rules version 4 a decision waits for a slow replica too, so this changes no commit on first ballots.

**Tests.** `TestRepeatedRestartsDoNotHideMissedBallots`, which failed before the fix, and `TestRestartClearsMissesAgainAfterATimelyBallotOrAnAbsence`.
