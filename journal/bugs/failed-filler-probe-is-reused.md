# A failed context probe cost denials for minutes

**Found by** an independent model tester of [the fix](outage-hides-truncation.md) that caused it.

**Symptom.** Four denying models were behind a proxy that counts tokens. After 1.2 s of HTTP 503, the disputed claim in flight was paid, and so was one 25 s later.

**Cause.** A failed probe was reused for the whole evidence period of 5 minutes. That had been harmless while split probes replaced it.

**Fix.** A failed probe is reused only within its retry delay.

**Cost.** An endpoint that always fails on filler gets such a probe every 20 s, or with each long claim if its counts are false.

**Test.** `TestFailedProbeIsReusedOnlyWithinItsRetryDelay`.
