# Positive evidence that a prompt was whole

This replaces the design in [context-probe.md](context-probe.md).

## Problem

A refused probe counted as a pass, so a proxy with a nominal context hid a truncating server, and a denial from a
truncated prompt was certified. Whole prompts abstained if their count was near a power of two, in the upper half of
the context, or reported without its cached part. A prompt of 5,795 tokens caused uncounted probes of 32,900.

## Options

Only the last was built. The others fail on paper against the ways in which a server can truncate: to its context, to
half of it, or by dropping blocks of half the context until the rest fits.

| Option | Verdict |
|---|---|
| The prompt with a few more words must report more tokens | A server that drops blocks passes. "Covers all shorter prompts" also fails if the server truncates to half. |
| Filler of twice the length, and nothing else | It proves nothing in the upper half of the context. |
| Count every prompt in parts | Exact, at three or more extra calls a claim. |
| Filler first, and parts only where it proves nothing | Chosen. |

Two halves that overlap, minus their overlap, give the exact count of the whole, because the chat template, the
schema and the tokens that a boundary divides cancel out. No tolerance is needed, so the loss of one token is detected.

## Results

Four nodes and a gateway ran with one node down, so that every commit needed the vote of the node that called the
real server. The model had one untrained layer, a fixed reply and a BPE vocabulary of about 7,000 tokens. Prompts had 1,000
to 16,400 tokens of prose, digits or Chinese, in random order. llama.cpp's `/tokenize` gave the true count. Each row is one run.

| Server | Whole prompts that voted | Others that voted |
|---|---|---|
| llama.cpp 9222, context 16,384 | 36 of 36 | 0 of 4, all refused by the server |
| llama.cpp 9222, context 4,096, streamed | 33 of 33 | 0 of 27, all refused by the server |
| Ollama 0.24.0, context 4,096 | 36 of 36, two of exactly 4,096 tokens | 0 of 24, all truncated |
| the same, with the previous design | 31 of 36 | 0 of 24 |

Those runs made 62, 332 and 312 probes: a prompt that does not fit is probed again for each call of its second ballot.
The steady state was measured in virtual time, on 640 sequential calls of 1,000 to 2,400 tokens that span two renewals:

| Server | Probes | Added wait |
|---|---|---|
| large context | 5 | none |
| refuses above 3,000 tokens | 29 | none |
| truncates at 3,000 tokens | 41 | none |

The first version renewed only the filler, so a call waited for two round trips whenever the evidence expired.

## What counts cannot show

- A proxy that reports its own count of the prompt as sent hides every truncation.
- A server that drops blocks, behind a proxy whose limit is within a fifth of the context, truncates no filler probe. A
  prompt that is denser but no longer than a verified one can then pass. Counting every prompt in parts would close this.
- Brief prompts need no evidence, because a stream without usage can give none.
