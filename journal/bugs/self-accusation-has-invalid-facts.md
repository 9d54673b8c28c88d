# A replica could put invalid facts into its own exclusion

**Found by** a lead of an earlier tester.

**Cause.** It can sign a vote on any facts and accuse itself. The ledger ran the policy's rules on them, whose cost bounds assume valid ones, and certified an ID of 20 KB.

**Fix.** Under rules version 6 the ledger ignores an accusation whose facts exceed the limits of a submission.

**Test.** `TestSelfAccusationWithInvalidFactsLeavesNoRecord` in `internal/core/ledger`.
