# A finished long read was discarded with 503

**Found by** an independent model tester of the gateway. No release has it.

**Symptom.** Six callers read a history of 1,571 records while the round trip rose to 2.4 s. Up to five got 503 after 16 to 27 s: "the gateway cannot confirm that the token is not revoked".

**Cause.** The token check before the response used a deadline of 8 s after the request arrived. A read that makes progress may outlast it, so the check could not wait for the read of the revocations in flight.

**Fix.** On every route but the submissions, that check may wait for 8 s after the route returns. It requires as recent a read of the revocations as before.

**Cost.** If the quorum is lost as a read finishes, its 503 comes up to 8 s later.

**Test.** `TestFinalTokenCheckOfALongReadHasItsOwnTimeout`.
