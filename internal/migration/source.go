package migration

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/core/calibration"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// The first byte of the keys of a format 1 store. They are repeated here, because they must not
// follow a later change of the live format.
const (
	prefixEpoch       = 'E'
	prefixHeader      = 'H'
	keySnapshotNote   = 'S'
	prefixArchive     = 'a'
	prefixSharedBlock = 'b'
	prefixClaim       = 'c'
	keyManifest       = 'm'
	prefixTreeNode    = 'n'
	prefixSequence    = 'q'
	prefixRecord      = 'r'
	prefixSnapshot    = 's'
	prefixTally       = 't'
)

// errUnavailable means that the store is intact but lacks what the conversion of a cut needs.
var errUnavailable = errors.New("the cut cannot be converted")

// source reads a format 1 store.
type source struct {
	config   *deployment.NodeConfig
	store    kv.Store
	manifest *wire.LedgerManifest
	// memberships holds the epochs that format 1 has certified. peerMembership is the newest epoch, which is a
	// later one if a backup is migrated again. epochCertificates proves all of them.
	memberships       []*cluster.Membership
	peerMembership    *cluster.Membership
	epochCertificates [][]byte
	// cut is the furthest position that the node has executed.
	cut *wire.MigrationCut
}

func openSource(config *deployment.NodeConfig, store kv.Store) (*source, error) {
	s := &source{config: config, store: store, manifest: &wire.LedgerManifest{}}
	if _, err := s.readMessage([]byte{keyManifest}, s.manifest); err != nil {
		return nil, err
	}
	if err := s.loadMemberships(); err != nil {
		return nil, err
	}
	base, err := s.readSnapshot(s.manifest.SnapshotCommitIndex)
	if err != nil {
		return nil, err
	}
	s.cut = &wire.MigrationCut{
		SnapshotCommitIndex: s.manifest.SnapshotCommitIndex,
		LogSize:             max(base.LogSize, s.manifest.GetImportedLogSize()), ArchiveSize: base.State.ArchiveSize,
	}
	return s, errors.Join(s.countRows(prefixRecord, &s.cut.LogSize), s.countRows(prefixArchive, &s.cut.ArchiveSize))
}

func buildIndexKey(prefix byte, index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, index)
}

// countRows increases size by the number of rows from that index on.
func (s *source) countRows(prefix byte, size *uint64) error {
	return s.store.Scan(buildIndexKey(prefix, *size), []byte{prefix + 1}, func(_, _ []byte) bool {
		*size++
		return true
	})
}

func (s *source) readValues(lower, upper []byte) (values [][]byte, err error) {
	err = s.store.Scan(lower, upper, func(_, value []byte) bool {
		values = append(values, slices.Clone(value))
		return true
	})
	return values, err
}

func (s *source) readMessage(key []byte, message interface{ UnmarshalVT([]byte) error }) (found bool, err error) {
	value, err := s.store.Get(key)
	if err != nil || value == nil {
		return false, err
	}
	return true, message.UnmarshalVT(value)
}

func (s *source) loadMemberships() error {
	membership, genesisError := s.config.Cluster.NewMembership(s.config.Committee)
	certificates, storeError := s.readValues([]byte{prefixEpoch}, []byte{prefixEpoch + 1})
	saved, fileError := deployment.ReadEpochs(s.config.Directory, s.config.Committee)
	err := errors.Join(genesisError, storeError, fileError)
	if err != nil {
		return err
	}
	s.memberships = []*cluster.Membership{membership}
	s.epochCertificates = slices.Concat(certificates, saved[min(len(certificates), len(saved)):])
	for index, encoded := range s.epochCertificates {
		var certificate verify.Certificate
		if err = json.Unmarshal(encoded, &certificate); err == nil {
			membership, err = verify.AdvanceEpoch(membership, &certificate)
		}
		if err != nil {
			return fmt.Errorf("certificate of epoch %d: %w", index+1, err)
		}
		if signed, _ := checkpoint.ParseUnverified([]byte(certificate.Checkpoint)); signed.CommitIndex < firstCommitIndex && signed.Generation == 0 {
			s.memberships = append(s.memberships, membership)
		}
	}
	s.peerMembership = membership
	return nil
}

func (s *source) getMembership() *cluster.Membership { return s.memberships[len(s.memberships)-1] }

// findMembership returns the newest membership for an unknown epoch, whose signatures then fail.
func (s *source) findMembership(epoch uint32) *cluster.Membership {
	return s.memberships[min(epoch, s.getMembership().Epoch)]
}

func (s *source) verifyNote(note []byte) (checkpoint.Checkpoint, error) {
	parsed, err := checkpoint.ParseUnverified(note)
	if err != nil {
		return parsed, err
	}
	return checkpoint.Verify(note, s.findMembership(parsed.Epoch))
}

// readHistory returns the note of the newest certified snapshot, or nil. Format 1 stored no later one.
func (s *source) readHistory() (*wire.HistoryReport, error) {
	note, err := s.store.Get([]byte{keySnapshotNote})
	if note == nil {
		return nil, err
	}
	return &wire.HistoryReport{Checkpoints: [][]byte{note}, EpochCertificates: s.epochCertificates}, nil
}

