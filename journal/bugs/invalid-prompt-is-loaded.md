# A typing error in a prompt aborted every claim

**Found by** an independent model tester of the model connector.

**Symptom.** A template with a misspelled field inside `{{range .Facts}}` was loaded, and 30 of 30 claims aborted with `/readyz` at 200. A second, different error in `model.json` was not logged.

**Cause.** The template was checked only under the built-in policy, which has no facts, and a failure to render counted as a served call. The log kept only a flag for earlier errors.

**Fix.** A reload renders the template under the policy in force. A later failure is an endpoint error, so probes turn it into an outage. Each distinct error is logged.

**Cost.** None.

**Test.** `TestPromptThatFailsUnderThePolicyIsIgnoredOrReported`.
