package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	snapshotNameFormat = "%020d-%020d"
	maxListedSnapshots = 1000
)

// Snapshot is a certified state of the ledger. Its object is: length of the note (4) | note | body as a zstd frame.
type Snapshot struct {
	checkpoint.Checkpoint
	Note, Body []byte
}

// SnapshotName identifies a snapshot object. Its fields are unverified.
type SnapshotName struct{ CommitIndex, LogSize uint64 }

// GetSnapshotKey returns the key of the snapshot that has name.
func (l *Log) GetSnapshotKey(name SnapshotName) string {
	return l.GetKey("snapshots/" + fmt.Sprintf(snapshotNameFormat, name.CommitIndex, name.LogSize))
}

// ListSnapshots returns the generation's snapshots, oldest first.
func (l *Log) ListSnapshots(ctx context.Context) (names []SnapshotName, err error) {
	listed, err := l.objects.List(ctx, l.GetKey("snapshots"), "", maxListedSnapshots)
	for _, text := range listed {
		var name SnapshotName
		if _, err := fmt.Sscanf(text, snapshotNameFormat, &name.CommitIndex, &name.LogSize); err == nil {
			names = append(names, name)
		}
	}
	return names, err
}

// EncodeSnapshot returns the content of a snapshot object.
func EncodeSnapshot(note, body []byte) []byte {
	return zstd.EncodeTo(append(binary.BigEndian.AppendUint32(nil, uint32(len(note))), note...), body)
}

// GetNote returns the signed form of Checkpoint.
func (v *View) GetNote() []byte { return []byte(v.note) }

// GetChain returns the generation, and at least the epochs that prove the keys of Checkpoint.
func (v *View) GetChain() *epochchain.Chain { return v.chain.Load() }

// ReadSnapshot returns the newest intact snapshot of a prefix of the view's log. It returns nil if the bucket lists none.
func (v *View) ReadSnapshot(ctx context.Context) (*Snapshot, error) {
	names, err := v.ListSnapshots(ctx)
	for _, name := range slices.Backward(names) {
		if name.LogSize <= v.Checkpoint.Size {
			snapshot, readErr := v.readNamedSnapshot(ctx, name)
			if readErr == nil {
				return snapshot, nil
			}
			err = cmp.Or(err, readErr)
		}
	}
	return nil, err
}

// findHistoriesWithSnapshotFacts returns the original IDs of the claims with declared facts in a snapshot that the bucket's
// current checkpoint covers. It skips a damaged snapshot, which VerifySnapshots reports.
func (v *View) findHistoriesWithSnapshotFacts(ctx context.Context) (map[string]bool, error) {
	names, listErr := v.ListSnapshots(ctx)
	current, err := v.ReadView(ctx)
	if err := errors.Join(listErr, err); err != nil {
		return nil, err
	}
	hasFacts := map[string]bool{}
	for _, name := range names {
		if name.LogSize > current.Checkpoint.Size {
			continue
		}
		snapshot, err := current.readNamedSnapshot(ctx, name)
		if IsDamage(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		var state wire.LedgerSnapshot
		if err := state.UnmarshalVT(snapshot.Body); err != nil {
			return nil, fmt.Errorf("decode %s: %w", v.GetSnapshotKey(name), err)
		}
		for _, open := range state.Tallies {
			if open.GetFacts().GetDeclaredFacts() != "" {
				hasFacts[claim.GetOriginalID(open.Facts.ClaimId)] = true
			}
		}
	}
	return hasFacts, nil
}

func (v *View) readNamedSnapshot(ctx context.Context, name SnapshotName) (*Snapshot, error) {
	key := v.GetSnapshotKey(name)
	content, _, err := v.objects.Get(ctx, key, MaxObjectBytes)
	if err != nil {
		return nil, err
	}
	snapshot, err := decodeSnapshot(content, v.GetChain())
	if err == nil && name != (SnapshotName{snapshot.CommitIndex, snapshot.Size}) {
		err = fmt.Errorf("it holds commit %d with %d records", snapshot.CommitIndex, snapshot.Size)
	}
	if err != nil {
		return nil, newCorruptError(key, err)
	}
	if snapshot.Size == 0 {
		return snapshot, nil
	}
	root, err := v.ComputeRoot(ctx, snapshot.Size)
	if err == nil && root != snapshot.Root {
		err = newCorruptError(key, errors.New("its records differ from the archived ones, which proves a fork"))
	}
	return snapshot, err
}

func decodeSnapshot(content []byte, chain *epochchain.Chain) (snapshot *Snapshot, err error) {
	const lengthBytes = 4
	if len(content) < lengthBytes || uint64(binary.BigEndian.Uint32(content)) > uint64(len(content)-lengthBytes) {
		return nil, io.ErrUnexpectedEOF
	}
	bodyStart := lengthBytes + int(binary.BigEndian.Uint32(content))
	snapshot = &Snapshot{Note: content[lengthBytes:bodyStart]}
	if snapshot.Checkpoint, err = chain.VerifyNote(snapshot.Note); err != nil {
		return nil, err
	}
	decoder, err := zstd.NewReader(bytes.NewReader(content[bodyStart:]))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	snapshot.Body = make([]byte, snapshot.StateLength)
	if _, err := io.ReadFull(decoder, snapshot.Body); err != nil || sha256.Sum256(snapshot.Body) != snapshot.StateDigest {
		return nil, cmp.Or(err, errors.New("its body does not have the certified digest"))
	}
	return snapshot, nil
}

// WithObjects returns a view of the same checkpoint that reads from objects.
func (v *View) WithObjects(objects bucket.Reader) *View {
	copied := *v
	copied.Log = &Log{Committee: v.Committee, Generation: v.Generation, Manifest: v.Manifest, objects: objects, verifier: v.verifier}
	copied.chain.Store(v.GetChain())
	return &copied
}

// GetEarlierLog returns a Log that can only name and list the objects of generation.
func (l *Log) GetEarlierLog(generation uint32) *Log {
	return &Log{Committee: l.Committee, Generation: generation, objects: l.objects}
}

// readInheritedTile returns a full tile that the generation has inherited and not yet uploaded, from an earlier one.
func (v *View) readInheritedTile(ctx context.Context, tile tlog.Tile, maxBytes int64) (content []byte, err error) {
	acceptance, err := v.GetChain().Acceptance, bucket.ErrNotFound
	if _, end := GetTileRange(tile); acceptance == nil || tile.W < BundleSize || end > acceptance.Size {
		return nil, err
	}
	for generation := int(acceptance.GetInheritedGeneration()); generation >= 0 && errors.Is(err, bucket.ErrNotFound); generation-- {
		content, _, err = v.objects.Get(ctx, v.GetEarlierLog(uint32(generation)).GetTileKey(tile), maxBytes)
	}
	return content, err
}
