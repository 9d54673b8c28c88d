# A new disk omitted claims that its peers retained

An independent model tester saw it once on real processes, before the release of rules version 4. A model developer reproduced it in a test of the ledger.

- **Symptom:** With a horizon 14 s after the activation, a new disk dropped 211 more archive entries than its peers. They held claims that were open at the horizon, which replacing every disk would have lost.
- **Cause:** The back-fill let every imported entry from before the horizon raise the first retained index. An entry of rules version 3 names no open claims, so the back-fill ended at the first one.
- **Fix:** The back-fill drops nothing above the index that pruning computes, with the same function.
- **Cost:** One search of the archive for each response that reaches the horizon.
- **Test:** `TestJoinedNodeKeepsAClaimThatWasOpenAcrossTheActivation`.
