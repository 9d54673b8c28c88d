# Cache warming in the ledger

## Problem

`warmTallies` loads the tallies of the next 32 votes before it executes them. It depends on the field order
of a vote, so it should stay only if it gains 5% by itself. On separate machines the ledger's single thread
limits the capacity.

## Measurement

`BenchmarkExecute` with 64,000 claims, with and without the call, alternately, five times each. The machine
was heavily loaded, so the figure is the CPU time of the executing thread, in microseconds per claim.

| open tallies | with | without | gain of the medians |
|---|---|---|---|
| 4,000 | 103, 104, 110, 113, 101 | 105, 117, 129, 111, 111 | 6% |
| 32,000 | 113, 117, 123, 126, 113 | 134, 142, 139, 137, 138 | 18% |

## Choice

At first it stayed. A committee at capacity has tens of thousands of open tallies, and there every run with it beat
every run without it. Other processes competed for the caches, which may overstate the gain on an idle machine.

It was later deleted, because the capacity of a whole cluster on one machine showed no gain
(`deleted-optimizations.md`). The capacity on separate machines was not compared.
A second attempt, after votes were checked concurrently, gained nothing (`concurrent-execution.md`).
