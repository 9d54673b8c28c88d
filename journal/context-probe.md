# Detecting a cut prompt without `context_tokens`

## Problem

The node compared the reported prompt tokens with the number of words, and with the powers of two. That missed a
cut of up to a third to any other context size, and every cut by a server that reports no usage. The answer of a
model that had not read the whole claim then counted.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Require `context_tokens`, or a usage report | It refuses settings and endpoints that the first release accepted. |
| Markers in each prompt, which the reply must repeat | It changes the user message and the reply's four keys, which custom prompts and endpoints rely on. A few markers also miss a small cut from the middle. |
| Send the claim's prompt again with padding, and compare the counts | It doubles the cost of long claims, and a narrative could influence the result. |
| One probe of neutral filler for each power of two | Chosen. The claim's own request is unchanged. |

A server that cuts keeps at least half of its context, so a prompt that fills less than half was not cut. The
probe shows whether the server reads twice the prompt's tokens. The price is a needless abstention in the second half
of a truncating server's context, whose error names `context_tokens`.

## Results

Ollama 0.24.0 ran an untrained model with a byte vocabulary and a context of 12,000 tokens. It reported exactly
12,000 tokens for prompts of 12,100 to 50,000, and no error.

| Narrative, bytes | Reported tokens | Cut | Result |
|---|---|---|---|
| 1,000 and 2,000 | 3,894 and 4,882 | no | accepted |
| 6,000 and 9,000 | 8,886 and 11,902 | no | needless abstention |
| 12,000 and 20,000 | 12,000 | yes | abstention; neither earlier check applies to this count |

A mock that cuts 4% from the start, the middle or the end, or drops half of its context, is detected with and
without usage. No trained model has been asked to repeat the markers.

## What it cannot see

- A prompt below 2,048 tokens causes no probe, so a smaller context has only the check by word count.
- An endpoint that answers the probe with a decision ignores the system message. Only the earlier checks apply to it.
- Behind a load balancer, the probe measures one of the servers.
