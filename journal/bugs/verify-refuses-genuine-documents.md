# `verify` refused three genuine documents

**Found by** an independent model tester of the commands.

**Symptom.** A `409` with `standing`, a page of `/v1/export`, and for `--extends` an export with an integer fact named `checkpoint`.

**Cause.** The first two were unknown kinds, and every member named `checkpoint` had to be a string.

**Fix.** The `standing` and a page that holds a whole export are verified, any other page gets an error that says what to do, and other values named
`checkpoint` are skipped.

**Cost.** None is known.

**Test.** `TestConflictResponseAndExportPageVerify` and `TestFactNamedCheckpointIsNoCheckpoint` in `verify`.
