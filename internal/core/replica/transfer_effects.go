package replica

import (
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// startTransfer also works in a halted replica, because a loss acceptance needs a quorum on one log.
func (r *Replica) startTransfer() {
	r.sendMessages(r.transfer.startDownload(r.GetMembership().GetFaultLimit()))
}

// handleTransferResponse passes a peer's response to the transfer, if it is running.
func (r *Replica) handleTransferResponse(peer int, response Inbound) {
	if !r.transfer.isRunning() {
		return
	}
	switch content := response.Content.GetKind().(type) {
	case *wire.PeerMessage_SnapshotOffer:
		switch offer := content.SnapshotOffer; {
		case !r.transfer.screenOffer(r.now, peer, offer.GetCheckpoint()):
		case r.extendEpochs(offer.EpochCertificates) != nil || response.ProofError != nil:
			r.counters.RejectedResponses++
		default:
			r.applyTransferEffects(r.transfer.addOffer(r.epochs.verifyNote(offer.Checkpoint)))
		}
	case *wire.PeerMessage_SnapshotChunk:
		r.applyTransferEffects(r.transfer.addChunk(r.now, peer, content.SnapshotChunk))
	case *wire.PeerMessage_LogResponse:
		r.applyTransferEffects(r.transfer.addLogResponse(r.now, peer, content.LogResponse))
	}
}

func (r *Replica) applyTransferEffects(effects transferEffects) {
	r.countRejection(effects.isRejected)
	if effects.records != nil {
		r.importRecords(effects.records)
	}
	for _, request := range effects.requests {
		r.sendMessage(r.transfer.fetch.peer, request)
	}
	if effects.isComplete {
		r.installSnapshot()
	}
}

func (r *Replica) importRecords(verified *merklelog.Range) {
	logSize := r.ledger.GetLogSize()
	if root, _ := verified.FindPrefixRoot(logSize); r.checkTransferRoot(root) {
		r.leaveConsensus()
		r.store.checkError(r.ledger.ImportRecords(verified.Records[logSize-verified.FirstIndex:]))
	}
}

// checkTransferRoot halts the replica unless its log has expectedRoot, and so is a prefix of the target's.
func (r *Replica) checkTransferRoot(expectedRoot [32]byte) bool {
	isPrefix := r.transfer.checkLogRoot(expectedRoot)
	if !isPrefix {
		r.history.haltOnConflict(newCheckpointConflict(r.epochs.buildCheckpoint(), r.transfer.target))
	}
	return isPrefix
}

func (r *Replica) installSnapshot() {
	target, body := r.transfer.target, r.transfer.body
	if !r.checkTransferRoot(target.Root) {
		return
	}
	r.transfer.stopDownload()
	r.leaveConsensus()
	if !r.store.checkError(r.ledger.InstallSnapshot(body)) {
		return
	}
	r.counters.StateTransfers++
	r.addBallotRequests(r.voting.CloseSkippedSubjects())
	r.adoptSnapshot()
	r.certifier.adoptCertified(target)
	r.storeCertified()
	r.snapshots.pruneReplacedSnapshots()
	r.startEpoch()
}
