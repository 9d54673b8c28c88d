package replica

import (
	"fmt"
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
	// accusedAt holds the time of the last accusation of each replica.
	accusedAt map[int]time.Duration
	// lastCommit is the time of the last commit, or of the start of the DAG.
	lastCommit time.Duration
}

// openOrdering loads the ordering state from the store.
func (r *Replica) openOrdering() (err error) {
	size := r.config.Consensus.ReplicaCount
	if r.blocks, err = openBlockStore(r.store, r.ledger, size); err != nil {
		return err
	}
	r.peers, r.mempool, r.accusedAt, r.lastCommit = newPeerStates(size), newMempool(), map[int]time.Duration{}, r.now
	for peer := range r.peers {
		r.peers[peer].lastHeardTime = r.now
	}
	r.catchUp.fetch.peer = r.self
	return r.loadRecovery()
}

// startOrdering starts the DAG of the active epoch after position, with the stored blocks.
func (r *Replica) startOrdering(position *wire.ConsensusPosition) {
	r.core = consensus.New(r.config.Consensus, position)
	r.catchUp.committedRound, r.lastCommit = position.GetCommittedRound(), r.now
	r.catchUp.fetch.abandonPeer()
	r.checkStorageError(r.blocks.scanBlocks(r.getActiveMembership().Epoch, r.core.GetGarbageRound()+1, func(round uint64, encoded []byte) bool {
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

// stopOrdering discards the DAG, at the end of an epoch or before a state transfer.
func (r *Replica) stopOrdering() {
	r.counters = r.addOrderingCounters(r.counters)
	r.core = nil
	r.proposer.lastBlock, r.proposer.hasDeliveredBlock = nil, false
}

// tickOrdering repeats the messages that may have been lost.
func (r *Replica) tickOrdering() {
	if !r.isProposingSteadily() {
		r.sendOwnBlock(Broadcast)
		r.broadcastStatus()
	}
	r.requestRecoveryReports()
}

// getOrderingDeadline returns the time at which ordering needs an Advance without any input.
func (r *Replica) getOrderingDeadline() time.Duration {
	if !r.canPropose() {
		return consensus.NoDeadline
	}
	return r.core.GetDeadline()
}

// addOrderingCounters adds the events of the current DAG to counters.
func (r *Replica) addOrderingCounters(counters Counters) Counters {
	if r.core != nil {
		counters.LeaderTimeouts += r.core.GetLeaderTimeoutCount()
		counters.SkippedSlots += r.core.GetSkippedSlotCount()
	}
	return counters
}

// hasRecovered reports whether this incarnation has caught up far enough to sign.
func (r *Replica) hasRecovered() bool { return r.recovery.isComplete }

// isOrderingLive reports whether an item that this replica queues now would be ordered without delay.
func (r *Replica) isOrderingLive() bool { return r.canPropose() && !r.isStalled() }

// isCaughtUp reports whether the replica follows its peers by blocks, and so needs no state transfer.
func (r *Replica) isCaughtUp() bool {
	return r.core != nil && !r.isStalled() && !r.isBehind(fetchLagRounds) && r.recovery.isComplete
}

// getSilenceDuration returns the time since the last message of peer, or since Open.
func (r *Replica) getSilenceDuration(peer int) time.Duration {
	if peer == r.self {
		return 0
	}
	return r.now - r.peers[peer].lastHeardTime
}
