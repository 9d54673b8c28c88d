# A rehearsal's bucket halted the original, and a restore then voided paid claims

**Found by** a model tester of the operator's tools (operator-1, operator-2).

**Symptom.** The original added that bucket, or a node's backup named it. One restart then halted every node, and the runbook restored the rehearsal's log.

**Cause.** A rehearsal signs a loss acceptance with the original's keys. A node adopted the acceptance of any listed bucket and broadcast it, and `restore` preferred the highest generation.

**Fix.** There are two layers, because earlier rehearsals have left buckets, and an operator can forget a setting.

- `"rehearsal": true` in the copy's `cluster.json` enters the signed text of its acceptance, and its manifests. The original rejects both, by whatever path they arrive. The copy can neither write nor take over a bucket of the original.
- No node learns a generation from a bucket. One of an unknown generation counts as unread, which matters only if more than f disks are restored. `set-archive` refuses to add it.
  `restore` refuses if one bucket's log does not extend another's, and also opens the buckets that the log had at an accepted loss which the node does not know.

Binding an acceptance to its endorsers' store IDs was rejected, because a real second loss replaces those too. A mark in the genesis digest was rejected, because a node stops when most peers show another digest.

**Cost.** If every machine is rolled back without a trace to the very end of an archived generation, the bucket's later generation no longer halts the nodes. They release no payment, and any client of the later generation halts them.

**An unmarked rehearsal** is still a fork with valid signatures. If `restore` reads only its bucket, and the original's are unreadable or have no later record, the node takes its log, and halts its peers with it.
The nodes then ignored what the gateways had shown, because the rehearsal's acceptance had voided it. They now report that as a contradiction until a gateway has shown a payment of the new generation, and `accept-loss` refuses.
A second loss just after a deliberate `--discard-archived-records` needs that flag again. With gateway directories from before the rehearsal, only [a payer's cursor](dropped-bucket-misses-the-move.md) beyond the rehearsal's log is left.
`TestGatewayRevealsARestoreFromTheBucketOfAnUnmarkedRehearsal` covers it.

**Tests.** `TestOriginalRejectsTheAcceptanceAndTheBucketOfAMarkedRehearsal` and `TestUnmarkedRehearsalInADroppedBucketHaltsAndVoidsNothing`.
`TestRestoreComparesTheSignedRecordsOfAStoreWithoutASnapshot` covers a lead of that tester: `restore` compared only a store's last snapshot, and so overwrote later records.
