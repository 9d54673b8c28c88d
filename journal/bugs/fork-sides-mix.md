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

## A faulty peer

A peer that falsely confirmed every log still made the kept side grow: from 23 to 61 records on four real processes, of which the other side had 60. A consistency proof does not close that. One against the peer's own root
can be made up, and one against a certified checkpoint is never due if the peer hides that checkpoint. Requiring f+1 confirmations would break the restore from one surviving disk.

A block now states a 16-byte digest of its parents in the previous round, and **a replica accepts at most f blocks of a round that state other parents than it has.** No round of the other side then gets a quorum. The same run keeps 23 records.

| Option | Verdict |
|---|---|
| Parents by digest in the header | A new block format, which no node of `61b2c117` verifies. |
| Refuse every block with a wrong digest | A replica that does not know a digest would accept a liar's block and name it, and the others could then never accept its own. |
| Halt at f+1 wrong digests | A replay after a restart would halt before its own commits. |
| **A field of the report that ends each block, and at most f wrong ones** | Chosen. Without a fork every block is accepted, so it needs no activation, and earlier releases skip the field. |

Under rules version 6 a snapshot has the digests of its last round, so a node that has only the snapshot is protected too.
The check takes 0.6 µs a block and allocates nothing (`BenchmarkParentsDigestCheck`), and a block grows by 19 bytes. A rolling upgrade from `61b2c117` under load passed.

## What remains

Blocks of `61b2c117` state no digest. Up to f blocks of the other side can fill empty slots in the kept side's last rounds, and a node without any block of its own side follows the other.
The runbook therefore still says to use the copies from before the sides met. If the cluster has an archive, `accept-loss` refuses a log that contradicts a bucket.

## Cost and test

A starting node catches up from a peer only after one exchange of reports. `TestShorterSideOfAForkGainsNoRecords` covers it.
`TestFalseConfirmationAddsNoRecordsToTheShorterSideOfAFork` and `TestRoundsOfAnotherSideOfAForkAreNotCommitted` cover the faulty peer.

`TestForkHaltsBothSidesWithEvidence` failed in 2 of about 60 runs on busy cores, because it assumed that three particular nodes
held a record that any three had signed. It now stops the fourth node first.

The remaining cases need a fork, and so more than f undetected restores. The guarantees list them.
