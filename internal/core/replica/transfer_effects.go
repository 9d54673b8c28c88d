package replica

import (
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// startTransfer also works in a halted replica, because a loss acceptance needs a quorum on one log.
func (e *executor) startTransfer() {
	e.sendMessages(e.transfer.startDownload(e.now, e.GetMembership().GetFaultLimit()))
}

// handleTransferResponse passes a peer's response to the transfer, if it is running.
func (e *executor) handleTransferResponse(peer int, response Inbound) {
	if !e.transfer.isRunning() {
		return
	}
	switch content := response.Content.GetKind().(type) {
	case *wire.PeerMessage_SnapshotOffer:
		switch offer := content.SnapshotOffer; {
		case !e.transfer.screenOffer(e.now, peer, offer.GetCheckpoint()):
		case e.forkDetector.extendChain(offer.EpochCertificates) != nil || response.ProofError != nil:
			e.counters.RejectedResponses++
		case !e.forkDetector.mayFetchSnapshot(offer.Checkpoint):
		default:
			e.applyTransferEffects(e.transfer.addOffer(e.forkDetector.verifyOfferedNote(offer.Checkpoint)))
		}
	case *wire.PeerMessage_SnapshotChunk:
		e.applyTransferEffects(e.transfer.addChunk(e.now, peer, content.SnapshotChunk))
	case *wire.PeerMessage_LogResponse:
		e.applyTransferEffects(e.transfer.addLogResponse(e.now, peer, content.LogResponse))
	}
}

func (e *executor) applyTransferEffects(effects transferEffects) {
	e.countRejection(effects.isRejected)
	if effects.records != nil {
		e.importRecords(effects.records)
	}
	for _, request := range effects.requests {
		e.sendMessage(e.transfer.fetch.peer, request)
	}
	if effects.isComplete {
		e.installSnapshot()
	}
}

func (e *executor) importRecords(verified *merklelog.Range) {
	logSize := e.ledger.GetLogSize()
	if root, _ := verified.FindPrefixRoot(logSize); e.checkTransferRoot(root) {
		e.leaveConsensus()
		e.storeTransferTarget()
		e.store.CheckError(e.ledger.ImportRecords(verified.Records[logSize-verified.FirstIndex:]))
	}
}

// checkTransferRoot halts the replica unless its log has expectedRoot, and so is a prefix of the target's.
func (e *executor) checkTransferRoot(expectedRoot [32]byte) bool {
	isPrefix := e.transfer.checkLogRoot(expectedRoot)
	if !isPrefix {
		e.forkDetector.haltOnConflict(newCheckpointConflict(e.epochs.BuildCheckpoint(), e.transfer.target))
	}
	return isPrefix
}

func (e *executor) installSnapshot() {
	target, body := e.transfer.target, e.transfer.body
	if !e.checkTransferRoot(target.Root) {
		return
	}
	e.transfer.stopDownload()
	e.leaveConsensus()
	if !e.store.CheckError(e.ledger.InstallSnapshot(body)) {
		return
	}
	e.requestSync()
	e.counters.StateTransfers++
	e.addBallotRequests(e.voting.AdoptSnapshot())
	e.adoptSnapshot()
	e.certifier.adoptCertified(target)
	e.storeCertified()
	e.snapshots.pruneReplacedSnapshots()
	e.startEpoch()
}
