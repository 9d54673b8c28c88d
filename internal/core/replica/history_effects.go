package replica

import (
	"errors"
	"fmt"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

func (r *Replica) advanceHistory() {
	if r.store.err != nil {
		return
	}
	holderCount := r.peers.countStatuses(r.now, func(status *wire.PeerStatus) bool { return status.CertifiedLogSize > r.ledger.GetLogSize() })
	r.history.checkLog(r.now, r.certifier.latest.Size, r.recovery.listReportedPeers(), holderCount > r.GetMembership().GetFaultLimit())
	// Blocks may not lead to the generation's first commit: this replica's DAG may be from the other
	// side of a fork, or end at an earlier generation, whose acceptance nobody keeps.
	if r.epochs.isBeforeGeneration() && !r.transfer.isRunning() {
		r.startTransfer()
	}
}

func (r *Replica) sendHistoryReport(peer int) {
	r.sendMessage(peer, wrapHistoryReport(r.history.buildReport(r.certifier.latest.Note, r.IsReady())))
}

func (r *Replica) handleHistoryReport(peer int, message Inbound) {
	report := message.Content.GetHistoryReport()
	if !r.history.chargeReport(r.now, peer) {
		return
	}
	// A report that cannot be verified does not count, because it may describe the newest data.
	if _, err := r.applyHistoryReport(report); err == nil && message.ProofError == nil {
		r.history.coldStart.addReport(peer, report.GetIsStarting())
	}
	switch reply := r.history.buildReport(r.certifier.latest.Note, r.IsReady()); {
	case report.GetEpoch() < reply.Epoch:
		reply.EpochCertificates = r.GetEpochCertificates()
		r.sendResponse(peer, wrapHistoryReport(reply))
	case report.GetIsStarting() && !reply.IsStarting:
		r.sendResponse(peer, wrapHistoryReport(reply))
	}
}

// ExchangeHistory takes the checkpoint or the loss acceptance that a client shows, and describes
// this replica's log. It works in every state of the replica. The host must pass an untrusted report
// through Decode first, and call Advance afterwards.
func (r *Replica) ExchangeHistory(report *wire.HistoryReport) (*wire.HistoryState, error) {
	if r.store.err != nil {
		return nil, r.history.describeFailure()
	}
	includesCheckpoints, err := r.applyHistoryReport(report)
	if err != nil {
		return nil, err
	}
	return r.history.describeLog(includesCheckpoints), nil
}

// applyHistoryReport reports whether the log includes every checkpoint of report that is not void.
func (r *Replica) applyHistoryReport(report *wire.HistoryReport) (includesCheckpoints bool, err error) {
	if count := len(report.GetCheckpoints()); count > maxReportedCheckpoints {
		return false, fmt.Errorf("checkpoints has %d entries; the limit is %d", count, maxReportedCheckpoints)
	}
	if err := errors.Join(r.acceptLoss(report.GetLossAcceptance()), r.extendEpochs(report.GetEpochCertificates())); err != nil {
		return false, err
	}
	return r.history.checkShownNotes(report.GetCheckpoints())
}

// extendEpochs adopts the certificates, from epoch 1, that the replica lacks.
func (r *Replica) extendEpochs(encodedCertificates [][]byte) error {
	previous := r.GetMembership()
	err := r.history.extendChain(encodedCertificates)
	r.recovery.discardReplacedReports(previous, r.GetMembership())
	return err
}

// acceptLoss adopts the generation that an encoded loss acceptance starts, if it is a new one. That
// voids every certified checkpoint that the replica has seen, and so releases a halted replica.
func (r *Replica) acceptLoss(encoded []byte) error {
	previous := r.epochs.getChain()
	next, err := previous.AcceptLoss(encoded, r.ledger.GetMembership().Epoch)
	if next == previous {
		return err
	}
	r.transfer.startGeneration()
	r.recovery.discardProvenRounds()
	r.certifier.startGeneration(next.GetGeneration())
	r.recovery.discardReplacedReports(previous.GetMembership(), next.GetMembership())
	r.history.startGeneration(next)
	r.sendHistoryReport(Broadcast)
	return nil
}

// enterGeneration ends the DAG if the ledger is at the commit that the admin has accepted, and saves
// the snapshot from which the next DAG starts. It must follow every commit. A replica that is far
// behind instead gets a later snapshot by state transfer.
func (r *Replica) enterGeneration() {
	position := r.history.checkGenerationStart()
	if position == nil {
		return
	}
	r.leaveConsensus()
	r.ledger.EnterGeneration(r.epochs.getChain().Acceptance.Generation)
	r.saveSnapshot(position)
}
