package replica

import (
	"math"
	"time"

	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// startEpoch starts the DAG of the ledger's epoch, from the ledger's last snapshot, once that
// epoch is certified. Waiting for the certificate means that every certificate of the new epoch
// can be traced to cluster.json.
func (r *Replica) startEpoch() {
	if r.dag.isRunning() || r.ledger.IsImporting() || !r.epochs.isLedgerEpochCertified() {
		return
	}
	r.store.checkError(r.dag.startCore(r.now, r.ledger.GetStartPosition()))
	for peer := range r.peers {
		if peer != r.self {
			r.dag.core.SetConnected(peer, r.peers[peer].connected)
		}
	}
	r.applyLedgerState()
	r.proposer.requeueUndelivered(math.MaxUint64)
	r.broadcastStatus()
}

// stopOrdering discards the DAG, at the end of an epoch or before a state transfer.
func (r *Replica) stopOrdering() {
	r.dag.stopCore()
	r.proposer.hasDeliveredBlock = false
}

// tickOrdering repeats the messages that may have been lost.
func (r *Replica) tickOrdering() {
	// While rounds are fast, the status travels with a block.
	if r.now-r.proposer.lastBlockTime >= tickInterval/2 || r.proposer.lastBlockTime == 0 {
		r.broadcastStatus()
	}
	for peer := range r.peers {
		r.sendMessages(r.recovery.requestReport(peer))
		r.sendMessages(r.server.serveSnapshotChunks(r.now, peer))
	}
	r.sendMessages(r.catchUp.probeChannels(r.now))
}

// receiveOrderingMessage passes a message of the current DAG to consensus.
func (r *Replica) receiveOrderingMessage(peer int, message Inbound) {
	if !r.dag.isRunning() {
		return
	}
	r.catchUp.countReceivedBytes(peer, message.Content.SizeVT())
	switch content := message.Content.GetKind().(type) {
	case *wire.PeerMessage_Block:
		r.dag.core.AddBlock(r.now, peer, message.Block)
	case *wire.PeerMessage_Acknowledgement:
		if parsed, err := block.ParseAcknowledgement(content.Acknowledgement, len(r.peers)); err == nil && parsed.Signer == peer {
			r.dag.core.AddAcknowledgement(r.now, parsed)
		}
	case *wire.PeerMessage_RoundCertificate:
		r.countRejection(r.catchUp.addCertificate(r.now, peer, content.RoundCertificate))
	case *wire.PeerMessage_SyncResponse:
		r.catchUp.addResponse(r.now, peer, content.SyncResponse)
	case *wire.PeerMessage_ConflictingHeader:
		r.dag.core.CompareHeader(content.ConflictingHeader)
	}
}

// getOrderingDeadline returns the time at which ordering needs an Advance without any input.
func (r *Replica) getOrderingDeadline() time.Duration {
	if !r.dag.isRunning() {
		return consensus.NoDeadline
	}
	return min(r.dag.core.GetDeadline(r.now), r.catchUp.deadline)
}

// isOrderingLive reports whether an item that this replica queues now would be ordered without delay.
func (r *Replica) isOrderingLive() bool {
	return r.canAcknowledge() && !r.dag.isStalled(r.now) && !r.dag.isOverdue(r.now, r.proposer.lastBlockTime)
}

// isCaughtUp reports whether the replica follows its peers by blocks, and so needs no state transfer.
func (r *Replica) isCaughtUp() bool {
	return r.dag.isRunning() && !r.dag.isStalled(r.now) && !r.catchUp.isFarBehind(r.now) && r.recovery.hasRecovered() && !r.epochs.isBeforeGeneration()
}

func (r *Replica) broadcastStatus() {
	r.lastStatusTime = r.now
	r.sendMessage(Broadcast, r.buildStatus())
}

func (r *Replica) buildStatus() *wire.PeerMessage {
	return &wire.PeerMessage{Kind: &wire.PeerMessage_Status{Status: &wire.PeerStatus{
		Epoch:               r.epochs.getActiveMembership().Epoch,
		HighestRound:        r.dag.getRound(),
		CertifiedLogSize:    r.certifier.latest.Size,
		SnapshotCommitIndex: r.certifier.snapshot.CommitIndex,
		RetainedEpoch:       r.blocks.retained.epoch,
		RetainedRound:       r.blocks.retained.round,
	}}}
}

func (r *Replica) advanceCatchUp() {
	if r.dag.isRunning() {
		r.dag.core.SetRelayedPeerCount(r.hostState.RelayedPeerCount)
	}
	r.sendMessages(r.catchUp.advanceState(r.now, r.recovery.hasRecovered(), r.history.isLogCurrent()))
	if !r.transfer.isRunning() && r.catchUp.needsTransfer(r.now, !r.recovery.isReady() && r.counters.StateTransfers < maxOptionalTransfers) {
		r.startTransfer()
	}
}

func (r *Replica) advanceRecovery() {
	if r.recovery.hasRecovered() || !r.history.hasCompletedColdStart() || r.ledger.IsImporting() {
		return
	}
	// A replica that has executed the last commit of an epoch is past all rounds of that epoch.
	// It must recover there too, because the next epoch cannot start without its signature.
	r.recovery.advanceCollection(r.now, epochRound{r.ledger.GetMembership().Epoch, r.dag.getQuorumRound()})
}

// leaveConsensus precedes any change to the ledger that does not come from a commit.
func (r *Replica) leaveConsensus() {
	r.stopOrdering()
	r.recovery.revokeReadiness()
	r.certifier.discardPending()
}
