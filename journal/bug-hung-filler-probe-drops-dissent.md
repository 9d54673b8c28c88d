# Filler probes that hang delay a denial beyond the expiry (open)

**Found by** an independent model tester of the fixes to the model connector.

**Symptom.** The endpoints of four denying models answered every request but the filler probes. Of 24 long disputed claims, 2 were paid, and none without the fault. Each figure is one run.

**Cause.** A call waits for the filler probe for up to 20 s, which is the whole expiry, before split probes replace it.
Since a failed probe is retried after 20 s, that wait recurs about every 40 s instead of every 5 minutes.

**Fix left to try.** Start the split probes before the filler probe times out. Behind a proxy that counts tokens, that would widen [another bug](bug-outage-hides-truncation.md).

**Test.** `TestAnswerIsTimelyIfEveryFillerProbeHangs` in `internal/node/model` is expected to fail.
