# `verify` missed a fork if one side was a page of an export

**Found by** a lead of the independent model testers, which a developer model reproduced.

**Symptom.** Two responses of `/v1/export`, from before and after an accepted loss, had different decisions on 140 claims. `quorate verify` accepted a file with both. An export could also hold an audit bundle that was certified in another log.

**Cause.** A page was checked only by itself, unlike every other kind of document. A bundle was compared only with the bytes of its record.

**Fix.** Once a page is proven, its records, prefix roots and certificates go to the fork detector. The proof of each bundle must yield the root of the export at its index.

**Cost.** A page is decoded twice. An export in JSON Lines is still checked in constant space.

**Test.** `TestExportPageIsComparedWithTheOtherDocuments` and `TestExportHoldsNoAuditOfAnotherLog` in `verify`.
