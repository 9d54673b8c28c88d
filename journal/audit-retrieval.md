# Slow audits beside a withholding replica

## Problem

With one `withhold` replica and two excluded ones, in 3 sites, 8 readers did not finish 400 audits in 90 s.

## Causes

1. A rationale counts as missing once 9 nodes say so, and the client asked them one after another. Each node in turn asked 5 holders
   and then 4 more. Every audit has a vote of the withholder, so every audit took up to 27 round trips.
2. A node downloaded the author's vocabulary for every reply, and it is about 15 times as large as the compressed reply.
3. An excluded node's peers refuse it, and it retried for 3 s instead of failing.

## Choice

After the first "missing" answer the client asks the other 8 nodes at once, and it spreads its requests over the best 5. A node asks 9
holders at once, which settles either code in one round trip. It caches 4 vocabularies for each author, and fails at once if it is excluded.
A cache of missing segments was not built, because it would give a wrong answer for a segment that arrives late.

The changes were measured together: 120 audits by 8 readers, with the 13 real nodes on virtual time and sites 80 ms apart.

| | Total | p50 of one audit | Bytes sent for each audit, background included |
|---|---|---|---|
| Before | 25.3 s | 1.59 s | 1,459 KB |
| After | 9.1 s | 0.57 s | 691 KB |
