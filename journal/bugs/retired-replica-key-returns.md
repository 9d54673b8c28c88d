# A replacement restored a retired replica key

**Found by** an independent model tester of the operator's tools.

**Symptom.** `replace-replica` with the output directory of an earlier replacement put that retired key back in force.

**Cause.** The command took every node directory without data for that of an interrupted run.

**Fix.** It refuses a key of any earlier epoch of the committee, also with `--public-key`. A proposal is void after any other command, so `apply` needs no check.

**Cost.** A retired node cannot return with its old key.

**Test.** `TestRetiredReplicaKeyIsNotUsedAgain` in `internal/cli/admin`.

**Other roles.** `add-client-key` still accepted a current or retired replica key, and no command checked any other pair of roles; only `init` did. Package `keyroles` now holds one check
for the commands, their proposals and the ledger of rules version 5. `replace-replica` reads no other committee's status, because a repair must not depend on one.
A client key that was both added and revoked before rules version 4 has left no trace in the state. The tests are `TestNoKeyGetsASecondRole` and `TestNoCommandOrProposalGivesAKeyASecondRole`.
