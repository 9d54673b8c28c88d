package rowstore

import (
	"encoding/binary"
	"fmt"
)

// FormatVersion covers every row of the ledger and the snapshot.
const FormatVersion = 2

// The first byte of each key. Integers in keys are big-endian. The claim, queue, open commit, deadline, snapshot and manifest
// rows are written with a snapshot. The claim, sequence, queue, open commit, deadline and policy rows follow from the records alone.
const (
	// PrefixAuditEntry + audit log index holds an ArchiveEntry: a block or a closed tally.
	PrefixAuditEntry = 'a'
	// PrefixSharedBlock + epoch + round + author + digest holds a block that an audit log entry names instead of
	// holding its items. Only formats 1 and 2 of the data directory wrote such rows.
	PrefixSharedBlock = 'b'
	// PrefixClaim + claim ID holds a ClaimRow: the decided attempts, the resolution and, for an original ID,
	// the history's head, counts and total. claimindex/row_codec.go defines a short form.
	PrefixClaim = 'c'
	// PrefixDeadline + release deadline + record index is empty, and exists while that commit is open.
	PrefixDeadline = 'd'
	// PrefixErasure + record index holds the original ID of an erased history, until this node has removed its text.
	PrefixErasure = 'e'
	// PrefixWaitingPayout + original ID + 0 + complement of the cents + record index is empty, and exists while that commit
	// of rules version 6 or later is waiting. These rows are written and derived like those of PrefixOpenCommit.
	PrefixWaitingPayout = 'h'
	// PrefixPackNode + record index holds the row of PrefixTreeNode for the last record of a pack.
	PrefixPackNode = 'j'
	// PrefixPack + index of the first record holds a pack of records, which replaces their rows and their tree rows.
	PrefixPack = 'k'
	// PrefixLateVote + record index + replica (1 byte) holds, as a varint, the index of the audit log entry that locates that late vote.
	PrefixLateVote = 'l'
	// prefixManifest holds the LedgerManifest.
	prefixManifest = 'm'
	// PrefixTreeNode + record index holds the leaf hash, and then the hash of each perfect subtree that ends at the leaf.
	PrefixTreeNode = 'n'
	// PrefixAdoption + policy digest holds, as a varint, the index of the first record that adopted the policy.
	// Releases before rules version 4 did not write it.
	PrefixAdoption = 'o'
	// PrefixPolicy + policy digest holds the canonical policy document.
	PrefixPolicy = 'p'
	// PrefixSequence + original ID + 0 + sequence holds the index of that record as a varint. It is written with
	// the history's next record.
	PrefixSequence = 'q'
	// PrefixRecord + record index holds the record's JSON, exactly as certified.
	PrefixRecord = 'r'
	// prefixSnapshot + commit index + chunk index holds a chunk of a LedgerSnapshot.
	prefixSnapshot = 's'
	// PrefixTally + record index holds, as a varint, the audit log index of the closed tally of that decision or overturn.
	PrefixTally = 't'
	// PrefixReviewQueue + cause (1 byte) + record index is empty, and exists while the history that ends with that record
	// is in the review queue. With waitingCause, it exists while that commit is waiting.
	PrefixReviewQueue = 'u'
	// PrefixOpenCommit + record index holds an OpenCommitRow.
	PrefixOpenCommit = 'v'
	// PrefixRejectedClaim + original ID + 0 + audit log index is empty, and exists if that entry holds a claim that the
	// admission queue has rejected.
	PrefixRejectedClaim = 'w'
)

// BuildIndexKey returns a key that sorts by index.
func BuildIndexKey(prefix byte, index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), prefix), index)
}

// BuildNameKey returns prefix followed by name.
func BuildNameKey[Name string | []byte](prefix byte, name Name) []byte {
	return append(append(make([]byte, 0, 1+len(name)), prefix), name...)
}

// BuildSequenceKey relies on a claim ID containing no zero byte.
func BuildSequenceKey(originalID string, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(append(BuildNameKey(PrefixSequence, originalID), 0), sequence)
}

// BuildChunkKey returns the key of one chunk of a snapshot.
func BuildChunkKey(commitIndex, chunkIndex uint64) []byte {
	return binary.BigEndian.AppendUint64(BuildIndexKey(prefixSnapshot, commitIndex), chunkIndex)
}

// EncodeIndex returns the value of a row that holds an index.
func EncodeIndex(index uint64) []byte { return binary.AppendUvarint(nil, index) }

// DecodeIndex is the inverse of EncodeIndex.
func DecodeIndex(value []byte) (uint64, error) {
	index, length := binary.Uvarint(value)
	if length <= 0 {
		return 0, fmt.Errorf("stored index %x is not a varint", value)
	}
	return index, nil
}
