# An outage counted as a disagreement

**Found by** an independent model tester of the ledger.

**Symptom.** One approval, one denial, four malformed replies and seven hanging calls gave `split_verdict`, which used up `max_attempts`.

**Cause.** The choice of the abort reason counted the ballots that were missing at the expiry as answers. The naive rule of the property test had the same mistake.

**Fix** (rules version 4). Only answers count, so the reason is `insufficient_votes`. The verifier selects the rule by the record's version.

**Cost.** None.

**Test.** `TestExpiryWithTwoAnswersIsNoDisagreement`, which also verifies the audit bundle under versions 2, 3 and 4.
