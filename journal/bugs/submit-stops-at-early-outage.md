# `submit` ignored `--retry-timeout` at the start of a run

**Found by** an independent model tester of the commands.

**Symptom.** A restart of the gateway before the first decision, or a `503` for the policy, ended the run at once.

**Cause.** A gateway that had not completed a response counted as a wrong URL, and the read of the policy had no retry.

**Fix.** An established connection counts as a response, and the policy is read with the same retries as claims.

**Cost.** None is known.

**Test.** `TestGatewayThatStopsBeforeItsFirstResponseIsRetried` in `internal/cli/batch`.
