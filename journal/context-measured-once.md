# Measuring the context once

## Problem

Each long claim needed its own [evidence that the prompt was whole](truncation-evidence.md). On a model that takes 30 s, the probes doubled the wait, at 20 to 48 requests
for each node and claim. They took 1,168 lines, and had five open bugs.

## Options

| Option | Requests | Why it was or was not chosen |
|---|---|---|
| Require `context_tokens` | 0 | Released settings would stop working, and an operator who copies the model's nominal context onto Ollama gets truncated votes. |
| Bound tokens only by bytes | | Sound, but the built-in instructions alone would fill most of a context of 4,096. English has about 4 bytes for a token. |
| One filler of 80,000 tokens | 1 | A quota below that size refuses it for ever, and no prompt over 4 KB would vote meanwhile. |
| Fillers of 8,000, 32,000 and 80,000 tokens, with bisection after a refusal | 1 to 6 | Chosen. The first covers ordinary claims, and ends the search on a small server that truncates. |
| Store the result beside `model.json` | 0 after the first start | Rejected. It would outlive a change of the server, and a restart is the operator's obvious way to measure again. `context_tokens` is the stored form, and `model check` prints it. |

The fillers use the settings' reply limit, because reasoning models refuse a limit of a few tokens. A claim's request does not wait for the measurement; only its reply does.
In virtual time, with a latency of 30 s, five consecutive claims that grow to 64 KB each took exactly 30 s from the node's start, and the node sent four fillers in all
(`TestContextIsMeasuredOnceForEachServer`).

The first version failed two earlier regression checks on real processes. Its timeout of 60 s for a filler stopped long claims for a minute after a fault of 3 s. The timeout now starts at 20 s and
quadruples, which costs a slow model one more request. It also took a blank reply for lost markers, which capped the context at 8,000 tokens. Such a reply is now retried.

Four nodes without `context_tokens` also ran against Ollama 0.24.0 with its default context, and an untrained model with a token for each byte. The log of node 0 showed a measured context of 4,096.
A narrative of 30 bytes committed, and those of 2,500, 9,000 and 60,000 bytes, which Ollama truncated, aborted for lack of votes. `model check` refused a declared context of 32,768.

## Cost

- A prompt in the upper half of the context abstains unless its bytes fit. Probes with parts of the prompt used to admit it.
- A wrong `context_tokens`, or a context that shrinks, goes unnoticed by the node. `model check` finds the first.
- A node without `context_tokens` spends 120,000 prompt tokens at each start.
- An endpoint that refuses every filler needs `context_tokens`. Its long claims get no ballot until then, and the log says so.

## Exact behavior in version 5

Some servers truncate a prompt that exceeds their context, and answer without an error. A reply therefore votes only if its prompt must have fit, and the node otherwise
abstains with `prompt_truncated`. A prompt fits in either of two cases:

- Its length in bytes, plus 256, is within the context.
- The server counts less than half the context for it, and at least a token for every 8 bytes. A server that truncates keeps at least half.

A declared context, or one that the server was seen to truncate, must hold the reply too. Give the server twice your longest prompt, and room for the reply.

**Set `context_tokens` for a hosted model.** The node trusts that value, so confirm it with `quorate model check`.

Without it, the node measures the context at each start and after each change of `model.json`, except one of the limits. It sends fillers of 8,000, 32,000 and 80,000 tokens in the background,
or up to six in all if the server refuses one, and logs the result. If an error that names no length has ended the measurement, a longer prompt resumes it. These requests use the provider's quota outside the node's limits, and are retried while the endpoint fails.
A prompt of up to 3,840 bytes and under 1,024 tokens votes meanwhile. The reply to a longer one waits until the measurement covers it.

The result can be too low if the server reports no usage, or if the model misses some of the markers in a filler. Declare the context then.
If you change a server's context, change `model.json` or restart the node. A server that shrinks its context unannounced is a faulty replica.
