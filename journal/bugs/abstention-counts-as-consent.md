# An abstention let a disputed claim be paid

**Found by** independent testers of the model endpoints.

**Symptom.** When one family's gateway returned error text, its denials became abstentions, and 60 of 60 disputed claims were paid.

**Cause.** The test for a conclusive tally allowed for missing ballots, and took an abstention for a replica without an objection.

**Fix** (rules version 6). An abstention counts like a missing ballot that never arrives. The hold is `abstentions`, and only a waiver or a person ends it.

**Cost.** [The design](../first-answers.md) has the settled shares.

**Test.** `TestLateBallotsEndAWait`, `TestReleaseTimeoutReplacesNoAnswer` and `TestWaiverReleasesTheCommitsThatAbstentionsHold`.
