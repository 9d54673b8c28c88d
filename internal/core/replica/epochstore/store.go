package epochstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/core/replica/replicastore"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/verify"
)

// Store holds the certified epochs and the log generation. It is ahead of the ledger when a peer
// or the operator has supplied certificates, and one epoch behind it between an epoch's last commit
// and the certificate of that commit.
type Store struct {
	store  *replicastore.FailStop
	ledger *ledger.Ledger
	peers  peering.Table
	// chain is atomic because the verification of messages reads it without the host's lock.
	chain       atomic.Pointer[epochchain.Chain]
	changeCount uint64
	droppedNote []byte
	// stored holds the certificates in store, from epoch 1.
	stored [][]byte
}

// Config selects the committee whose epochs a Store holds.
type Config struct {
	Cluster   *cluster.Config
	Committee int
	// DropsUnexecutedEpochs deletes the stored certificates of the epochs that the log does not hold.
	DropsUnexecutedEpochs bool
}

// Open restores the stored epochs and generation.
func Open(config Config, store *replicastore.FailStop, state *ledger.Ledger, peers peering.Table) (*Store, error) {
	chain, err := epochchain.New(config.Cluster, config.Committee)
	if err != nil {
		return nil, err
	}
	var stored [][]byte
	scanErr := store.Scan([]byte{replicastore.PrefixEpoch}, []byte{replicastore.PrefixEpoch + 1}, func(_, value []byte) bool {
		stored = append(stored, slices.Clone(value))
		return true
	})
	keptCount, encodedAcceptance := len(stored), store.GetValue(replicastore.KeyLossAcceptance)
	if config.DropsUnexecutedEpochs {
		keptEpoch := state.GetMembership().Epoch
		if acceptance, err := checkpoint.ParseLossAcceptance(encodedAcceptance); err == nil {
			keptEpoch = max(keptEpoch, acceptance.EpochOffset)
		}
		keptCount = min(keptCount, int(keptEpoch))
	}
	chain, epochsErr := chain.Extend(0, stored[:keptCount])
	chain, acceptanceErr := chain.RestoreAcceptance(encodedAcceptance, state.GetMembership().Epoch)
	if err := errors.Join(scanErr, epochsErr, acceptanceErr); err != nil {
		return nil, err
	}
	e := &Store{store: store, ledger: state, peers: peers, stored: stored}
	e.setChain(chain)
	if keptCount < len(stored) {
		var dropped verify.Certificate
		if err := json.Unmarshal(stored[keptCount], &dropped); err != nil {
			return nil, err
		}
		e.droppedNote = []byte(dropped.Checkpoint)
		e.CommitChain(store.NewBatch(), chain)
	}
	return e, nil
}

func (e *Store) setChain(chain *epochchain.Chain) {
	e.chain.Store(chain)
	e.peers.SetVoters(chain.GetMembership().GetVoters())
}

// GetChain returns the certified epochs. It is goroutine-safe.
func (e *Store) GetChain() *epochchain.Chain { return e.chain.Load() }

// GetChangeCount returns the number of calls of CommitChain.
func (e *Store) GetChangeCount() uint64 { return e.changeCount }

// GetDroppedNote returns the checkpoint of the first certificate that Config.DropsUnexecutedEpochs has dropped, or nil.
func (e *Store) GetDroppedNote() []byte { return e.droppedNote }

// IsLedgerEpochCertified reports whether the chain has reached the epoch that the ledger is in.
func (e *Store) IsLedgerEpochCertified() bool {
	return e.FindMembership(e.ledger.GetMembership().Epoch) != nil
}

// FindMembership returns the membership of a certified epoch, or nil. It is goroutine-safe.
func (e *Store) FindMembership(epoch uint32) *cluster.Membership {
	return e.GetChain().FindMembership(epoch)
}

// GetActiveMembership returns the membership of the DAG that the replica is in or has just ended.
func (e *Store) GetActiveMembership() *cluster.Membership {
	return e.FindMembership(min(e.ledger.GetMembership().Epoch, e.GetChain().GetMembership().Epoch))
}

// CommitChain adopts next, and commits batch with the certificates of next in place of the stored ones.
func (e *Store) CommitChain(batch kv.Batch, next *epochchain.Chain) {
	keptCount := 0
	for keptCount < min(len(e.stored), len(next.EncodedCertificates)) && bytes.Equal(e.stored[keptCount], next.EncodedCertificates[keptCount]) {
		keptCount++
	}
	formatKey := func(index int) []byte {
		return binary.BigEndian.AppendUint32([]byte{replicastore.PrefixEpoch}, uint32(index+1))
	}
	batch.DeleteRange(formatKey(keptCount), []byte{replicastore.PrefixEpoch + 1})
	for index := keptCount; index < len(next.EncodedCertificates); index++ {
		batch.Put(formatKey(index), next.EncodedCertificates[index])
	}
	e.store.CheckError(batch.Commit())
	e.stored = next.EncodedCertificates
	e.setChain(next)
	e.changeCount++
}

// BuildNextCertificate returns the JSON certificate of the record that ended the chain's last epoch,
// or nil if certified covers no such record.
func (e *Store) BuildNextCertificate(certified checkpoint.Certified) []byte {
	known, indexes := e.GetChain().EncodedCertificates, e.ledger.ListEpochRecords()
	if len(indexes) <= len(known) || certified.Size <= indexes[len(known)] {
		return nil
	}
	index := indexes[len(known)]
	logRange, err := e.ledger.ReadRange(index, 1, certified.Size)
	if !e.store.CheckError(err) {
		return nil
	}
	verified, err := merklelog.VerifyRange(logRange, certified.Size, certified.Root)
	if !e.store.CheckError(err) {
		return nil
	}
	encoded, err := json.Marshal(verify.Certificate{
		Version: verify.CertificateVersion, Record: logRange.Records[0], Index: index,
		InclusionProof: verified.ProveInclusion(index), Checkpoint: string(certified.Note),
	})
	if !e.store.CheckError(err) {
		return nil
	}
	return encoded
}

// BuildCheckpoint describes the ledger after its last commit.
func (e *Store) BuildCheckpoint() checkpoint.Checkpoint {
	membership := e.ledger.GetMembership()
	return checkpoint.Checkpoint{
		Origin: membership.Origin, Epoch: membership.Epoch, Generation: e.GetChain().GetGeneration(),
		CommitIndex: e.ledger.GetCommitIndex(), Size: e.ledger.GetLogSize(), Root: e.ledger.GetLogRoot(),
	}
}

// VerifyNote reports whether a quorum of a certified epoch has signed note in the current log generation.
func (e *Store) VerifyNote(note []byte) (checkpoint.Certified, bool) {
	verified, err := e.GetChain().VerifyNote(note)
	return checkpoint.Certified{Checkpoint: verified, Note: note}, err == nil
}

// VerifySnapshotNote is VerifyNote that also accepts a snapshot from before the accepted commit.
func (e *Store) VerifySnapshotNote(note []byte) (checkpoint.Certified, bool) {
	verified, err := e.GetChain().VerifySnapshotNote(note)
	return checkpoint.Certified{Checkpoint: verified, Note: note}, err == nil
}

// IsBeforeGeneration reports whether the ledger has yet to enter the generation that the replica has adopted.
func (e *Store) IsBeforeGeneration() bool {
	acceptance := e.GetChain().Acceptance
	return acceptance != nil && e.ledger.GetCommitIndex() <= acceptance.CommitIndex
}

// View is the state of a Store as another stage knows it.
type View interface {
	GetChain() *epochchain.Chain
	GetActiveMembership() *cluster.Membership
}
