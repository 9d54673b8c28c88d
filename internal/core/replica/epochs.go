package replica

import (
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

// epochStore holds the certified epochs and the log generation. It is ahead of the ledger when a peer
// or the operator has supplied certificates, and one epoch behind it between an epoch's last commit
// and the certificate of that commit.
type epochStore struct {
	store  *replicastore.FailStop
	ledger *ledger.Ledger
	peers  peering.Table
	// chain is atomic because Decode reads it without the host's lock.
	chain atomic.Pointer[epochchain.Chain]
	// changeCount counts the changes of chain.
	changeCount uint64
	// droppedNote is the checkpoint of the first certificate that Config.DropsUnexecutedEpochs has dropped, or nil.
	droppedNote []byte
}

// openEpochStore restores the stored epochs and generation.
func openEpochStore(config Config, store *replicastore.FailStop, state *ledger.Ledger, peers peering.Table) (*epochStore, error) {
	chain, err := epochchain.New(config.Cluster, config.Committee)
	if err != nil {
		return nil, err
	}
	var stored [][]byte
	scanErr := store.Scan([]byte{replicastore.PrefixEpoch}, []byte{replicastore.PrefixEpoch + 1}, func(_, value []byte) bool {
		stored = append(stored, slices.Clone(value))
		return true
	})
	keptCount := len(stored)
	if config.DropsUnexecutedEpochs {
		keptCount = min(keptCount, int(state.GetMembership().Epoch))
	}
	chain, epochsErr := chain.Extend(0, stored[:keptCount])
	chain, acceptanceErr := chain.RestoreAcceptance(store.GetValue(replicastore.KeyLossAcceptance), state.GetMembership().Epoch)
	if err := errors.Join(scanErr, epochsErr, acceptanceErr); err != nil {
		return nil, err
	}
	e := &epochStore{store: store, ledger: state, peers: peers}
	e.setChain(chain)
	if keptCount < len(stored) {
		var dropped verify.Certificate
		if err := json.Unmarshal(stored[keptCount], &dropped); err != nil {
			return nil, err
		}
		e.droppedNote = []byte(dropped.Checkpoint)
		e.commitChain(store.NewBatch(), chain)
	}
	return e, nil
}

func (e *epochStore) setChain(chain *epochchain.Chain) {
	e.chain.Store(chain)
	e.peers.SetVoters(chain.GetMembership().GetVoters())
}

func (e *epochStore) getChain() *epochchain.Chain { return e.chain.Load() }

// isLedgerEpochCertified reports whether the chain has reached the epoch that the ledger is in.
func (e *epochStore) isLedgerEpochCertified() bool {
	return e.findMembership(e.ledger.GetMembership().Epoch) != nil
}

// findMembership returns the membership of a certified epoch, or nil. It is goroutine-safe.
func (e *epochStore) findMembership(epoch uint32) *cluster.Membership {
	return e.getChain().FindMembership(epoch)
}

// getActiveMembership returns the membership of the DAG that the replica is in or has just ended.
func (e *epochStore) getActiveMembership() *cluster.Membership {
	return e.findMembership(min(e.ledger.GetMembership().Epoch, e.getChain().GetMembership().Epoch))
}

// commitChain adopts next, and commits batch with the certificates of next in place of the stored ones.
func (e *epochStore) commitChain(batch kv.Batch, next *epochchain.Chain) {
	batch.DeleteRange([]byte{replicastore.PrefixEpoch}, []byte{replicastore.PrefixEpoch + 1})
	for index, encoded := range next.EncodedCertificates {
		batch.Put(binary.BigEndian.AppendUint32([]byte{replicastore.PrefixEpoch}, uint32(index+1)), encoded)
	}
	e.store.CheckError(batch.Commit())
	e.setChain(next)
	e.changeCount++
}

// buildNextCertificate returns the JSON certificate of the record that ended the chain's last epoch,
// or nil if certified covers no such record.
func (e *epochStore) buildNextCertificate(certified checkpoint.Certified) []byte {
	known, indexes := e.getChain().EncodedCertificates, e.ledger.ListEpochRecords()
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

// buildCheckpoint describes the ledger after its last commit.
func (e *epochStore) buildCheckpoint() checkpoint.Checkpoint {
	membership := e.ledger.GetMembership()
	return checkpoint.Checkpoint{
		Origin: membership.Origin, Epoch: membership.Epoch, Generation: e.getChain().GetGeneration(),
		CommitIndex: e.ledger.GetCommitIndex(), Size: e.ledger.GetLogSize(), Root: e.ledger.GetLogRoot(),
	}
}

func (e *epochStore) verifyNote(note []byte) (checkpoint.Certified, bool) {
	verified, err := e.getChain().VerifyNote(note)
	return checkpoint.Certified{Checkpoint: verified, Note: note}, err == nil
}

// verifySnapshotNote is verifyNote that also accepts a snapshot from before the accepted commit.
func (e *epochStore) verifySnapshotNote(note []byte) (checkpoint.Certified, bool) {
	verified, err := e.getChain().VerifySnapshotNote(note)
	return checkpoint.Certified{Checkpoint: verified, Note: note}, err == nil
}

// isBeforeGeneration reports whether the ledger has yet to enter the generation that the replica has adopted.
func (e *epochStore) isBeforeGeneration() bool {
	acceptance := e.getChain().Acceptance
	return acceptance != nil && e.ledger.GetCommitIndex() <= acceptance.CommitIndex
}
