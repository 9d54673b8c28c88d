package replica

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/lorvane/quorate/internal/core/replica/forkdetection"
	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func (e *executor) advanceHistory() {
	if e.store.GetError() != nil {
		return
	}
	e.forkDetector.AdvanceState(e.now, e.certifier.GetLatest().Size, e.getProgress().reportedPeers)
	// Blocks may not lead to the generation's first commit: this replica's DAG may be from the other
	// side of a fork, or end at an earlier generation, whose acceptance nobody keeps.
	if e.epochs.IsBeforeGeneration() && !e.transfer.IsRunning() {
		// The replay must first reach any void record, which then halts the replica. An import would fail on it.
		if isReplaying, err := e.ledger.HasUnreplayedRecords(e.ledger.GetLogSize()); e.store.CheckError(err) && !isReplaying {
			e.startTransfer()
		}
	}
}

func (e *executor) sendHistoryReport(peer int) {
	report := e.forkDetector.BuildReport(e.certifier.GetLatest().Note, e.IsReady())
	report.VerifiedRange = encodeVerifiedRange(e.getOwnVerifiedRange())
	e.sendMessage(peer, wrapHistoryReport(report))
}

func (e *executor) handleHistoryReport(peer int, message Inbound) {
	report := message.Content.GetHistoryReport()
	e.peerRanges.byReplica[peer] = decodeVerifiedRange(report.GetVerifiedRange())
	if !e.forkDetector.AdmitReport(e.now, peer, report) {
		return
	}
	_, err := e.applyHistoryReport(report)
	e.forkDetector.RecordReport(peer, report, message.ProofError, err == nil)
	switch reply := e.forkDetector.BuildReport(e.certifier.GetLatest().Note, e.IsReady()); {
	case report.GetEpoch() < reply.Epoch:
		chain := e.epochs.GetChain()
		chain.SetReportedPage(reply, chain.SelectReplyPage(report))
		e.sendResponse(peer, wrapHistoryReport(reply))
	case report.GetIsStarting() && !reply.IsStarting:
		e.sendResponse(peer, wrapHistoryReport(reply))
	}
}

// ExchangeHistory takes the checkpoint or the loss acceptance that a client shows, and describes
// this replica's log. It works in every state of the replica. The host must pass an untrusted report
// through Decode first, and call Advance afterwards.
func (e *executor) ExchangeHistory(report *wire.HistoryReport) (*wire.HistoryState, error) {
	if e.store.GetError() != nil {
		return nil, e.forkDetector.DescribeFailure()
	}
	includesCheckpoints, err := e.applyHistoryReport(report)
	if err != nil {
		return nil, err
	}
	state := e.forkDetector.DescribeLog(includesCheckpoints)
	if report.GetIsDrafting() {
		e.forkDetector.DescribeHaltedLog(state)
	}
	return state, nil
}

// ConfirmClient tells the cold start that ExchangeHistory has found the checkpoints of clientKey in the log.
func (e *executor) ConfirmClient(clientKey []byte) { e.forkDetector.ConfirmClient(clientKey) }

// SetShownSize tells the cold start how many records the clients' payments feeds have covered; see forkdetection.Detector.SetShownSize.
func (e *executor) SetShownSize(size uint64) { e.forkDetector.SetShownSize(size) }

// EndorseLoss returns the replica's signature on acceptance, or nil; see forkdetection.Detector.EndorseLoss.
// The host must save acceptance durably for Config.EndorsedLoss before it reveals the signature.
func (e *executor) EndorseLoss(acceptance *checkpoint.LossAcceptance) []byte {
	return e.forkDetector.EndorseLoss(acceptance, e.config.Key)
}

// GetLossAcceptance returns the JSON loss acceptance that started the log generation, or nil in generation 0.
func (e *executor) GetLossAcceptance() []byte { return e.epochs.GetChain().EncodedAcceptance }

// applyHistoryReport reports whether the log includes every checkpoint of report that is not void.
func (e *executor) applyHistoryReport(report *wire.HistoryReport) (includesCheckpoints bool, err error) {
	if count := len(report.GetCheckpoints()); count > forkdetection.MaxReportedCheckpoints {
		return false, fmt.Errorf("checkpoints has %d entries; the limit is %d", count, forkdetection.MaxReportedCheckpoints)
	}
	if err := errors.Join(e.acceptLoss(report.GetLossAcceptance()), e.forkDetector.ExtendChain(report.GetEpochOffset(), report.GetEpochCertificates())); err != nil {
		return false, err
	}
	return e.forkDetector.CheckShownNotes(report.GetCheckpoints())
}

// acceptLoss adopts the generation that an encoded loss acceptance starts, if it is a new one. That
// voids every certified checkpoint that the replica has seen, and so releases a halted replica.
func (e *executor) acceptLoss(encoded []byte) error {
	previous := e.epochs.GetChain()
	next, err := previous.AcceptLoss(encoded, e.ledger.GetMembership().Epoch)
	if err != nil && !errors.Is(err, epochchain.ErrRetiredSigners) && bytes.Equal(encoded, e.config.TrustedAcceptance) {
		next, err = previous.RestoreAcceptance(encoded, e.ledger.GetMembership().Epoch)
	}
	if next == previous {
		return err
	}
	if err := epochchain.CheckAcceptanceForm(next.Acceptance, e.ledger.GetRules().Version); err != nil {
		return err
	}
	e.transfer.StartGeneration()
	e.forkDetector.StartGeneration(next)
	e.certifier.StartGeneration(next.GetGeneration())
	e.sendHistoryReport(peering.Broadcast)
	return nil
}

// enterGeneration ends the DAG if the ledger is at the commit that the admin has accepted, and saves
// the snapshot from which the next DAG starts. It must follow every commit. A replica that is far
// behind instead gets a later snapshot by state transfer.
func (e *executor) enterGeneration() {
	position, keptRecords, needsTransfer := e.forkDetector.CheckGenerationStart()
	if needsTransfer && len(e.commits) > 0 {
		e.leaveConsensus()
	}
	if position == nil {
		return
	}
	e.leaveConsensus()
	if keptRecords != nil || e.epochs.GetChain().Acceptance.DiscardsAttempts {
		if !e.store.CheckError(e.ledger.AppendKeptRecords(keptRecords)) {
			return
		}
		e.addBallotRequests(e.voting.AdoptSnapshot())
	}
	chain := e.epochs.GetChain()
	var lostEpochRecords [][]byte
	for epoch := e.ledger.GetMembership().Epoch; epoch < chain.Acceptance.GetLastKeptEpoch(); epoch++ {
		lostEpochRecords = append(lostEpochRecords, chain.Certificates[epoch].Record)
	}
	if e.store.CheckError(e.ledger.EnterGeneration(chain.GetGeneration(), lostEpochRecords, chain.Acceptance.RevokedClientKeys)) {
		e.saveSnapshot(position)
	}
}
