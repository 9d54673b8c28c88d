# `verify --complete` accepted a later `since`, and an emptied export

**Found by** an independent model tester of the commands.

**Symptom.** It certified 4 records for a period that had 1, and exited with 0 after all records and certificates were removed.

**Cause.** Record times were not compared with `since`, and an export without a certificate passed as that of an empty log.

**Fix.** Both fail. Plain `verify` still accepts the export of an empty log, and says that this is not certified.

**Cost.** `--complete` and `--extends` fail while a committee has no record at all.

**Test.** `TestExportHoldsNoRecordBeforeItsPeriodAndProvesItsEnd` in `verify`.
