# A restarted node of a small committee stopped catching up

**Found by** an independent model tester of the ledger.

**Symptom.** One of four nodes fetched a third of the rounds that it had missed, and no more. With another node down, nothing was decided.

**Cause.** A peer charged 8 KiB for each of about 64 rounds that the requester already held, and stopped as soon as the budget was empty.
The requester asked again after 10 ms, so each refill went to those rounds.

**Fix.** A request that finds any budget is served up to 2 MiB, and leaves a debt. The average rate is unchanged.

**Cost.** A peer's burst is 18 MiB instead of 16.

**Test.** `TestAnyRemainingBudgetServesNewRounds` in `internal/core/replica/blocksync`.
