package replica

// logKeyPrefixes lists the replica's rows in the block log. The others are in the ledger's store.
const logKeyPrefixes = string(prefixBlock) + string(prefixHeader) + string(keyRetained) + string(keyLargestNote) + string(keySignedCheckpoint)

// The replica's rows. The ledger owns the lower-case prefixes.
const (
	// prefixArchivedRecord + record index holds a record that a restore has staged. The prefix alone holds the quorum-signed note of the last one.
	prefixArchivedRecord = 'A'
	// prefixBlock + epoch + reference holds an encoded block. With 0xff and a number in place of the
	// author and the digest, it holds acknowledgements that certify blocks of that round.
	prefixBlock = 'B'
	// prefixEpoch + epoch holds the JSON certificate of the record that began the epoch.
	prefixEpoch = 'E'
	// prefixHeader + author holds the header of the author's highest block, or of one shortly before it if
	// that block is stored. It outlives pruning.
	prefixHeader = 'H'
	// keyRetained holds the epoch and round before which all blocks are pruned.
	keyRetained = 'R'
	// keySnapshotNote holds the quorum-signed note of the newest certified snapshot.
	keySnapshotNote = 'S'
	// keyTransferNote holds the quorum-signed note of the last snapshot for which records were imported.
	keyTransferNote = 'T'
	// keyLargestNote holds the quorum-signed note with the largest log that the replica has seen.
	keyLargestNote = 'N'
	// keySignedCheckpoint holds the text of the last checkpoint that the replica has signed.
	keySignedCheckpoint = 'K'
	// keyLossAcceptance holds the JSON loss acceptance that started the log generation.
	keyLossAcceptance = 'G'
	// keyConflict holds the JSON Conflict that has halted the replica in that generation.
	keyConflict = 'X'
)
