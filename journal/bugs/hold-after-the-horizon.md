# A legal hold succeeded on a claim that retention then deleted

**Found by** a model tester of the archive.

**Symptom.** `add-legal-hold` after `set-retention` exited with 0 and no warning. The archiver then deleted the text.

**Cause.** Nothing compared the history with the current horizon.

**Fix.** The command refuses if all decisions and resolutions of the history precede the horizon, because the hold would only stop retention. Otherwise it adds the hold, which protects the rest, and names the claims that it cannot save.

**Test.** `TestLegalHoldRefusesOrWarnsBeforeTheHorizon`.
