# One amendment cost its client key all turns in the waiting line

A model developer found it from a tester's lead, in a test of the ledger. It was not shown on real processes.

- **Symptom:** A key amended a claim that waited at the end of another key's burst. None of its claims was admitted in turn until that burst had passed.
- **Cause:** A key lost its turn if its oldest claim was not the first of its history.
- **Fix:** Under rules version 4, the turn admits the first claim of that history.
- **Cost:** That claim overtakes other histories of its own key.
- **Test:** `TestAmendmentOfAnotherKeysWaitingClaimKeepsTheTurnsOfItsKey`.
