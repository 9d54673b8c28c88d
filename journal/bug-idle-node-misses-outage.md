# An idle node reported ready during a model outage

**Found by** a model's review of the design.

**Symptom.** `/readyz` was 200 after 10 s of an outage, and the first 5 of 10 claims aborted instead of getting 503.

**Cause.** Only a failed call or a silence under load started probes.

**Fix.** A node with a remote endpoint probes it after 5 s without a call. Claims that arrive between the start of an outage and its detection are still admitted and held for 15 s.

**Cost.** About 600 brief prompts an hour for each idle node, each with a reply of 16 tokens. A server that refuses or ignores that limit generates whole replies.

**Test.** `TestIdleNodeNoticesAnOutage`.
