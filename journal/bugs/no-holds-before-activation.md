# A cluster under rules version 2 let a retry undo a denial

**Found by** a model's review of rules version 3, which left it as a caveat of the upgrade.

**Symptom.** Until `activate-rules`, a `submit` token could lower a total by an amendment, or have a disputed claim paid by a retry.

**Cause.** Version 2 has no holds, and a released version cannot change.

**Fix.** The client signs a new retry or amendment with an empty authority, which version 2 refuses and later versions ignore. The caller gets `409 rules_inactive`. The ledger decides, so no read of the active version can be stale.

**Cost.** Under version 2, amendments and retries wait for the activation. Gateways of earlier releases still pass them on, and revocations stay local to a gateway until then.

**Test.** `TestUpgradeAndActivationKeepWhatEachHistoryIsOwed`.
