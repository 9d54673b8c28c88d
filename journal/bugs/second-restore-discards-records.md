# A second restore from the same backups advised discarding the only copy of the log

An independent model tester of the operator's tools found two ways in which the runbook voided a whole log.
Both begin with a restore, an accepted loss, and a later restore from the same backups.

## The nodes passed the accepted commit

The restored nodes executed a few empty commits before a gateway showed them the acceptance. Every node then said
"move this node's data directory away", and so did the runbook. Afterwards `accept-loss` kept 0 records.

The advice assumed that the other nodes serve the new generation. Every message that advises moving data away now
does so only "if the other nodes are ready", and otherwise says to keep it. `accept-loss` then keeps the records.
The runbook's remedy for nodes at different commits names the node with the most records, and no longer "one node".

## Empty nodes refused the backup's snapshot

With one backup and otherwise empty disks, the empty nodes stayed at 0 records. The gateway's acceptance made every
checkpoint of generation 0 invalid, including that of the only snapshot, and the earlier blocks were pruned.

A node now keeps and offers the certificate of a snapshot that is not beyond the accepted commit. A peer takes it
only while a quorum is starting: in a running committee a Byzantine peer could otherwise offer a snapshot from the
discarded side of a fork. The certificate never counts as one of the current generation.

Another model tester found the same refusal with a snapshot of a running node's volume, taken soon after `accept-loss`.
The certificate of the generation's first snapshot was not yet on disk. The earlier one now serves in its place, which
`TestBackupSoonAfterAnAcceptedLossRestoresEmptyDisks` shows.

The runbook also said that one backup is enough for the records. A certificate needs 9 of 13 signers, so any one
disk can lack it, and the runbook now says so.

## Cost and tests

The fixes cost nothing. `TestBackupsThatPassTheAcceptedCommitKeepTheirRecords` and
`TestBackupOfAnEarlierGenerationRestoresEmptyDisks` fail without them.
