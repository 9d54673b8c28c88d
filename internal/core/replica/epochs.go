package replica

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/verify"
)

// findMembership returns the membership of a certified epoch, or nil. It is goroutine-safe.
func (r *Replica) findMembership(epoch uint32) *cluster.Membership {
	return r.epochs.Load().FindMembership(epoch)
}

// GetMembership returns the newest certified membership, whose keys the host must accept.
func (r *Replica) GetMembership() *cluster.Membership { return r.epochs.Load().GetMembership() }

// GetEpochCertificates returns the JSON certificates of the epoch records, from epoch 1.
func (r *Replica) GetEpochCertificates() [][]byte { return r.epochs.Load().EncodedCertificates }

// getActiveMembership returns the membership of the DAG that the replica is in or has just ended.
func (r *Replica) getActiveMembership() *cluster.Membership {
	return r.findMembership(min(r.ledger.GetMembership().Epoch, r.GetMembership().Epoch))
}

// loadEpochs restores the stored epochs and generation.
func (r *Replica) loadEpochs() error {
	chain, err := epochchain.New(r.config.Cluster, r.config.Committee)
	if err != nil {
		return err
	}
	var stored [][]byte
	scanErr := r.store.Scan([]byte{prefixEpoch}, []byte{prefixEpoch + 1}, func(_, value []byte) bool {
		stored = append(stored, slices.Clone(value))
		return true
	})
	chain, epochsErr := chain.Extend(0, stored)
	chain, acceptanceErr := chain.AcceptLoss(r.getValue(keyLossAcceptance), r.ledger.GetMembership().Epoch)
	if err := errors.Join(scanErr, epochsErr, acceptanceErr); err != nil {
		return err
	}
	r.epochs.Store(chain)
	return nil
}

// extendEpochs verifies and stores the certificates, from epoch 1, that the chain lacks.
func (r *Replica) extendEpochs(encodedCertificates [][]byte) error {
	previous := r.epochs.Load()
	next, err := previous.Extend(0, encodedCertificates)
	if next != previous {
		r.commitChain(r.store.NewBatch(), next)
		// The certificate holds a checkpoint too. It fails only if it is of a later generation.
		_, _ = r.checkShownNote([]byte(next.Certificates[len(next.Certificates)-1].Checkpoint))
	}
	return err
}

// commitChain adopts next, and commits batch with the certificates of next in place of the stored ones.
func (r *Replica) commitChain(batch kv.Batch, next *epochchain.Chain) {
	batch.DeleteRange([]byte{prefixEpoch}, []byte{prefixEpoch + 1})
	for index, encoded := range next.EncodedCertificates {
		batch.Put(binary.BigEndian.AppendUint32([]byte{prefixEpoch}, uint32(index+1)), encoded)
	}
	r.checkStorageError(batch.Commit())
	r.discardReplacedReports(r.GetMembership(), next.GetMembership())
	r.epochs.Store(next)
}

// certifyEpoch extends the chain if certified covers the record that ended the chain's last epoch.
func (r *Replica) certifyEpoch(certified Certified) {
	known, indexes := r.GetEpochCertificates(), r.ledger.ListEpochRecords()
	if len(indexes) <= len(known) || certified.Size <= indexes[len(known)] {
		return
	}
	index := indexes[len(known)]
	logRange, err := r.ledger.ReadRange(index, 1, certified.Size)
	if !r.checkStorageError(err) {
		return
	}
	verified, err := merklelog.VerifyRange(logRange, certified.Size, certified.Root)
	if !r.checkStorageError(err) {
		return
	}
	encoded, err := json.Marshal(verify.Certificate{
		Version: verify.CertificateVersion, Record: logRange.Records[0], Index: index,
		InclusionProof: verified.ProveInclusion(index), Checkpoint: string(certified.Note),
	})
	if r.checkStorageError(err) {
		r.checkStorageError(r.extendEpochs(append(slices.Clip(known), encoded)))
	}
}
