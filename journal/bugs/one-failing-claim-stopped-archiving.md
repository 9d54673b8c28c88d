# One claim whose fetch failed stopped the archiving of later ones

**Found by** the core and clients testers, with a claim of dense facts whose reply every client refused.

**Symptom.** 350 of 602 claims stayed unarchived while payments went on, and no message named the claim.

**Cause.** One record failed its batch, the batch its pack, and the pack the step of the recent cursor.

**Fix.** A refused batch is read one record at a time, and an unusable reply counts only against its record. An edit stores the other slots and names the claim.
The recent cursor passes such a record, and any pack after three failed steps. The complete cursor waits for it, and meanwhile the scrub completes the later records.

**Cost.** A failure that is not specific to a record, such as a timeout, delays later claims by three steps.

**Test.** `TestARecordWithoutAUsableReplyFailsNoOtherOfItsBatch` in `client`, `TestOneFailingRecordDelaysNoOther` in `internal/archive/archiver`.
