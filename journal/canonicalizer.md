# Canonicalizer and simulated rationales

**Problem.** Every node canonicalizes one 20 KB reply per claim, and in a benchmark also generates it.
Both come out of about 500 µs per claim and node.

**Canonicalizer.** It reads tokens and validates the rationale without copying it: 19 to 22 µs on text
with escapes and non-ASCII characters, and 14 µs on plain ASCII. Decoding into a struct was not built: it
would copy the rationale, and the amount must stay a literal.

Unknown keys abstain. Ignoring them would tolerate `confidence`, but also `currency` and `final_verdict`,
and the response schema already forbids them. `"1,234"` is accepted because it is valid in the dollar
notation that the prompt asks for; `1.230` is not, although it has an exact value in cents.

**Rationales.** They must compress no better than 3.2:1, or the disk and network figures are too good.
Sentences are patterns of word classes; one random byte selects a word, and one 16-byte move copies it.

| vocabulary | `zstd -3` on 200 rationales |
|---|---|
| about 400 words; 256 each of amounts, dates and identifiers | 3.28 |
| more identifiers and amounts per sentence | 3.25 |
| identifiers in two independent parts (chosen) | 3.08 |

More tokens from the same tables gained almost nothing, because each still costs one match. Tokens that
rarely repeat did. A whole reply takes 23 to 26 µs against a goal of 20, or 1.8 µs with a 200-byte
rationale. Times are from three runs on a loaded 32-core EPYC; the ASCII figure is from one.
