# Errors of providers, and the model that answers

## Two classes

Exhausted credit, a wrong key and an unknown deployment were all blamed on `response_format`, because that was the advice for any refusal without a known topic.
Only a body with an `error` member was read, so those of Gemini (an array), Mistral and Bedrock (top-level members) had no topic, and Gemini's `retryDelay` was lost.

A type for each provider would need the provider's name, which a gateway hides. The node instead visits the members in which any of them describes an error.
It suggests a setting only if the error names it.

An error is a fault of the endpoint unless it names a content filter or the prompt's length. The other default would be unsafe: a fault that is taken for a cause in the claim becomes
a signed abstention. Two cases look like such a cause and are not. A message may quote the claim, so a phrase that the claim contains does not count. vLLM reports a
reply limit that fills the context as a prompt that is too long, so that error counts only for a prompt over 3,840 bytes.

The mocks follow stored copies of documentation and bug reports, and in part a model's recollection of them. No provider was called.

## A substituted model

A gateway fell back to one model for all four families, and the votes named the models that had been requested.

| Option | Why it was or was not chosen |
|---|---|
| Only sign the reported name | The claim is paid before anyone reads the audit. |
| Pin the first name that the endpoint reports | A node that starts during a fallback pins the wrong one. |
| Accept any name that starts with the requested one | It accepts `gpt-4o-mini` for `gpt-4o`, the likeliest fallback. |
| Compare names without the vendor's prefix and a snapshot, and list others in `accepted_models` | Chosen. Aliases need a setting, which the error names. |

Every chunk of a stream is compared, because a gateway can switch in the middle. A gateway that repeats the requested name cannot be detected.

## Reasoning tags around every chunk

Bedrock wraps each streamed chunk of reasoning in its own tags. The parser ended the reasoning at the first closing tag, so every vote was lost. It now continues
if the same tag reopens. That alone was not enough: the tags of 12,000 chunks exceed the 256 KiB of a reply, so the stream's reader also joins adjacent blocks.
