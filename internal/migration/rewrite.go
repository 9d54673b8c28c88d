package migration

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// keyCertificate holds the note of the migration, or absentNote. It exists exactly if the store was rewritten or replaced.
	keyCertificate = 'M'
	// keyLargestNote is where a replica of format 2 keeps the largest certified checkpoint.
	keyLargestNote = 'N'
	// keyRetained holds prefixBlock, and the epoch and round before which the replica has no blocks.
	keyRetained = 'R'
	prefixBlock = 'B'
)

// obsoletePrefixes are the rows of the old DAG, and the old snapshots with their note.
const obsoletePrefixes = "BHLRSs"

// rewriteStore replaces the state, in one batch, with the one that the verified note certifies.
func (s *source) rewriteStore(note []byte) error {
	agreed, err := s.verifyNote(note)
	if err != nil {
		return err
	}
	if err := s.checkConsistency(agreed); err != nil {
		return err
	}
	converted, err := s.findConversion(agreed)
	if err != nil {
		return err
	}
	batch := s.store.NewBatch()
	for _, prefix := range []byte(obsoletePrefixes) {
		batch.DeleteRange([]byte{prefix}, []byte{prefix + 1})
	}
	// Fewer than f+1 nodes have executed the rows beyond the cut, so no certificate covers them.
	archiveSize := min(s.cut.ArchiveSize, getArchiveSize(agreed))
	for prefix, size := range map[byte]uint64{prefixRecord: agreed.Size, prefixTreeNode: agreed.Size, prefixTally: agreed.Size, prefixArchive: archiveSize} {
		batch.DeleteRange(buildIndexKey(prefix, size), []byte{prefix + 1})
	}
	manifest := &wire.LedgerManifest{Version: snapshotVersion}
	for _, gap := range s.manifest.Gaps {
		if gap.EndIndex <= archiveSize {
			manifest.Gaps = append(manifest.Gaps, gap)
		} else {
			archiveSize = min(archiveSize, gap.FirstIndex)
		}
	}
	if converted != nil {
		for offset, entry := range converted.closingEntries {
			index := archiveSize + uint64(offset)
			batch.Put(buildIndexKey(prefixArchive, index), wire.Encode(entry))
			batch.Put(buildIndexKey(prefixTally, entry.GetTally().GetRecordIndex()), binary.AppendUvarint(nil, index))
		}
		batch.Put([]byte{keySnapshotNote}, note)
		writeSnapshot(batch, manifest, agreed.CommitIndex, converted.snapshot)
	} else {
		// The node is behind the cut. It keeps its log and archive, and resumes as if a state
		// transfer had been interrupted, which fetches the rest from a node that has the cut.
		placeholder := s.buildGenesis()
		placeholder.Version, placeholder.State.ArchiveSize = snapshotVersion, archiveSize
		manifest.ImportedLogSize = new(min(s.cut.LogSize, agreed.Size))
		writeSnapshot(batch, manifest, 0, wire.Encode(placeholder))
	}
	// A peer with an empty disk learns from this row that it needs the snapshot.
	batch.Put([]byte{keyRetained}, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte{prefixBlock}, agreed.Epoch), genesisRound+1))
	batch.Put([]byte{keyCertificate}, note)
	batch.Put([]byte{keyLargestNote}, note)
	return errors.Join(batch.Commit(), s.store.Sync())
}

// checkConsistency refuses a checkpoint that contradicts this node's log or omits a record that the
// node knows to be certified. That happens only if the other nodes were restored from backups.
func (s *source) checkConsistency(agreed checkpoint.Checkpoint) error {
	root, rootError := s.computeLogRoot(min(agreed.Size, s.cut.LogSize))
	ownNote, noteError := s.store.Get([]byte{keySnapshotNote})
	if err := errors.Join(rootError, noteError); err != nil {
		return err
	}
	certified, _ := checkpoint.ParseUnverified(ownNote) // A node without a note has size 0.
	if certified.Size > agreed.Size || s.cut.LogSize >= agreed.Size && root != agreed.Root {
		return fmt.Errorf("the peers migrated a log of %d records that lacks records of this node's log of %d, and nothing was changed here; "+
			"stop all nodes, and restore their format 1 directories with a copy of this node's data/store", agreed.Size, s.cut.LogSize)
	}
	return nil
}

// findConversion returns nil if no snapshot of this node leads to the agreed state.
func (s *source) findConversion(agreed checkpoint.Checkpoint) (*conversion, error) {
	commitIndexes, err := s.listSnapshots()
	if err != nil {
		return nil, err
	}
	for _, commitIndex := range commitIndexes {
		converted, err := s.convertCut(&wire.MigrationCut{SnapshotCommitIndex: commitIndex, LogSize: agreed.Size, ArchiveSize: getArchiveSize(agreed)})
		if err == nil && converted.checkpoint == agreed || err != nil && !errors.Is(err, errUnavailable) {
			return converted, err
		}
	}
	return nil, nil
}

func writeSnapshot(batch kv.Batch, manifest *wire.LedgerManifest, commitIndex uint64, body []byte) {
	for index, chunk := range slices.Collect(slices.Chunk(body, ledger.SnapshotChunkBytes)) {
		batch.Put(binary.BigEndian.AppendUint64(buildIndexKey(prefixSnapshot, commitIndex), uint64(index)), chunk)
	}
	digest := sha256.Sum256(body)
	manifest.SnapshotCommitIndex, manifest.SnapshotLength, manifest.SnapshotDigest = commitIndex, uint64(len(body)), digest[:]
	batch.Put([]byte{keyManifest}, wire.Encode(manifest))
}

const absentNote = "-"

// markReplacement marks the empty store that replaces one of format 1, so that a restart finishes the migration.
func markReplacement(_, replacement kv.LoggedStore) error {
	batch := replacement.NewBatch()
	batch.Put([]byte{keyCertificate}, []byte(absentNote))
	return batch.Commit()
}
