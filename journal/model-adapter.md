# The model adapter against real counterparts

## llama.cpp

Four nodes and a gateway called one `llama-server` (build 9222, CPU) on loopback. The
models were one-layer GGUF files with a byte vocabulary: one with random weights, one with random
weights restricted to ASCII, and one biased so that the grammar always yields the same denial. They
exercise the protocol, and say nothing about how well a trained model follows the prompt.

| Case | Result |
|---|---|
| Request and schema | Accepted and compiled to a grammar. The biased model gave semantic commits. |
| Schema-valid noise, 120 votes | 2 answers; the rest were `failed_check`, `invalid_payout` (such as `6E8`), `invalid_reason_codes` or `model_failed` (`length`). No evidence. |
| Random bytes | The server cannot parse its own output and answers 500, or the call times out. Abstentions; the audit bundle verifies. |
| `max_completion_tokens` of 10 | Honored: `length`, abstention. |
| Context overflow | 400, not retried, abstention. |
| Wrong key | 401, not retried, abstention. |
| Model loading | 503 without `Retry-After`; abstention after about 7 s of retries. |
| Server killed | Back after 3 s: the claims commit. Back after 10 s: they abort. |
| One slot, 100 claims at once | The server queues and never refuses. 45 claims aborted. |

Changes:

- Backpressure ignored the model, so a batch larger than the endpoint's capacity became aborts, and
  `max_concurrency` only moved the queue into the node. Free concurrency now bounds a node's headroom.
  With `max_concurrency` 4, such a batch gave 100 commits in 26 s. The first version read the limit
  only at the next call, so the burst after an edit still lost 11 claims. Each figure is one run on
  a busy machine.
- A timeout logged nothing, and every 400 looked alike. The log now has timeouts, and an error's
  `type`, `code` and `param` if they consist of letters, dots and underscores only.
- An error body of the form `{"error": "text"}` hid the HTTP status, and a connection that failed
  during the body was reported as invalid JSON and not retried. Scripted servers showed both.

The default of 4 retries stays. Retrying until the deadline would make every claim that depends on
the last votes wait 20 s throughout one family's outage.

## Published interfaces

Read, not run: the chat-completion schemas in `openapi.json` of openai/openai-openapi at db3e5319;
vLLM's `chat_completion/protocol.py` at d5dba2d7; llama.cpp's server README at 001648d2.

| Assumption | Finding |
|---|---|
| `max_completion_tokens` | OpenAI counts reasoning tokens in it, and marks `max_tokens` as deprecated and unusable with the o-series. vLLM accepts both and prefers this one. |
| `response_format` | OpenAI has the `json_schema` variant, and vLLM the field. llama.cpp's README puts `schema` one level higher, but the server enforced our nested form. |
| System message | Still a valid role, although OpenAI prefers `developer` for newer models. |
| `content`, `refusal` | Both are nullable at OpenAI and vLLM. Null content and any refusal are abstentions. |
| `finish_reason` | OpenAI has `stop`, `length`, `content_filter`, `tool_calls` and `function_call`; vLLM has any string or null. Only `stop` counts, and a test covers the others. |
| Reasoning text | vLLM (`reasoning`) and llama.cpp (`reasoning_content`) return it outside `content`, so it is not stored. |
| `temperature` | Third-party error reports show that OpenAI's reasoning models reject it, or any value but 1. `null` in `temperatures` omits it. |
| Error bodies | llama.cpp sends `error.type` and a numeric `code`. OpenAI's `type`, `code` and `param` come from its SDK and a quoted response. |
| `Retry-After` | Checked in the SDK only (v3.111.0): seconds, an HTTP date and `Retry-After-Ms`. A 429 for an exhausted quota is retried like any other. |
| Strict subset | From third-party copies of OpenAI's guide: an object at the root, every key required, no further keys, at most 1,000 enum values, and 15,000 characters in an enum of over 250. Only 251 to 256 codes of nearly the maximum length exceed it. |

The schema excludes no valid answer: it has both verdicts, every code, and a number of any size. It
omits `minItems` and `multipleOf`, which not every hosted model accepts; the canonicalizer enforces both.

## Replies of other servers

Thirty scripted replies and failures, modelled on public reports about seven kinds of server, each
lost the vote or, in one case, committed a denial of a claim that the server had cut. Only `stop` had
counted as a normal finish, as the table above says; the usual synonyms now count too.

The OpenAI SDK was replaced by `net/http` and one struct. Its types hold only string content, and its
retry loop hid each failure from the outage detector and the concurrency limit for 7 s.

No JSON repair library is used for the reply, because repairing would also close a cut-off object.
The canonicalizer blanks the rationale, which has no effect on the form, and parses strictly again.
A JSON number has no locale, so `1.230` is now accepted, while the text `"1.230"` is not.

A cut prompt is detected from the reported token count, since no tokenizer is available for every
model. A lower bound of one token per word catches a cut of about a third or more of English prose.
A count next to a power of two catches smaller cuts to a default context, at the price of a needless
abstention at 9 exact lengths around each. `context_tokens` makes the check exact.

## Exact behavior in version 5

Key order, letter case, the spelling of the amount, a code fence and leading `<think>` or `<reasoning>` blocks do not affect the vote.
Any other text around the object makes the reply ambiguous, because the object may be a quotation or a draft. So does a block of
reasoning without its opening tag, if the claim contains the closing one.
An ambiguous reply is a signed abstention, which is neither dissent nor evidence.

A reply must end with a normal `finish_reason`, such as `stop`. A call is retried if that value is unknown. A stream is also retried if it lacks one, reports an error, or has anything but chunks and keep-alives. Under a
`response_format`, a bare object also counts if at least 64 bytes of whitespace follow it up to the token limit, or if an unstreamed response gives no `finish_reason`.
A response from Ollama without one is retried, because Ollama has aborted that generation.

| abstention reason | cause |
|---|---|
| `model_failed` | an HTTP error that the claim causes, a refusal, no content, an oversized reply, or a reply that was cut off or filtered |
| `prompt_truncated` | The model may not have read the whole claim. |
| `revote_declined` | Rules before version 4 asked for a second ballot. |
| `model_timeout`, `model_unavailable`, `stopped_at_decision`, `state_lost`, `dispersal_failed` | Only earlier releases give these. |
| `empty_reply`, `truncated_json`, `invalid_json`, `trailing_data` | not exactly one object |
| `unclosed_reasoning` | The only object is a draft inside a block of reasoning. |
| `duplicate_key`, `unknown_key` | `verdict` and `VERDICT`; `currency` |
| `invalid_verdict`, `missing_payout` | another verdict; an approval without an amount |
| `invalid_payout` | `"2,34"`, `1.234`, `"USD 4325"`, `"4325 USD"`, a negative amount or another currency |
| `invalid_reason_codes`, `unknown_reason_code` | no material code; a code that the policy lacks |
| `failed_check` | The answer violates the policy. The vote and the log name the rule, and its error if it failed to evaluate. |
