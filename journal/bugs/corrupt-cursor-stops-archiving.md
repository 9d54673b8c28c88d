# A corrupt cursor stopped the archiving of claims, and `archive verify` passed

**Found by** a lead of an earlier tester.

**Symptom.** With a truncated `evidence-recent.json`, a real archiver stored no further claim, and `archive verify` exited with 0.

**Cause.** Each task failed on its cursor, and `verify` read only the complete one.

**Fix.** The archiver deletes a corrupt cursor and starts as without it, and the scrubs overwrite theirs. `verify` reads the three cursors that stop evidence.

**Test.** `TestCorruptCursorFailsTheVerificationAndIsRepaired` in `internal/archive/archiver`.
