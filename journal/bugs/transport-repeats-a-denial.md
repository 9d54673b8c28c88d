# The HTTP client repeated a model call by itself

**Found by** an independent model tester of the clients.

**Symptom.** An HTTP/2 endpoint or its proxy ended a finished denial with `RST_STREAM` and `PROTOCOL_ERROR`. The second sample approved, and the disputed claim was paid. With `INTERNAL_ERROR` it was not.

**Cause.** `net/http` repeats a request after that code, as it does after a refused stream. The voter saw one call with one answer.

**Fix.** The transport cannot get the body again once 250 ms have passed since it wrote the request. That is the least time that the voter allows for a sample.
The call then fails, and the voter judges it like any other late error. An immediate refusal or `GOAWAY` is still repeated at once.

**Test.** `TestTransportRepeatsNoRequestWhoseAnswerMayHaveBeenDrawn`.
