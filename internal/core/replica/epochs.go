package replica

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/verify"
)

// epochChain holds the certified epochs. It is immutable, so that Decode can read it without
// the host's lock. It is ahead of the ledger when a peer or the operator supplied certificates,
// and one epoch behind it between an epoch's last commit and the certificate of that commit.
type epochChain struct {
	// memberships is indexed by epoch.
	memberships []*cluster.Membership
	// certificates[k] certifies the record that began epoch k+1; encoded[k] is its JSON.
	certificates []verify.Certificate
	encoded      [][]byte
}

func (c *epochChain) findMembership(epoch uint32) *cluster.Membership {
	if int(epoch) >= len(c.memberships) {
		return nil
	}
	return c.memberships[epoch]
}

// findMembership returns the membership of a certified epoch, or nil. It is goroutine-safe.
func (r *Replica) findMembership(epoch uint32) *cluster.Membership {
	return r.epochs.Load().findMembership(epoch)
}

// GetMembership returns the newest certified membership, whose keys the host must accept.
func (r *Replica) GetMembership() *cluster.Membership {
	memberships := r.epochs.Load().memberships
	return memberships[len(memberships)-1]
}

// GetEpochCertificates returns the JSON certificates of the epoch records, from epoch 1.
func (r *Replica) GetEpochCertificates() [][]byte { return r.epochs.Load().encoded }

// getActiveMembership returns the membership of the DAG that the replica is in or has just ended.
func (r *Replica) getActiveMembership() *cluster.Membership {
	chain := r.epochs.Load()
	return chain.memberships[min(int(r.ledger.GetMembership().Epoch), len(chain.memberships)-1)]
}

func (r *Replica) loadEpochs() error {
	genesis, err := r.config.Cluster.NewMembership(r.config.Committee)
	if err != nil {
		return err
	}
	r.epochs.Store(&epochChain{memberships: []*cluster.Membership{genesis}})
	var stored [][]byte
	err = r.store.Scan([]byte{prefixEpoch}, []byte{prefixEpoch + 1}, func(_, value []byte) bool {
		stored = append(stored, slices.Clone(value))
		return true
	})
	if err != nil {
		return err
	}
	if err := r.extendEpochs(stored); err != nil {
		return err
	}
	return r.extendEpochs(r.config.EpochCertificates)
}

// extendEpochs verifies and stores the certificates, from epoch 1, that the chain lacks.
func (r *Replica) extendEpochs(encodedCertificates [][]byte) error {
	for {
		chain := r.epochs.Load()
		epoch := len(chain.memberships)
		if epoch > len(encodedCertificates) {
			return nil
		}
		var certificate verify.Certificate
		if err := json.Unmarshal(encodedCertificates[epoch-1], &certificate); err != nil {
			return fmt.Errorf("certificate of epoch %d: %w", epoch, err)
		}
		membership, err := verify.AdvanceEpoch(chain.memberships[epoch-1], &certificate)
		if err != nil {
			return fmt.Errorf("certificate of epoch %d: %w", epoch, err)
		}
		// A peer's encoding may hold line breaks or padding, which nothing above has verified.
		certificate.Epochs = nil
		encoded, err := json.Marshal(certificate)
		if err != nil {
			return fmt.Errorf("certificate of epoch %d: %w", epoch, err)
		}
		r.putValue(binary.BigEndian.AppendUint32([]byte{prefixEpoch}, uint32(epoch)), encoded)
		r.discardReplacedReports(chain.memberships[epoch-1], membership)
		r.epochs.Store(&epochChain{
			memberships:  append(slices.Clip(chain.memberships), membership),
			certificates: append(slices.Clip(chain.certificates), certificate),
			encoded:      append(slices.Clip(chain.encoded), encoded),
		})
	}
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
