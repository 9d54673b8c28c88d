# Faults of an endpoint erased denials

**Found by** an independent model tester of the [work queue](../work-queue.md).

| Fault | Result | Fix |
|---|---|---|
| Every request gets `413`, or an error that names the context or a filter | Each long claim got an abstention at once. | `413` never abstains. The others must recur twice, each time after another call has succeeded. |
| A proxy's `400` or `403`, low credit, a small token quota or a fallback model fails only long prompts | An abstention followed eight failures. | Only `400` and `422` with a JSON body count. |
| An unknown `finish_reason`, such as `network_error` | The node abstained. | Only the known values for a limit, a filter or a tool call abstain. |
| A brief outage with `400` or `413` meets the measurement of the context | The context stayed too low until a restart, and every longer claim got an abstention. | Such a result is final only once a further search has not raised it. |

**Cause.** The adapter knew a list of faults, and blamed the claim for the rest. It also believed a single response.

**Cost.** A claim that exceeds the context costs three to six refused requests, and its abstention takes up to 16 s with the default latency.

**Not changed.** A reply that ends at the token limit abstains, even if the limit is too low for every claim. Confirming it would multiply the most expensive calls.

**Tests.** `internal/node/model/endpoint_faults_test.go`.
On four real nodes, an outage of 70 s that mixed 13 kinds of fault aborted 456 of 560 claims through abstentions. After the fix no node abstained, and 546 claims got `503`.
