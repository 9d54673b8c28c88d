# An open blind review kept an erased narrative

**Found by** a model developer, while fixing [the same fault of the claim page](console-misleading-figures.md).

**Symptom.** The page of a blind review showed the narrative and its form after the history was erased, until the reviewer left it.

**Cause.** The page polled nothing. A reviewer's token may not read a history's progress, and each read of the claim downloads an audit and adds a line to the access log.

**Fix.** `GET /v1/claims/{id}/blind?erasure_only=true` answers `410` after an erasure, and otherwise `204`. The page polls it, and replaces the claim by the refusal.

**Cost.** One quorum read every 2 s for each visible page. A gateway of version 5 refuses the parameter, and the page then says that it may be out of date.

**Tests.** `TestOpenBlindReviewFollowsAnErasureInBrowser`.
