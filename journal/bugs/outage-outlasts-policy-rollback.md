# An outage outlasted the policy or the settings that caused it

**Found by** an independent model tester of the model connector.

**Symptom.** The endpoint refused the schema of a new policy. After a rollback the cluster still answered 503, until its nodes were restarted. A new `base_url` took effect only when a probe to the hung endpoint had timed out.

**Cause.** Probes used the policy of the latest ballot, and no ballot starts during an outage. Nothing ended a running probe.

**Fix.** Probes use the policy in force. A change of it or of the settings cancels the running probe and starts another.

**Cost.** None.

**Test.** `TestOutageEndsWithThePolicyThatCausedIt`, `TestNewEndpointIsProbedAtOnce`.
