# Reads of a long history timed out on a slow link

**Found by** an independent model tester of the gateway's fixes. No release had it.

**Symptom.** Five concurrent reads of 3,000 records over a healthy link of 10 Mbit/s all got `503` after 14 s.

**Cause.** The [shared timeout](late-read-timeouts.md) was fixed at 8 s plus 2 ms a record, which required 6 Mbit/s for each reader.

**Fix.** Each 256 verified records extend the timeout by 8 s, to at most 16 s ahead.

**Cost.** If the nodes stop answering in the middle of a long history, the `503` can take 16 s. A read of fewer than 32 records a second still times out.

**Test.** `TestLongHistoryReadContinuesWhileItMakesProgress` in `client`.
