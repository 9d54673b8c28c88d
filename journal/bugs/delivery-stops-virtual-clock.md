# A test of dispersal hung now and then

**Found by** a model that looped the tests of the rationale service.

**Symptom.** A test that stops a holder and then disperses a reply hung after 12 and after 51 runs.

**Cause.** gRPC retried the stream transparently, and waited for the stopped holder under the stream's mutex. `Send` waited for that mutex, and a virtual clock does not advance
while a goroutine waits for a mutex. On a real clock the wait was harmless.

**Fix.** Delivery disables the transparent retry, since it retries the stream itself.

**Cost.** A stream that fails before its first response is retried after 200 ms instead of at once.

**Test.** `TestStragglersCannotDelayAReplyBeyondItsDueTime`, which then passed 150 of 150 runs.
