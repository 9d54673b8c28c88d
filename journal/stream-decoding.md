# Decoding a stream

A reply of 20 KB arrives as about 5,000 events of 300 bytes. Decoding them took about 50 ms, or 12 cores at 250 claims a second. The goal was 6 ms, with every bound on untrusted bytes intact.

`go test ./internal/node/model -run '^$' -bench DecodeStream`, on one core of a shared machine, in three alternating runs:

| Version | OpenAI's format | A running usage in each event |
|---|---|---|
| Rules version 4 | 48, 53, 58 ms; 296,000 allocations | 42, 67, 67 ms |
| `jsonbound` reuses its unmarshalers | 24, 33, 40 ms; 105,000 | 27, 36, 40 ms |
| Also templates | 3.1, 3.2, 4.2 ms; 3,400 | 27, 33, 35 ms |

The first guess was that building the unmarshalers for each event was the whole cost. It was about two fifths.

Consecutive events differ only in their text, and at OpenAI in a string of padding. The reader therefore keeps the last decoded event as a template. If the next one has the same bytes around
valid strings, it has the same structure, and only its text is read. Any other event goes through the bounded decoder. `TestTemplatesAgreeWithTheDecoder` compares both paths
on random events, including invalid escapes and injected members. A hand-written parser for chunks was not tried, because it would repeat the decoder's checks.

A server that changes a number in every event misses the goal. The benchmark reads from memory, so it omits TLS and the system call for each event that arrives alone.
Streams stay off by default.

## One decoder for both kinds of response

A whole response is now decoded as a stream of one chunk. The text keeps its escapes until the end, which removes the handling of split surrogate pairs, and a template
locates its strings by their single occurrence instead of by offsets from the decoder. The three files have 424 lines instead of 563.
A chunk with two choices is now an error even if both have the index 0. On 150,000 generated responses, that was the only difference from the earlier decoder in a vote, its text or a retry.

| Version, one run each beside the earlier one | Whole reply of 20 KB | OpenAI's stream | A running usage |
|---|---|---|---|
| Earlier | 0.09 to 0.11 ms | 3.9 to 4.2 ms | 43 to 53 ms |
| Paths of `tidwall/gjson` instead of structs | 0.48 ms | 6.4 ms | 52 ms |
| Structs, kept | 0.10 ms | 2.7 ms | 41 ms |

`gjson` saved about 50 more lines, but it scans the reply again for each path.
