# A gateway accepted a TLS key that other users could read

**Found by** an independent model tester of the gateway.

**Symptom.** The gateway ran with a key of mode 0644.

**Cause.** It read the key without the check that all other secrets get.

**Fix.** It reads the key with `ReadSecret`, also at each renewal.

**Cost.** An installation with a more permissive mode must change it before the upgrade.

**Test.** `TestExposedTLSKeyAndInvalidTimeOffsetAreRefused` in `internal/gateway`.
