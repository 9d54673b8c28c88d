# Denials were lost after a network outage of their site

**Found by** an independent model tester who checked a record of clients' requests.

**Symptom.** Five nodes lost their links to the other nodes and to their models for 18 s. Four of them would have denied the claim in flight. They abstained with
`model_unavailable`, and it was paid with 15 s of its expiry left.

**Cause.** A stall of ordering stopped the expiry, but not the time for which ballots await an endpoint. A partition that drops packets also used up the backup calls.

**Fix.** That time stops in a stall too, and the last backup call waits for the end of the stall.

**Cost.** If the endpoint stays down after the partition, the claims in flight wait for their expiry.

**Test.** `TestBallotOfASlowModelIsAnsweredAfterAPartition`.
