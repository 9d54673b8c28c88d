package ledger

import (
	"encoding/binary"
	"fmt"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// formatVersion covers every row of the ledger and the snapshot.
const formatVersion = 2

// The first byte of each key. Integers in keys are big-endian. The claim, queue, open commit, deadline, snapshot and manifest
// rows are written with a snapshot. The claim, sequence, queue, open commit, deadline and policy rows follow from the records alone.
const (
	// prefixArchive + archive index holds an ArchiveEntry: a block or a closed tally.
	prefixArchive = 'a'
	// prefixSharedBlock + epoch + round + author + digest holds a block that an archive entry names instead of
	// holding its items. Only formats 1 and 2 of the data directory wrote such rows.
	prefixSharedBlock = 'b'
	// prefixClaim + claim ID holds a ClaimRow: the decided attempts, the resolution and, for an original ID,
	// the history's head, counts and total.
	prefixClaim = 'c'
	// prefixDeadline + release deadline + record index is empty, and exists while that commit is open.
	prefixDeadline = 'd'
	// prefixLateVote + record index + replica (1 byte) holds, as a varint, the index of the archive entry that locates that late vote.
	prefixLateVote = 'l'
	// prefixManifest holds the LedgerManifest.
	prefixManifest = 'm'
	// prefixTreeNode + record index holds the leaf hash, and then the hash of each perfect subtree that ends at the leaf.
	prefixTreeNode = 'n'
	// prefixAdoption + policy digest holds, as a varint, the index of the first record that adopted the policy.
	// Releases before rules version 4 did not write it.
	prefixAdoption = 'o'
	// prefixPolicy + policy digest holds the canonical policy document.
	prefixPolicy = 'p'
	// prefixSequence + original ID + 0 + sequence holds the index of that record as a varint. It is written with
	// the history's next record.
	prefixSequence = 'q'
	// prefixRecord + record index holds the record's JSON, exactly as certified.
	prefixRecord = 'r'
	// prefixSnapshot + commit index + chunk index holds a chunk of a LedgerSnapshot.
	prefixSnapshot = 's'
	// prefixTally + record index holds, as a varint, the archive index of the closed tally of that decision or overturn.
	prefixTally = 't'
	// prefixQueue + cause (1 byte) + record index is empty, and exists while the history that ends with that record
	// is in the queue. With waitingCause, it exists while that commit is waiting.
	prefixQueue = 'u'
	// prefixOpenCommit + record index holds an OpenCommitRow.
	prefixOpenCommit = 'v'
)

func buildIndexKey(prefix byte, index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), prefix), index)
}

func buildNameKey[Name string | []byte](prefix byte, name Name) []byte {
	return append(append(make([]byte, 0, 1+len(name)), prefix), name...)
}

// buildSequenceKey relies on a claim ID containing no zero byte.
func buildSequenceKey(originalID string, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(append(buildNameKey(prefixSequence, originalID), 0), sequence)
}

func buildChunkKey(commitIndex, chunkIndex uint64) []byte {
	return binary.BigEndian.AppendUint64(buildIndexKey(prefixSnapshot, commitIndex), chunkIndex)
}

func encodeIndex(index uint64) []byte { return binary.AppendUvarint(nil, index) }

func decodeIndex(value []byte) (uint64, error) {
	index, length := binary.Uvarint(value)
	if length <= 0 {
		return 0, fmt.Errorf("stored index %x is not a varint", value)
	}
	return index, nil
}

// getBatch returns the batch of the running method, which must end with commitBatch. Reads do
// not see the batch.
func (s *storageState) getBatch() kv.Batch {
	if s.batch == nil {
		s.batch = s.store.NewBatch()
	}
	return s.batch
}

func (s *storageState) commitBatch() error {
	batch := s.batch
	if batch == nil {
		return nil
	}
	s.batch = nil
	return batch.Commit()
}

func (s *storageState) loadManifest() error {
	s.manifest = &wire.LedgerManifest{}
	value, err := s.store.Get([]byte{prefixManifest})
	if err != nil {
		return err
	}
	if value == nil {
		s.manifest.Version, s.manifest.QueueLengths = formatVersion, make([]uint64, len(queueCauses))
		return nil
	}
	if err := s.manifest.UnmarshalVT(value); err != nil {
		return fmt.Errorf("decode the ledger manifest: %w", err)
	}
	if s.manifest.Version != formatVersion {
		return fmt.Errorf("the ledger has format version %d; this release reads version %d", s.manifest.Version, formatVersion)
	}
	s.firstRetainedIndex.Store(s.manifest.FirstRetainedIndex)
	s.manifest.QueueLengths = append(s.manifest.QueueLengths, make([]uint64, len(queueCauses))...)[:len(queueCauses)]
	return nil
}

func (s *storageState) commitWithManifest() error {
	s.getBatch().Put([]byte{prefixManifest}, wire.Encode(s.manifest))
	return s.commitBatch()
}

// treeStore gives the Merkle log its key range.
type treeStore struct{ ledger *Ledger }

func (s treeStore) Get(key []byte) ([]byte, error) {
	return s.ledger.store.Get(buildNameKey(prefixTreeNode, key))
}

func (s treeStore) Put(key, value []byte) {
	s.ledger.getBatch().Put(buildNameKey(prefixTreeNode, key), value)
}
