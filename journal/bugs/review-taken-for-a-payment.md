# The JavaScript example took a blind review for a payment

**Found by** an independent model tester of the gateway (case api-2).

**Symptom.** After a review by a token with only the scope `review`, `getOwedCents` returned $900,000 for a denied claim.

**Cause.** It looked at the members of a record and not at its kind, and rules version 5 added a kind with the same members.

**Fix.** Only the three kinds that can set a total do, so a later kind cannot either. The Python payer and package `record` already worked that way.

**Tests.** `TestExampleTakesNoOtherKindForAPayment`. The inputs of `TestExampleComputesWhatARecordOwes` now have the kinds that real records have; its expected values are unchanged.
