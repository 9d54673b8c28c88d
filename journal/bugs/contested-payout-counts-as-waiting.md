# A contested payout still counted as waiting

**Found by** an independent tester of payments (payments-8).

**Symptom.** After late dissent held $20,000, an amendment's models saw it as owed, and a resolution was refused for exceeding a payout limit.

**Cause.** The history's waiting payout was a maximum that fell only when nothing waited.

**Fix** (rules version 6). It is the first key of an ordered range of the commits that still wait. While a commit of version 5 is among them, the old maximum remains.

**Cost.** One more row for each waiting commit.

**Test.** `TestWaitingPayoutIsTheHighestThatStillWaits`.
