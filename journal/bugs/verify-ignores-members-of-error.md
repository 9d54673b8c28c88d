# `verify` ignored an edited decision beside a `standing`

**Found by** an independent model tester of the fixes to the commands.

**Symptom.** A forged result verified once `status` and a genuine `standing` were added.

**Cause.** The new support for error responses ignored their other members.

**Fix.** Only the members of an error are allowed.

**Cost.** None is known.

**Test.** `TestConflictResponseAndExportPageVerify` in `verify`.
