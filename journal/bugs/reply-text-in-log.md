# The end of a reply reached the log

**Found by** an independent model tester of the model connector.

**Symptom.** A proxy sent too small a `Content-Length`, and the log of the node showed the end of the rationale.

**Cause.** net/http logs the surplus bytes to the standard logger, and quotes them in the error of the next request on that connection.

**Fix.** Both texts are redacted.

**Cost.** None.

**Test.** `TestSurplusResponseBytesAreRedacted`.
