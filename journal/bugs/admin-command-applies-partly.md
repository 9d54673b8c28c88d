# A failed admin command changed some committees

**Found by** an independent model tester of the operator's tools.

**Symptom.** `apply` of a proposal that was void on committee 1 changed the policy of committee 0, and then failed on every repetition.

**Cause.** Each command executed before the next committee was checked. A horizon, a rules version or a key name that only a later committee rejects had the same effect without a proposal.

**Fix.** All committees are checked first: sequence numbers, signatures, and the causes of a rejection that the status shows. Committees share no transaction, so an outage or a concurrent admin between two executions can still leave a part. The error then lists the committees that have the change, and a repetition completes it.

**Cost.** A few more reads of the status. `set-retention` waits until the certified time of each committee has reached a recent horizon.

**Test.** `TestVoidProposalChangesNoCommittee` and `TestCommandThatOneCommitteeWouldRejectChangesNone` in `internal/cli/admin`.
