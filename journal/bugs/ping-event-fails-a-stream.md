# A ping event failed a stream

**Found by** a model's comparison of the connector with the specification of server-sent events, and reproduced with a mock.

**Symptom.** A stream with `event: ping` and a timestamp as its data was rejected as an invalid response.

**Cause.** Every event except `error` was decoded as a chunk, whatever its type.

**Fix.** An event of a type other than `message` or `error` is skipped unless its data is `[DONE]` or starts a JSON object. A malformed object still fails the stream, because skipping it could remove digits from a payout.

**Cost.** None.

**Test.** `TestEventTypeAppliesToOneEvent`.
