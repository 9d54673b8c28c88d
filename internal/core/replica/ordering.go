package replica

import (
	"math"
	"time"

	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// ordering is the part of a Replica that produces the commit sequence.
type ordering struct {
	// core is nil while records are imported, and between the end of an epoch and the
	// certificate of that end.
	core     *consensus.Core
	blocks   *blockStore
	peers    []peerState
	mempool  mempool
	proposer proposer
	recovery recovery
	catchUp  catchUp
	// isExecutionDeferred is set if the last Advance returned before it executed a commit.
	isExecutionDeferred bool
	// accusedAt holds the time of the last accusation of each replica.
	accusedAt map[int]time.Duration
}

// openOrdering loads the ordering state from the store.
func (r *Replica) openOrdering() (err error) {
	size := r.config.Consensus.ReplicaCount
	if r.blocks, err = openBlockStore(r.store, r.ledger, size); err != nil {
		return err
	}
	r.peers, r.mempool, r.accusedAt = newPeerStates(size), newMempool(), map[int]time.Duration{}
	for peer := range r.peers {
		r.peers[peer].lastHeardTime = r.now
	}
	r.catchUp = newCatchUp(size, r.self)
	return r.loadRecovery()
}

// startEpoch starts the DAG of the ledger's epoch, from the ledger's last snapshot, once that
// epoch is certified. Waiting for the certificate means that every certificate of the new epoch
// can be traced to cluster.json.
func (r *Replica) startEpoch() {
	if r.core == nil && !r.ledger.IsImporting() && r.findMembership(r.ledger.GetMembership().Epoch) != nil {
		r.startOrdering(r.ledger.GetStartPosition())
	}
}

// startOrdering starts the DAG of the active epoch after position, with the stored blocks.
func (r *Replica) startOrdering(position *wire.ConsensusPosition) {
	membership := r.getActiveMembership()
	r.core = consensus.New(r.now, r.config.Consensus, membership, position)
	first := epochRound{membership.Epoch, r.core.GetGarbageRound() + 1}
	r.checkStorageError(r.blocks.scanRounds(first, func(certificate block.RoundCertificate, blocks []*block.Block) {
		r.core.RestoreRound(r.now, certificate, blocks)
	}))
	for peer := range r.peers {
		if peer != r.self {
			r.core.SetConnected(peer, r.peers[peer].connected)
		}
	}
	r.updateExclusions()
	r.requeueUndelivered(math.MaxUint64)
	r.broadcastStatus()
}

// stopOrdering discards the DAG, at the end of an epoch or before a state transfer.
func (r *Replica) stopOrdering() {
	r.counters = r.addOrderingCounters(r.counters)
	r.core = nil
	r.proposer.hasDeliveredBlock = false
}

// tickOrdering repeats the messages that may have been lost.
func (r *Replica) tickOrdering() {
	// While rounds are fast, the status travels with a block.
	if r.now-r.proposer.lastBlockTime >= tickInterval/2 || r.proposer.lastBlockTime == 0 {
		r.broadcastStatus()
	}
	for peer := range r.peers {
		r.requestRecoveryReport(peer)
		r.serveSnapshotChunks(peer)
	}
	r.probeSyncChannels()
}

// receiveOrderingMessage passes a message of the current DAG to consensus.
func (r *Replica) receiveOrderingMessage(peer int, message Inbound) {
	if r.core == nil {
		return
	}
	switch content := message.Content.GetKind().(type) {
	case *wire.PeerMessage_Block:
		r.core.AddBlock(r.now, peer, message.Block)
	case *wire.PeerMessage_Acknowledgement:
		if parsed, err := block.ParseAcknowledgement(content.Acknowledgement, len(r.peers)); err == nil && parsed.Signer == peer {
			r.core.AddAcknowledgement(r.now, parsed)
		}
	case *wire.PeerMessage_RoundCertificate:
		r.handleRoundCertificate(peer, content.RoundCertificate)
	case *wire.PeerMessage_SyncResponse:
		r.catchUp.channels[peer].recordResponse(r.now, content.SyncResponse, r.core.GetQuorumRound())
	case *wire.PeerMessage_ConflictingHeader:
		r.core.CompareHeader(content.ConflictingHeader)
	}
}

// getOrderingDeadline returns the time at which ordering needs an Advance without any input.
func (r *Replica) getOrderingDeadline() time.Duration {
	if r.core == nil {
		return consensus.NoDeadline
	}
	return min(r.core.GetDeadline(r.now), r.catchUp.deadline)
}

// addOrderingCounters adds the events of the current DAG to counters.
func (r *Replica) addOrderingCounters(counters Counters) Counters {
	if r.core != nil {
		counters.LeaderTimeouts += r.core.GetLeaderTimeoutCount()
		counters.SkippedSlots += r.core.GetSkippedSlotCount()
	}
	return counters
}

// isOrderingLive reports whether an item that this replica queues now would be ordered without delay.
func (r *Replica) isOrderingLive() bool {
	return r.canAcknowledge() && !r.isStalled() && !r.isOverdue(r.proposer.lastBlockTime)
}

// isCaughtUp reports whether the replica follows its peers by blocks, and so needs no state transfer.
func (r *Replica) isCaughtUp() bool {
	return r.core != nil && !r.isStalled() && !r.isFarBehind() && r.hasRecovered()
}

// getSilenceDuration returns the time since the last message of peer, or since Open.
func (r *Replica) getSilenceDuration(peer int) time.Duration {
	if peer == r.self {
		return 0
	}
	return r.now - r.peers[peer].lastHeardTime
}

// GetRound returns the highest round that the replica has completed in its current epoch. Recovery
// relies on it being at least the round before the last own block, also while there is no DAG.
func (r *Replica) GetRound() (round uint64) {
	if own := getHeaderRound(r.blocks.highest[r.self]); own.epoch == r.getActiveMembership().Epoch && own.round > 0 {
		round = own.round - 1
	}
	if r.core != nil {
		round = max(round, r.core.GetQuorumRound())
	}
	return round
}
