package replica

import (
	"time"

	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// startTransfer also works in a halted replica, because a loss acceptance needs a quorum on one log.
func (r *Replica) startTransfer() {
	if !r.hasUnextendableLog {
		r.transfer = &transfer{faultLimit: r.GetMembership().GetFaultLimit(), fetch: fetcher{peer: r.self}, offerTimes: map[int]time.Duration{}}
		r.requestSnapshotOffers()
	}
}

func (r *Replica) requestSnapshotOffers() {
	if r.transfer != nil && r.transfer.state != transferFetchingRecords {
		request := &wire.PeerMessage_SnapshotOfferRequest{SnapshotOfferRequest: &wire.SnapshotOfferRequest{}}
		r.sendMessage(Broadcast, &wire.PeerMessage{Kind: request})
	}
}

// isAhead reports whether installing the snapshot would move the ledger forward.
func (r *Replica) isAhead(snapshot checkpoint.Checkpoint) bool {
	return snapshot.StateLength > 0 && snapshot.Size >= r.ledger.GetLogSize() &&
		(snapshot.CommitIndex > r.ledger.GetCommitIndex() || r.ledger.IsImporting())
}

// handleTransferResponse passes a peer's response to the running transfer, if there is one.
func (r *Replica) handleTransferResponse(peer int, response *wire.PeerMessage) {
	t := r.transfer
	if t == nil {
		return
	}
	switch content := response.GetKind().(type) {
	case *wire.PeerMessage_SnapshotOffer:
		r.handleSnapshotOffer(peer, content.SnapshotOffer)
	case *wire.PeerMessage_SnapshotChunk:
		r.applyTransferEffects(t.addChunk(r.now, peer, content.SnapshotChunk))
	case *wire.PeerMessage_LogResponse:
		if r.isAhead(t.target.Checkpoint) {
			r.applyTransferEffects(t.addRecords(r.now, peer, content.LogResponse.GetRange(), r.ledger.GetLogSize()))
		}
	}
}

func (r *Replica) handleSnapshotOffer(peer int, offer *wire.SnapshotOffer) {
	t := r.transfer
	claimed, err := checkpoint.ParseUnverified(offer.GetCheckpoint())
	if err != nil || claimed.CommitIndex <= t.offered.CommitIndex || !r.isAhead(claimed) {
		return
	}
	if last, found := t.offerTimes[peer]; found && r.now-last < tickInterval/2 {
		return
	}
	t.offerTimes[peer] = r.now
	if r.extendEpochs(offer.EpochCertificates) == nil {
		if certified, isValid := r.verifyNote(offer.Checkpoint); isValid {
			t.offered = certified
			return
		}
	}
	r.counters.RejectedResponses++
}

func (r *Replica) advanceTransfer() {
	t := r.transfer
	if t == nil {
		return
	}
	t.expireTurn(r.now)
	target := t.offered
	if t.state == transferFetchingRecords {
		target = t.target
	}
	switch {
	case r.isCaughtUp() && !r.isBeforeGeneration() || r.hasUnextendableLog:
		// A peer still had the blocks, or the log can no longer be extended.
		r.transfer = nil
	case target.Note == nil:
	case !r.isAhead(target.Checkpoint):
		r.transfer = nil
	case t.state == transferFetchingRecords && r.ledger.GetLogSize() == target.Size:
		r.installSnapshot()
	case r.selectPeer(&t.fetch):
		// Every peer is asked in turn, whatever its status: the honest signers of the target hold
		// its data, but faulty peers may be the only ones that know it to be certified.
		r.applyTransferEffects(t.startTurn(r.now, r.ledger.GetLogSize()))
	}
}

func (r *Replica) applyTransferEffects(effects transferEffects) {
	if effects.isRejected {
		r.counters.RejectedResponses++
	}
	if effects.records != nil {
		r.importRecords(effects.records)
	}
	for _, request := range effects.requests {
		r.sendMessage(r.transfer.fetch.peer, request)
	}
}

func (r *Replica) importRecords(verified *merklelog.Range) {
	logSize := r.ledger.GetLogSize()
	if root, _ := verified.FindPrefixRoot(logSize); r.checkTransferRoot(root) {
		r.leaveConsensus()
		r.checkStorageError(r.ledger.ImportRecords(verified.Records[logSize-verified.FirstIndex:]))
	}
}

// checkTransferRoot halts the replica unless its log has expectedRoot, and so is a prefix of the target's.
func (r *Replica) checkTransferRoot(expectedRoot [32]byte) bool {
	if r.ledger.GetLogRoot() != expectedRoot {
		r.hasUnextendableLog = true
		r.haltOnConflict(newCheckpointConflict(r.buildCheckpoint(), r.transfer.target))
	}
	return !r.hasUnextendableLog
}

// leaveConsensus precedes any change to the ledger that does not come from a commit.
func (r *Replica) leaveConsensus() {
	r.stopOrdering()
	r.ready = false
	r.certifier.pending = nil
}

func (r *Replica) installSnapshot() {
	target, body := r.transfer.target, r.transfer.body
	if !r.checkTransferRoot(target.Root) {
		return
	}
	r.transfer = nil
	r.leaveConsensus()
	if !r.checkStorageError(r.ledger.InstallSnapshot(body)) {
		return
	}
	r.counters.StateTransfers++
	r.snapshots = nil
	r.closeSkippedSubjects()
	r.adoptSnapshot()
	r.certifier.adoptCertified(target)
	r.storeCertified()
	r.pruneBefore(r.snapshots[0])
	r.startEpoch()
}
