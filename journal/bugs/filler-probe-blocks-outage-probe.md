# A lost context probe made a working model unavailable

**Found by** an independent model tester of the fixes to the model adapter.

**Symptom.** The requests of 3 s got no response. With `max_concurrency` 4, `/readyz` failed from 12 s to 20 s although the endpoint worked.

**Cause.** The probe for an outage waited for the slot of the lost context probe, and its wait counted as a hang. No release had that limit.

**Fix.** The probe for a suspected outage waits for no slot.

**Cost.** None.

**Test.** `TestHungFillerProbeDoesNotDelayAnOutageProbe`.
