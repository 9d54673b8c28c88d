# The waiting total counted an amendment on top of its original

**Found by** an independent tester of the console (console-2).

**Symptom.** With $3,600 waiting, the status, the console and `add-waiver` showed $16,100.

**Cause.** The sum added each commit's payout, which is the new total of its history.

**Fix** (rules version 6). Each commit counts by what it adds to the total that was owed or waiting before it. Commits of version 5 count as before, because nodes of both releases must report the same sum.

**Cost.** None.

**Test.** `TestWaitingTotalCountsWhatEachCommitAdds`.
