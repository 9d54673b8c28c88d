# A queued commit kept the cause `abstentions` after a waiver

**Found by** a model, in the first session of the bug round.

**Symptom.** A waiver ended the abstentions of a commit that still needed a person, for its amount or for a contested abort. The queue and the status kept naming the abstainers.

**Cause.** A queued commit got a finalization only for a release, a new dissenter or a new abstainer.

**Fix.** It also gets one when its abstentions no longer hold it.

**Limit.** The cause stays while the commit awaits a missing ballot or an open predecessor. No finalization can say so, and the ballot or the predecessor's release then pays it without a person.

**Test.** `TestWaiverThatReleasesNoCommitEndsTheCauseAbstentions`.
