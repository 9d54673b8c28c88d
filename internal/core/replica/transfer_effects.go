package replica

import (
	"bytes"

	"github.com/lorvane/quorate/internal/core/replica/replicastore"
	"github.com/lorvane/quorate/internal/core/replica/statesync"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// startTransfer also works in a halted replica, because a loss acceptance needs a quorum on one log.
func (e *executor) startTransfer() {
	e.sendMessages(e.transfer.StartDownload(e.now, e.GetMembership().GetFaultLimit()))
}

// handleTransferResponse passes a peer's response to the transfer, if it is running.
func (e *executor) handleTransferResponse(peer int, response Inbound) {
	if !e.transfer.IsRunning() {
		return
	}
	switch content := response.Content.GetKind().(type) {
	case *wire.PeerMessage_SnapshotOffer:
		switch offer := content.SnapshotOffer; {
		case !e.transfer.ScreenOffer(e.now, peer, offer.GetCheckpoint()):
		case e.forkDetector.ExtendChain(offer.EpochOffset, offer.EpochCertificates) != nil || response.ProofError != nil:
			e.counters.RejectedResponses++
		case !e.forkDetector.MayFetchSnapshot(offer.Checkpoint):
		default:
			e.applyTransferEffects(e.transfer.AddOffer(e.forkDetector.VerifyOfferedNote(offer.Checkpoint)))
		}
	case *wire.PeerMessage_SnapshotChunk:
		e.applyTransferEffects(e.transfer.AddChunk(e.now, peer, content.SnapshotChunk))
	case *wire.PeerMessage_LogResponse:
		e.applyTransferEffects(e.transfer.AddLogResponse(e.now, peer, content.LogResponse))
	}
}

func (e *executor) applyTransferEffects(effects statesync.Effects) {
	e.countRejection(effects.IsRejected)
	if effects.Records != nil {
		e.importRecords(effects.Records)
	}
	e.sendMessages(effects.Requests)
	if effects.IsComplete {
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
	isPrefix := e.transfer.CheckLogRoot(expectedRoot)
	if !isPrefix {
		target, _ := e.transfer.GetTarget()
		e.forkDetector.HaltOnCheckpoint(e.epochs.BuildCheckpoint(), target)
	}
	return isPrefix
}

func (e *executor) installSnapshot() {
	target, body := e.transfer.GetTarget()
	if !e.checkTransferRoot(target.Root) {
		return
	}
	e.transfer.StopDownload()
	e.leaveConsensus()
	if !e.store.CheckError(e.ledger.InstallSnapshot(body)) {
		return
	}
	e.requestSync()
	e.counters.StateTransfers++
	e.addBallotRequests(e.voting.AdoptSnapshot())
	e.adoptSnapshot()
	e.certifier.AdoptCertified(target)
	e.storeCertified()
	e.snapshots.pruneReplacedSnapshots()
	e.startEpoch()
}

// storeTransferTarget must precede the import of records. An importing replica signs nothing, so its peers may be
// unable to certify another snapshot. With the stored target it needs only their records, which they keep for ever.
func (e *executor) storeTransferTarget() {
	if target, body := e.transfer.GetTarget(); !bytes.Equal(e.store.GetValue(replicastore.KeyTransferNote), target.Note) {
		e.store.CheckError(e.ledger.StageSnapshot(target.CommitIndex, body))
		e.store.PutValue([]byte{replicastore.KeyTransferNote}, target.Note)
	}
}

// resumeTransfer continues the import of an earlier incarnation. If its target is void, or a migration has begun
// the import, the transfer awaits an offer.
func (e *executor) resumeTransfer() {
	e.startTransfer()
	target, isValid := e.epochs.VerifyNote(e.store.GetValue(replicastore.KeyTransferNote))
	if !isValid {
		return
	}
	if isResumed, err := e.transfer.ResumeDownload(target); e.store.CheckError(err) && isResumed {
		e.forkDetector.RaiseLargestCertified(target)
	}
}
