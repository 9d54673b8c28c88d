# The kept side of a fork executed, and owed, the claims of the discarded side

An independent model tester of the operator's tools followed the runbook's repair of a fork. The kept side had 13 records
instead of 3, and owed 10 of the 12 discarded claims: a third log that neither side had certified.

## Cause

A node that sees a longer checkpoint cannot tell a fork from a lag until its log has that size. It fetched blocks meanwhile.
A block names its parents by author, so the other side's later rounds attached to its own.

## Fix

A history report now has the size and root of the sender's log, and names the peers whose logs are prefixes of it. A starting
node takes acknowledgements and certificates only from a peer whose log is a prefix of its own, or that confirms the reverse.
A running node that lacks a checkpoint treats starting peers alike. A node that its holders refute halts, and says so.

A consistency proof would also bind a lying peer, but costs a request to each peer at every start. A fork already needs an
undetected loss of more than f disks.

## What remains

A node that had executed no record of its own side can still follow the other one, and so can a node that a faulty peer
confirms. Two nodes that both kept running are not compared. The runbook therefore also says to use the copies from before the sides met.

`TestFalseConfirmationAddsNoRecordsToTheShorterSideOfAFork` shows the faulty peer (KB3), as an expected failure: the kept side grows from 2 to 16 records. A consistency proof
does not close it. One against the peer's own root can be made up, and one against a certified checkpoint is never due if the peer hides that checkpoint and claims uncertified records,
which a halted node must fetch. Requiring f+1 confirmations would break the restore from one surviving disk. The fix is for a block to name its parents by digest, which changes the block format and its size, and was not tried.
If the cluster has an archive, `accept-loss` now refuses a log that contradicts a bucket, so a mixed log cannot void archived payments without `--discard-archived-records`.

## Cost and test

A starting node catches up from a peer only after one exchange of reports. `TestShorterSideOfAForkGainsNoRecords` covers it.

`TestForkHaltsBothSidesWithEvidence` failed in 2 of about 60 runs on busy cores, because it assumed that three particular nodes
held a record that any three had signed. It now stops the fourth node first.

The remaining cases need a fork, and so more than f undetected restores. The guarantees list them.
