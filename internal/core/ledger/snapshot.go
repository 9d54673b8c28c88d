package ledger

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"iter"
	"slices"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/internal/core/ledger/replicated"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// SnapshotChunkBytes is the size of every chunk of a snapshot except the last.
const SnapshotChunkBytes = rowstore.SnapshotChunkBytes

// SnapshotInfo identifies a snapshot body. It is zero before the first snapshot.
type SnapshotInfo struct {
	CommitIndex uint64
	Length      uint64
	Digest      [32]byte
}

// GetSnapshotInfo describes the last snapshot saved, loaded or installed.
func (l *Ledger) GetSnapshotInfo() SnapshotInfo {
	info := SnapshotInfo{CommitIndex: l.rows.Manifest.SnapshotCommitIndex, Length: l.rows.Manifest.SnapshotLength}
	copy(info.Digest[:], l.rows.Manifest.SnapshotDigest)
	return info
}

// GetPosition returns the consensus position of that snapshot; nil is the start of the epoch.
func (l *Ledger) GetPosition() *wire.ConsensusPosition { return l.position }

// GetStartPosition returns the position from which consensus continues that snapshot. It requires
// that no commit has followed the snapshot. An epoch starts at the first round of the log generation.
func (l *Ledger) GetStartPosition() *wire.ConsensusPosition {
	return cmp.Or(l.position, &wire.ConsensusPosition{GenesisRound: l.state.HighestRound})
}

// SaveSnapshot makes the current state the one that Open returns. It does not sync.
func (l *Ledger) SaveSnapshot(position *wire.ConsensusPosition) (SnapshotInfo, error) {
	if l.IsImporting() {
		return SnapshotInfo{}, fmt.Errorf("the ledger cannot save commit %d during a state transfer", l.state.CommitIndex)
	}
	if l.position = position; position != nil && !l.GetRules().Ledger.KeepsCommittedDigests {
		l.position = &wire.ConsensusPosition{CommittedRound: position.CommittedRound, GenesisRound: position.GenesisRound, DeliveredAuthors: position.DeliveredAuthors}
	}
	if err := l.writeSnapshot(l.encodeSnapshot); err != nil {
		return SnapshotInfo{}, err
	}
	return l.GetSnapshotInfo(), nil
}

// writeSnapshot stores the concatenation of parts. It commits each chunk while that is still in
// the CPU cache; no chunk is in use until the last batch commits the manifest.
func (l *Ledger) writeSnapshot(parts iter.Seq[[]byte]) error {
	hasher, length := sha256.New(), uint64(0)
	var pending bytes.Buffer
	writeChunk := func() error {
		chunk := pending.Next(SnapshotChunkBytes)
		l.rows.GetBatch().Put(rowstore.BuildChunkKey(l.state.CommitIndex, length/SnapshotChunkBytes), chunk)
		hasher.Write(chunk)
		// The store compresses the chunks of a batch concurrently.
		if length += uint64(len(chunk)); length%(8*SnapshotChunkBytes) != 0 {
			return nil
		}
		return l.rows.CommitBatch()
	}
	for part := range parts {
		for pending.Write(part); pending.Len() > SnapshotChunkBytes; {
			if err := writeChunk(); err != nil {
				return err
			}
		}
	}
	if err := writeChunk(); err != nil {
		return err
	}
	if l.GetRules().Ledger.PacksRecords {
		if err := l.log.PackRecords(maxPacksPerSnapshot, l.tasks.Run); err != nil {
			return err
		}
	}
	l.rows.Manifest.SnapshotCommitIndex, l.rows.Manifest.SnapshotLength, l.rows.Manifest.SnapshotDigest = l.state.CommitIndex, length, hasher.Sum(nil)
	l.rows.Manifest.ImportedLogSize = nil
	l.auditLog.MarkSnapshot()
	return l.commitChangedRows()
}

// ReadSnapshot returns the chunk of up to 1 MiB that starts at offset in the snapshot of
// commitIndex, or nil if the node has no such chunk.
func (l *Ledger) ReadSnapshot(commitIndex, offset uint64) ([]byte, error) {
	return rowstore.ReadSnapshotChunk(l.store, commitIndex, offset)
}

// ReadSnapshotBody returns the chunks of the snapshot of commitIndex, up to length bytes or to the first missing one.
func (l *Ledger) ReadSnapshotBody(commitIndex, length uint64) (body []byte, err error) {
	for uint64(len(body)) < length {
		chunk, err := l.ReadSnapshot(commitIndex, uint64(len(body)))
		if chunk == nil || err != nil {
			return body, err
		}
		body = append(body, chunk...)
	}
	return body, nil
}

// PruneSnapshots deletes the snapshots below belowCommitIndex, except the last one, and the audit log
// entries before the retention horizon.
func (l *Ledger) PruneSnapshots(belowCommitIndex uint64) error {
	if end := min(belowCommitIndex, l.rows.Manifest.SnapshotCommitIndex); end > 0 {
		l.rows.GetBatch().DeleteRange(rowstore.BuildChunkKey(0, 0), rowstore.BuildChunkKey(end, 0))
	}
	if err := l.auditLog.ApplyRetention(belowCommitIndex); err != nil {
		return err
	}
	return l.rows.CommitBatch()
}

// loadSnapshot returns the snapshot that the manifest names.
func (l *Ledger) loadSnapshot(genesisPolicy *checker.Policy) (*wire.LedgerSnapshot, error) {
	info := l.GetSnapshotInfo()
	if info.Length == 0 {
		return l.buildGenesis(genesisPolicy), nil
	}
	body, err := l.ReadSnapshotBody(info.CommitIndex, info.Length)
	if err != nil {
		return nil, err
	}
	if sha256.Sum256(body) != info.Digest {
		return nil, fmt.Errorf("the stored snapshot of commit %d does not match its digest", info.CommitIndex)
	}
	snapshot, err := decodeSnapshot(body)
	if err != nil {
		return nil, err
	}
	return snapshot, replicated.CheckRulesVersion(snapshot.State.RulesVersion)
}

// InstallSnapshot replaces the state with a body that the caller has checked against a certified
// digest, and ends the state transfer. The log must have the size and root of the snapshot.
func (l *Ledger) InstallSnapshot(body []byte) error {
	snapshot, err := decodeSnapshot(body)
	if err != nil {
		return err
	}
	state := snapshot.State
	if state.CommitIndex < l.state.CommitIndex {
		return fmt.Errorf("the snapshot of commit %d is older than the executed commit %d", state.CommitIndex, l.state.CommitIndex)
	}
	if root := l.GetLogRoot(); snapshot.LogSize != l.GetLogSize() || !bytes.Equal(snapshot.LogRoot, root[:]) {
		return fmt.Errorf("the snapshot covers a log of %d records with root %x, not %d with root %x", snapshot.LogSize, snapshot.LogRoot, l.GetLogSize(), root)
	}
	archiveSize, archiveDigest := l.state.ArchiveSize, l.state.ArchiveDigest
	if err := l.restoreSnapshot(snapshot); err != nil {
		return err
	}
	l.auditLog.AddSkippedEntries(archiveSize, archiveDigest)
	return l.writeSnapshot(slices.Chunk(body, SnapshotChunkBytes))
}

// ComputeStateDigest returns the digest that a snapshot of the current state would have.
func (l *Ledger) ComputeStateDigest() []byte {
	hasher := sha256.New()
	for part := range l.encodeSnapshot {
		hasher.Write(part)
	}
	return hasher.Sum(nil)
}
