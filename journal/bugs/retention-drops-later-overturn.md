# Retention dropped the claim of an overturn that was sent after the horizon

A model developer found it while fixing [the same fault for claims](retention-horizon-within-a-stall.md).

- **Symptom:** An overturn that was sent within 4 s after the horizon lost its narrative.
- **Cause:** Retention used the time of its record, which [can lag by up to 4 s](record-dated-before-request.md). An overturn has no tally whose later close would keep it.
- **Fix:** Under rules version 4, an overturn is open until the certified time has advanced by that bound. The archive then repeats its entry, which retains it as a closed tally does. The entry node and the ledger share the constant.
- **Cost:** A second small archive entry for each overturn. One from up to 4 s before the horizon stays, with the entries after it, until a later horizon.
- **Limit:** The entry node enforces the bound, so a faulty one can exceed it.
- **Test:** `TestRetentionKeepsAnOverturnThatWasSentAfterTheHorizon`.
