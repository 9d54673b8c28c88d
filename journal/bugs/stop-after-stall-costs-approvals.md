# A stop after a stall sends undisputed claims to a person

**Found by** a model tester of the last fixes. It is a regression of `5cec54f9`, and pays nothing wrongly.

**Symptom.** Honest amounts vary by 0.5%. Ordering stalls, the surviving nodes get SIGTERM, and all start again. In two runs 56 and 57 of 150 claims stayed unpaid, nearly all that were in flight, and `retry` skipped them as abstained.
`61b2c117` left none unpaid, and so did equal amounts. Stops of all nodes without a stall left 1 of 150, and 3 of 1,025 over eight stops.

**Cause.** A drain saves only the payout of an unordered approval. `repeatsFirstPayout` requires the same cents of the second sample, so any other amount becomes an abstention.

**Fix.** The node [saves the answer itself](crash-redraws-lower-amount.md). The tester's case then left 0 of 150 unpaid.

**Test.** `TestDrainKeepsAnUnorderedApprovalWhoseSecondSampleDiffersSlightly`.
