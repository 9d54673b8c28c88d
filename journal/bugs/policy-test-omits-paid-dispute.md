# `policy test` missed a dispute that a shorter window would pay

**Found by** an independent model tester of the clients.

**Symptom.** A candidate shortened the answer window and the release timeout to 2 s. It would pay a claim that two families had denied after 7.5 s, and the report had no change.

**Cause.** The replay took each vote as timely or late as recorded.

**Fix.** For a shorter window it also replays the ballots by their certified times, and reports a commit that the timeout releases before the last of them.

**Test.** `TestReplayPolicyListsADisputeThatAShorterWindowWouldPay`.
