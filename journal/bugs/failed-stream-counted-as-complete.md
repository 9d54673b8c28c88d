# A draft in a failed stream was paid

**Found by** an independent model tester of the model connector.

**Symptom.** A stream failed after a draft approval and ended with `[DONE]`. The node voted for the draft and made no retry.

**Cause.** `[DONE]` counted as a normal end, error events were skipped, and the first `finish_reason` overrode later ones.

**Fix.** A normal `finish_reason` must follow the last text, and any abnormal one is final. An error event or field fails the call, which is retried. Without a `response_format`, unstreamed replies need a normal `finish_reason` too.

**Cost.** A server whose streams never have a `finish_reason` needs `"stream": false`.

**Test.** `TestFailedStreamIsRetried`, `TestUnconstrainedReplyNeedsANormalFinishReason`.
