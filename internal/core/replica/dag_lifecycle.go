package replica

import (
	"fmt"

	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/protocol/block"
)

// startEpoch starts the DAG of the ledger's epoch, from the ledger's last snapshot, once that
// epoch is certified. Waiting for the certificate means that every certificate of the new epoch
// can be traced to cluster.json.
func (r *Replica) startEpoch() {
	if r.core != nil || r.ledger.IsImporting() {
		return
	}
	epoch := r.ledger.GetMembership().Epoch
	if r.epochs.Load().findMembership(epoch) == nil {
		return
	}
	position := r.ledger.GetPosition()
	r.core = consensus.New(r.config.Consensus, position)
	r.catchUp.committedRound = position.GetCommittedRound()
	r.checkStorageError(r.blocks.scanBlocks(epoch, r.core.GetGarbageRound()+1, func(round uint64, encoded []byte) bool {
		stored, err := block.Decode(encoded)
		if err != nil {
			return r.checkStorageError(fmt.Errorf("stored block of round %d is corrupt: %w", round, err))
		}
		r.core.RestoreBlock(r.now, stored)
		// After a full restart, each author may be the only holder of its block of the last round.
		if stored.Author == r.self {
			r.proposer.lastBlock = stored
		}
		return true
	}))
	for peer := range r.peers {
		if peer != r.self {
			r.core.SetConnected(peer, r.peers[peer].connected)
		}
	}
	r.updateExclusions()
	r.startProposing()
	r.requeueUndelivered()
	r.broadcastStatus()
}

func (r *Replica) stopEpoch() {
	r.counters = r.GetCounters()
	r.core = nil
	r.proposer.lastBlock = nil
}
