# A low estimate of the context turned a denial into an abstention (now a documented limit)

**Found by** a model, as an unconfirmed lead. The developer reproduced it on 13 real nodes.

**Symptom.** Four denying models were behind a counting proxy, on servers that cut the middle of a prompt above 4,096 tokens. They abstained on a prompt that fitted, and the claim was paid.

**Cause.** The node accepted [three quarters](truncation-between-markers.md) of the longest filler without a lost marker, and the lengths are 19% apart. That is as little as 63% of the context.

**Fix.** The words outside the two markers that enclose a loss were read, so they are a lower bound on the context. Two more fillers of the same length each narrow both boundaries eightfold.
The node takes the higher of this bound and the earlier one. Both assume that the server cuts one contiguous range.

**Cost.** Two fillers with up to 21 markers in each search.

**Still open.** The bound omits the markers' own tokens and the last interval, which are under 6% of the context in the test. The proxy's count of a prompt is not the server's either, so no estimate can be exact, and a higher one lets truncated prompts vote.
A server that drops more than the overflow keeps less than its context, so only the earlier bound applies to it. Bisecting the length would add sequential rounds, which [made answers late](hung-filler-probe-drops-dissent.md), and was not tried.

**Test.** `TestPromptNearTheContextVotesBehindACountingProxy`. Expected to fail: `TestPromptThatFillsTheContextVotesBehindACountingProxy`.

## Version 5

The [context is measured once](../context-measured-once.md), and the probes and their tests are gone. The measurement is still a lower bound, and a prompt in the upper half of the context still abstains unless its bytes fit. That is now the documented rule, and `context_tokens` replaces the measurement.
