# A crash replaces a finished lower amount

**Found by** a model tester of the last fixes.

**Symptom.** Three of seven nodes crash, so ordering stalls. Two families answer $1,000, and their nodes are killed 10 s after those replies. After the restart their second samples give $4,325, which is paid.
That happened in 2 of 2 runs, and with `61b2c117` too. With denials, with SIGTERM or without the kill, the claim was not paid.

**Cause.** `listLostSamples` saves an unordered denial once it is `maxUnsavedDenialAge` old, but an unordered first approval only during a drain.

**Fix.** The node saves the answer itself, with its rationale, once its vote is a second old or the node drains. The next process votes on it without a model call.
That replaces the saved payout. The answer is in the data directory, because a stall can leave over 100 MB of them and the key volume may be small.
If that directory is lost, `lost-samples.log` still names the ballot, which then cannot approve.

The files would be one more place that an erasure must find, also while the node is down. Each answer is therefore encrypted with a key that is a hash of its claim's text, and that no node stores.

On real processes the tester's case now calls the model once, and does not pay.

**Cost.** A node whose votes take over a second writes each such reply once more, with up to four files a second.

**What remains** is [an open call, or a reply of the last second](repeated-call-replaces-denial.md).

**Tests.** `TestRestartReplacesNoUnorderedApprovalWithAHigherAmount`, `TestSavedAnswerOpensOnlyWithTheTextOfItsClaim`, `TestLateBallotUsesTheSavedAnswer` and those of `internal/node/answerstore`.
The two earlier tests of a restart now require the first vote itself, and their former abstention if the data directory is lost.
