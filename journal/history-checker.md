# Checking linearizability on hot histories

## Problem

The benchmark checks reads and submissions with Porcupine, one claim history at a time. With Zipf
keys the hottest history takes more than a tenth of all amendments and reads. Each amendment stays
open for seconds, so hundreds of operations overlap, and Porcupine's search is exponential in the
overlap.

## Options

Times are for a synthetic linearizable history (`generateCounterHistory`), on one core of a busy machine.

| decisions, reads | every operation, one search | witnesses, windows of 4 |
|---|---|---|
| 20, 200 | no verdict in 10 s | 0.4 ms |
| 50, 2,000 | no verdict in 10 s | 1.6 ms |
| 5,000, 200,000 | not attempted | 67 to 80 ms |

1. **Every operation in one search.** The certified sequence numbers already fix the order of the
   writes, which should have made this easy. It does not: the search applies a pending write too
   early, meets a read that contradicts it, and backtracks through every subset of the concurrent
   reads. It fails at sizes that a two-minute run produces.
2. **Sample the reads, or accept a timeout.** Not built. One stale read is the fault that the check
   exists to find, and it is most likely on the hottest history.
3. **Reduce the history without changing the verdict** (chosen). Given the sequence numbers, a
   history is a counter that only grows, and every response confines it to a range. For each
   increment only two reads can constrain its instant: the first to return that includes it and the
   last to start that excludes it. The others are dropped, and the increments are searched four at
   a time. Admission order is a second counter.

## Evidence that the reduction is exact

`TestWindowedSearchAgreesWithTheFullSearch` compares both searches on 5,000 small random histories,
of which more than 1,000 fall on each side. `TestOneStaleReadIsFoundInAHotHistory` hides one stale
read among 200,000.

## Related choices

- Certificates are verified when they arrive and only the decision is kept. Keeping each result
  for a later pass would hold an inclusion proof for every claim and read.
- The checker computes the support threshold by its own formula, so that a wrong threshold in the
  decision rule cannot also lower the expectation.
- The end of the feed is what nodes have announced, which can trail a result that the client holds.
  The final pass therefore polls for up to 30 s before it calls a decision lost.
