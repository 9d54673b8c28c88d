# A stream with an unknown error event voted

**Found by** an independent model tester, as a lead. The developer reproduced it.

**Symptom.** A stream had a draft approval, `event: server_error` with plain text, and then a normal stop. The draft voted.

**Cause.** The node knew a list of error events, and skipped every other event, object or line that was no chunk.

**Fix.** It skips only known keep-alives. Anything else fails the call, which is retried.
A tester of this fix showed that it also failed a last chunk with only a zero `usage`. That is accepted again after a `finish_reason`.

**Cost.** A server that adds other events to every stream needs `"stream": false`.

**Test.** `TestFailedStreamIsRetried`, and `TestStreamedReplyIsJoined` for the keep-alives.
