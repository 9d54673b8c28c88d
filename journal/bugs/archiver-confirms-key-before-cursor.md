# An archiver ends a cold start before the payer's cursor arrives

**Found by** a model tester of [the third fix of a missed move](dropped-bucket-misses-the-move.md).

**Symptom.** The archive moves away from an unreachable bucket, and every directory, with the nodes' data, is restored from an earlier backup. The gateway and the archiver run and the payer polls before the nodes start.
In 5 of 20 starts every `/readyz` answered 200 and 100 paid claims were void. With the gateway paused for 3 s it was 3 of 3, and 0 of 3 with that pause and no archiver.

**Cause.** The archiver shares the gateway's client key and has no cursor. Its report calls `ConfirmClient`, so the cold start can complete before the gateway reconnects, whose backoff is up to 500 ms.

**Fix.** The archiver, `take-over` and the `token` commands set `client.Options.IsAuxiliary`, and such a report confirms no key. That also covers an archiver on another machine, whose copy of the directory has an older checkpoint.

**Cost.** A key that only an archiver uses is never confirmed, so a restore of most nodes from backups then needs `accept-loss`. Two gateways with one key still confirm it for each other, as the guarantees say.

**Test.** `TestArchiverDoesNotEndAColdStartBeforeTheGatewayReports`.
