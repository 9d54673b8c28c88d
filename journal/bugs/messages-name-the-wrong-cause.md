# Two messages named the wrong cause

**Found by** an independent model tester who followed the guides.

- `verify --complete` said that retention had dropped erased claims, and that this was not certified. It now matches absent claims to the export's certified erasures, for up to 262,144 histories at a time.
- After a waiver, `quorate queue` said that equal amounts which missed a tier did not agree. A finalization does not record which applies, so the message now covers both.

**Tests.** `TestExportProvesItsPeriodBeforeAndAfterRetention` and `TestQueueClaimsNoDisagreementAfterAFinalization`.
