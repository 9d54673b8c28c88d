# The shorter side of a fork executes the other side's later rounds

An independent model tester saw the kept side of a fork with 13 records instead of 6.
`TestShorterSideOfAForkKeepsItsCertifiedRecords` reproduces it: a side with 2 certified records halted with 16.

A node that sees a longer checkpoint cannot tell a fork from a lag until its log has that size. It fetches blocks meanwhile,
and a block names its parents by author, so the other side's rounds attach to its own.

No promise breaks, and the code is unchanged. The node signs nothing until the admin accepts the loss. Its certified records
stay a prefix. The further records follow from signed claims and ballots by the usual rules, and are among the claim IDs that an
accepted loss lets the cluster decide again. The runbook now says that the kept log can hold them.

Checking a consistency proof before any fetch would prevent it. Every start would then depend on a peer that has the
longer log's tree, and not only its blocks.
