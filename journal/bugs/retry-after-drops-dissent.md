# A `Retry-After` below the expiry dropped denials

**Found by** an independent model tester of the connectors.

**Symptom.** The endpoints of four denying models of 6 s answered 503 with `Retry-After: 15` for 0.4 s. The claim was paid, although probes had succeeded after 7 s.

**Cause.** A ballot awaited any delay that ended before its deadline, without time for the call. The header also delayed the probes that waiting ballots depend on.

**Fix.** Once only the answer window (or the model's latency, if longer) and a margin remain, a recovery ends the delay, and probes no longer follow the header.

**Cost.** From then until that ballot's expiry, an endpoint that has asked for a pause gets up to two probes a second.

**Test.** `TestRetryAfterDoesNotOutlastTheExpiry`.
