# False holds add up the delays of single model outages

**Found by** an independent model tester with faulty replicas. **Open.** It is a regression of [the rule that five holders stop all timers](bug-restart-resets-timers.md).

**Symptom.** Four liars withheld their ballots and always said that they held them. The honest models were down one at a time, for 5 s each.
In the tester's two runs, 94 and 93 of 160 claims took over 30 s, and up to 39.1 s. Without the false holds, the longest took 25.9 s. No outcome was wrong.

**Cause.** The liars and any one honest holder are five, so a claim is delayed by the sum of the honest holds instead of the longest one.

**Attempts,** all on paper.

- Stopping the timers only while the ledger shows no quorum of models would pass the tester's case, but liars can also report an unavailable model.
- Undoing the rule restores a worse bug: a disputed claim is paid if one of five holders restarts or pauses, without any liar.
- A budget of held time for each attempt would bound the delay. It is a new mechanism, and was not built.

**Test.** `TestFalseHoldPostponesAnExpiryOnlyByTheLongestHonestHold` is expected to fail.
