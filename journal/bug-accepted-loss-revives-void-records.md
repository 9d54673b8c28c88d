# An accepted loss can revive records that an earlier one had voided

This bug is open.

**Found by** random operator steps from the runbooks on real processes, with the checks of an independent model tester.

**Symptom.** Generation 4 had kept 59 records. Six losses later, an old backup was restored, and `accept-loss` reported that it kept the first 61. The decision that had been at index 59 since generation 4 was gone. In a reduced case, a voided decision was readable again in its place, also with the previous release.

**Cause.** An acceptance names only its own commit, and replaces the one before it. A backup that ends below the newest accepted commit therefore looks like a prefix of the current log, even if an earlier loss has voided its last records.

**Fix.** None has been tried. Each acceptance would have to carry the size and root of all earlier ones, which changes its signed format. That would only detect the void records: a node cannot take its store back to the last common commit, and a refusal can lose the only copy of the records before it. The runbook now says to compare all certificates after such a restore, and to set such backups aside.

**Test.** `TestAcceptedLossRevivesNoRecordThatAnEarlierOneHasVoided` in `internal/sim/clustersim`, which is expected to fail.
