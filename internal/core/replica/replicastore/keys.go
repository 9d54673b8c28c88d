package replicastore

// LogKeyPrefixes lists the replica's rows in the block log. The others are in the ledger's store.
const LogKeyPrefixes = string(PrefixBlock) + string(PrefixHeader) + string(KeyRetained) + string(KeyLargestNote) + string(KeySignedCheckpoint)

// The replica's rows. The ledger owns the lower-case prefixes.
const (
	// PrefixArchivedRecord + record index holds a record that a restore has staged. The prefix alone holds the quorum-signed note of the last one.
	PrefixArchivedRecord = 'A'
	// PrefixBlock + epoch + reference holds an encoded block. With 0xff and a number in place of the
	// author and the digest, it holds acknowledgements that certify blocks of that round.
	PrefixBlock = 'B'
	// PrefixEpoch + epoch holds the JSON certificate of the record that began the epoch.
	PrefixEpoch = 'E'
	// PrefixHeader + author holds the header of the author's highest block, or of one shortly before it if
	// that block is stored. It outlives pruning.
	PrefixHeader = 'H'
	// KeyRetainedSnapshots holds, for each retained snapshot, its commit index (8), and the epoch (4) and number (8)
	// of its first round. Without it, a replica that restarts every few snapshots would never prune.
	KeyRetainedSnapshots = 'Q'
	// KeyRetained holds the epoch and round before which all blocks are pruned.
	KeyRetained = 'R'
	// KeySnapshotNote holds the quorum-signed note of the newest certified snapshot.
	KeySnapshotNote = 'S'
	// KeyTransferNote holds the quorum-signed note of the last snapshot for which records were imported.
	KeyTransferNote = 'T'
	// KeyLargestNote holds the quorum-signed note with the largest log that the replica has seen.
	KeyLargestNote = 'N'
	// KeySignedCheckpoint holds the text of the last checkpoint that the replica has signed.
	KeySignedCheckpoint = 'K'
	// KeyLossAcceptance holds the JSON loss acceptance that started the log generation.
	KeyLossAcceptance = 'G'
	// KeyConflict holds the JSON Conflict that has halted the replica in that generation.
	KeyConflict = 'X'
)
