# The repair of a fork ignored the discarded side's `witness.json`

**Found by** an independent model tester of the restore fixes.

**Symptom.** The discarded side had changed the admin keys. After the repair the nodes became ready without `accept-loss`. A client key that this side had revoked worked again, and a later restart of one node halted the cluster as forked.

**Cause.** The repair removes the epochs that verify the file's checkpoint. The node ignored it, so the old generation continued. A repeated key change later made it verifiable again.

**Fix.** An unverified checkpoint of the file counts as an absent party in the cold start, until the epochs verify it or a loss is accepted. The acceptance then repeats the revocations and replaces the file.

A second model tester showed that the halt remained if at most f nodes were discarded, because the others then complete the cold start without an acceptance. A ready node now logs and replaces a saved checkpoint that is larger than its log: it would not be ready if its epochs verified that checkpoint.

The first tester also found that the repair looped if the discarded side had accepted a loss, because that acceptance in `witness.json` holds its epochs. The runbook now moves the file away in that case, and has the operator repeat the revocations.

**Cost.** After more than f restored disks, a lost `epochs-N.jsonl` that no peer can replace needs `accept-loss`. A node that misses the repair needs its file moved away, as the runbook says.

**Tests.** `TestOnlyAReadyNodeReplacesALargerTrustedCheckpoint` in `internal/node`, and `TestUnprovenTrustedCheckpointHaltsRestoredNodes` in `internal/cli/admin`.