// listSnapshots returns the commit index of each stored snapshot, and 0 for the genesis state.
func (s *source) listSnapshots() (commitIndexes []uint64, err error) {
	err = s.store.Scan([]byte{prefixSnapshot}, []byte{prefixSnapshot + 1}, func(key, _ []byte) bool {
		commitIndexes = append(commitIndexes, binary.BigEndian.Uint64(key[1:]))
		return true
	})
	return append(slices.Compact(commitIndexes), 0), err
}

func (s *source) readSnapshot(commitIndex uint64) (*wire.LedgerSnapshot, error) {
	if commitIndex == 0 {
		return s.buildGenesis(), nil
	}
	if commitIndex >= firstCommitIndex {
		return nil, errUnavailable
	}
	chunks, err := s.readValues(buildIndexKey(prefixSnapshot, commitIndex), buildIndexKey(prefixSnapshot, commitIndex+1))
	if err != nil {
		return nil, err
	}
	body := bytes.Join(chunks, nil)
	if digest := sha256.Sum256(body); commitIndex == s.manifest.SnapshotCommitIndex && !bytes.Equal(digest[:], s.manifest.SnapshotDigest) {
		return nil, fmt.Errorf("the stored snapshot of commit %d does not match its digest", commitIndex)
	}
	// The chunks of a snapshot that is newer than the manifest may be incomplete.
	snapshot := &wire.LedgerSnapshot{}
	if commitIndex > s.manifest.SnapshotCommitIndex || snapshot.UnmarshalVT(body) != nil || snapshot.State == nil {
		return nil, fmt.Errorf("%w: the store has no snapshot of commit %d", errUnavailable, commitIndex)
	}
	return snapshot, nil
}

func (s *source) buildGenesis() *wire.LedgerSnapshot {
	state := &wire.LedgerState{ArchiveDigest: make([]byte, sha256.Size)}
	for _, replica := range s.memberships[0].Replicas {
		state.Replicas = append(state.Replicas, &wire.ReplicaState{VerifierKey: replica.VerifierKey, Address: replica.Address})
	}
	for _, key := range s.config.Cluster.ClientKeys {
		state.Clients = append(state.Clients, &wire.AuthorizedClient{Name: key.Name, PublicKey: key.PublicKey})
	}
	return &wire.LedgerSnapshot{State: state, Policies: [][]byte{s.config.Cluster.Policy}, Calibration: calibration.New(s.memberships[0]).Encode()}
}

// readHeader returns the header of the highest block of author, or an empty header.
func (s *source) readHeader(author uint32) (*wire.BlockHeader, error) {
	header := &wire.BlockHeader{}
	_, err := s.readMessage([]byte{prefixHeader, byte(author)}, header)
	return header, err
}

func (s *source) readRecord(index uint64) (record.Entry, error) {
	encoded, err := s.store.Get(buildIndexKey(prefixRecord, index))
	if err != nil {
		return record.Entry{}, err
	}
	return record.Decode(encoded)
}

// readArchiveEntry returns an entry in the form that the hash chain covers.
func (s *source) readArchiveEntry(index uint64) (*wire.ArchiveEntry, error) {
	entry := &wire.ArchiveEntry{}
	if found, err := s.readMessage(buildIndexKey(prefixArchive, index), entry); err != nil {
		return nil, err
	} else if !found {
		return nil, fmt.Errorf("%w: archive entry %d has not been back-filled", errUnavailable, index)
	}
	if archived := entry.GetBlock(); archived.GetSharedBlockId() != nil {
		var shared wire.Block
		if _, err := s.readMessage(append([]byte{prefixSharedBlock}, archived.SharedBlockId...), &shared); err != nil || len(shared.Items) != int(archived.Header.ItemCount) {
			return nil, errors.Join(fmt.Errorf("the shared block of archive entry %d is corrupt", index), err)
		}
		for _, itemIndex := range archived.ItemIndexes {
			archived.Items = append(archived.Items, shared.Items[itemIndex])
		}
		archived.SharedBlockId = nil
	}
	return entry, nil
}

// listIndexedDecisions returns the record indexes of a history's decisions as of the newest
// snapshot, and possibly some later ones, in no particular order.
func (s *source) listIndexedDecisions(originalID string) ([]uint64, error) {
	var row wire.ClaimRow
	if found, err := s.readMessage(append([]byte{prefixClaim}, originalID...), &row); !found || err != nil {
		return nil, err
	}
	prefix := string(prefixSequence) + originalID
	values, err := s.readValues([]byte(prefix+"\x00"), []byte(prefix+"\x01"))
	indexes := []uint64{row.LatestRecordIndex}
	for _, value := range values {
		index, _ := binary.Uvarint(value)
		indexes = append(indexes, index)
	}
	return indexes, err
}

func (s *source) computeLogRoot(logSize uint64) ([32]byte, error) {
	log, err := merklelog.Open(logSize, treeReader{s.store})
	if err != nil {
		return [32]byte{}, err
	}
	return log.GetRoot(), nil
}

type treeReader struct{ store kv.Store }

func (r treeReader) Get(key []byte) ([]byte, error) {
	return r.store.Get(append([]byte{prefixTreeNode}, key...))
}

func (treeReader) Put(_, _ []byte) { panic("the migration appends no record") }
