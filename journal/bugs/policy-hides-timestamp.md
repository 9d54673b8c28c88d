# A policy could use a timestamp, and exclude an honest replica

**Found by** an independent model tester of the ledger.

**Symptom.** A rule that built a `google.protobuf.Any` with a timestamp was adopted. The replica in another time zone was excluded for a failed check.

**Cause.** The checker refused static types only, and an `Any` has a dynamic one.

**Fix.** `init`, `set-policy` and rules version 4 refuse every message literal. Earlier rules versions and adopted policies keep their meaning.

**Cost.** A policy with such a literal cannot be set again.

**Test.** `TestMessageLiteralIsRefusedInANewPolicy` in `checker`, and `TestRulesVersionSelectsTheChecksOfANewPolicy` in `internal/core/ledger`.
