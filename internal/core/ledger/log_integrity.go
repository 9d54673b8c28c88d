package ledger

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/record"
)

// ComputeLogRoot returns the root of the first size records, which the log must have.
func (l *Ledger) ComputeLogRoot(size uint64) ([32]byte, error) { return l.log.ComputePrefixRoot(size) }

// ComputeStateDigest returns the digest that a snapshot of the current state would have.
func (l *Ledger) ComputeStateDigest() []byte {
	hasher := sha256.New()
	for part := range l.encodeSnapshot {
		hasher.Write(part)
	}
	return hasher.Sum(nil)
}

// HasUnreplayedRecords reports whether the store holds a record that a later commit has appended. No commit
// begins with an epoch record, so such a record is from an EnterGeneration that a crash has interrupted.
func (l *Ledger) HasUnreplayedRecords() (bool, error) {
	stored, err := l.store.Get(buildIndexKey(prefixRecord, l.GetLogSize()))
	if stored == nil {
		return false, err
	}
	entry, err := record.Decode(stored)
	return entry.Kind != record.KindEpoch, err
}

// EnterGeneration skips a commit index, so that the snapshot that starts the log generation has an index
// that no earlier snapshot has. It also skips the admin sequence numbers of earlier generations, because
// a Byzantine replica could otherwise replay some commands of the void log.
//
// It then repeats the key changes of the void log: lostEpochRecords are its certified epoch records, from the
// ledger's next epoch, and revokedClientKeys the public keys that it has revoked.
func (l *Ledger) EnterGeneration(generation uint32, lostEpochRecords, revokedClientKeys [][]byte) error {
	l.state.CommitIndex++
	l.state.AdminSequence = uint64(generation) * adminSequencesPerGeneration
	for _, key := range revokedClientKeys {
		// The void log may also have added the key. Each call fails, without effect, if it is not needed.
		_ = l.addClientKey(fmt.Sprintf("lost-%.8x", key), key)
		_ = l.revokeClientKey("", key)
	}
	for _, encoded := range lostEpochRecords {
		if err := (&execution{Ledger: l}).repeatEpoch(encoded); err != nil {
			return fmt.Errorf("repeat the record of epoch %d in log generation %d: %w", l.membership.Epoch+1, generation, err)
		}
	}
	defer l.publisher.finishCommit()
	return l.commitBatch()
}

func (e *execution) repeatEpoch(encoded []byte) error {
	entry, err := record.Decode(encoded)
	if err != nil {
		return err
	}
	epoch := entry.Epoch
	if epoch.Admins != nil {
		err = e.setAdmins(&record.AdminCommand{Admins: epoch.Admins})
	} else {
		e.nextMembership, err = e.membership.WithReplacement(epoch.Replica, epoch.VerifierKey, epoch.Address)
	}
	if err == nil {
		e.appendEpochRecord(epoch)
		e.startEpoch()
	}
	return err
}

const adminSequencesPerGeneration = 1_000_000_000

// GetGeneration returns the argument of the last EnterGeneration that led to this state, or 0.
func (l *Ledger) GetGeneration() uint32 {
	return uint32(l.state.AdminSequence / adminSequencesPerGeneration)
}

// RecordOverwriteError means that a replay derived another record than the stored one.
type RecordOverwriteError struct {
	Index            uint64
	Stored, Replayed []byte
}

func (e *RecordOverwriteError) Error() string {
	return fmt.Sprintf("the replay would overwrite record %d with other content", e.Index)
}

// ProtectRecords returns a store whose batches fail with a RecordOverwriteError, and write nothing,
// if they would change a stored record.
//
// signedSize is the size of the last log that the replica has signed. The protection ends at an activation of rules
// beyond it, because a release that lacks those rules stores the rest of that commit under its own before it stops.
func ProtectRecords(store kv.Store, signedSize uint64) kv.Store {
	return &protectedStore{Store: store, signedSize: signedSize}
}

type protectedStore struct {
	kv.Store
	signedSize uint64
	// isPastStoredRecords is set at the first record that the store lacks, or that ends the protection. Records are
	// written in order, so later ones need no read.
	isPastStoredRecords bool
}

type protectedBatch struct {
	kv.Batch
	store *protectedStore
	err   error
}

func (s *protectedStore) NewBatch() kv.Batch {
	if s.isPastStoredRecords {
		return s.Store.NewBatch()
	}
	return &protectedBatch{Batch: s.Store.NewBatch(), store: s}
}

func (b *protectedBatch) Put(key, value []byte) {
	if key[0] == prefixRecord && !b.store.isPastStoredRecords && b.err == nil {
		switch stored, err := b.store.Get(key); {
		case err != nil:
			b.err = err
		case stored == nil:
			b.store.isPastStoredRecords = true
		case !bytes.Equal(stored, value):
			b.err = &RecordOverwriteError{Index: binary.BigEndian.Uint64(key[1:]), Stored: stored, Replayed: bytes.Clone(value)}
		case binary.BigEndian.Uint64(key[1:]) >= b.store.signedSize:
			entry, err := record.Decode(stored)
			b.store.isPastStoredRecords, b.err = entry.Kind == record.KindRules, err
		}
	}
	b.Batch.Put(key, value)
}

func (b *protectedBatch) Commit() error {
	if b.err != nil {
		return b.err
	}
	return b.Batch.Commit()
}
