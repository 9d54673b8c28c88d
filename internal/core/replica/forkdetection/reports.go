package forkdetection

import (
	"errors"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// historyReportInterval separates the reports of a replica that is neither starting nor halted.
	historyReportInterval = 4 * peering.TickInterval
	// minHistoryReportInterval bounds the signature checks that one peer causes.
	minHistoryReportInterval = peering.TickInterval / 10
	// MaxReportedCheckpoints bounds those of one report.
	MaxReportedCheckpoints = 2
)

type historyReporter struct {
	nextReportTime time.Duration
	// notes holds the largest certified note as of the last two ticks. A ready replica reports the
	// older one, so that a peer that follows the commits closely never counts as behind.
	notes [2][]byte
	// nextReceiveTimes holds, for each peer, the time before which its reports are ignored.
	nextReceiveTimes map[int]time.Duration
}

// AdvanceTick reports whether a history report to all peers is due.
func (d *Detector) AdvanceTick(now time.Duration, maySign bool) (isReportDue bool) {
	d.reporter.notes = [2][]byte{d.reporter.notes[1], d.guard.largest.Note}
	if now < d.reporter.nextReportTime && maySign {
		return false
	}
	d.reporter.nextReportTime = now + historyReportInterval
	return true
}

// chargeReport reports whether minHistoryReportInterval has passed since the last report of peer that was processed.
func (d *Detector) chargeReport(now time.Duration, peer int) bool {
	if nextTime, found := d.reporter.nextReceiveTimes[peer]; found && now < nextTime {
		return false
	}
	d.reporter.nextReceiveTimes[peer] = now + minHistoryReportInterval
	return true
}

// AdmitReport takes the unsigned content of a report from peer. Unless it returns false, the caller must verify and
// apply the proofs and checkpoints of report, and then call RecordReport.
func (d *Detector) AdmitReport(now time.Duration, peer int, report *wire.HistoryReport) bool {
	d.peerLogs.confirmingPeers.SetMember(peer, replicaset.Set(report.GetPrefixPeers()).Contains(d.coldStart.self))
	d.peerLogs.refutingPeers.SetMember(peer, replicaset.Set(report.GetDivergedPeers()).Contains(d.coldStart.self))
	d.coldStart.haltedPeers.SetMember(peer, report.GetIsAwaitingLossAcceptance() && d.peers.IsVoter(peer))
	if !d.chargeReport(now, peer) {
		return false
	}
	d.addPeerLog(peer, report)
	return true
}

// RecordReport counts report for the cold start. One that cannot be verified does not count, because it may describe the newest data.
func (d *Detector) RecordReport(peer int, report *wire.HistoryReport, proofError error, isApplied bool) {
	d.checkForkProof(report.GetForkProof())
	if isApplied && proofError == nil && d.peers.IsVoter(peer) {
		d.coldStart.addReport(peer, report)
		if delete(d.coldStart.inheritedGenerations, peer); d.hasOnlyAcceptedRecords(report) {
			d.coldStart.inheritedGenerations[peer] = report.GetSignedGeneration()
		}
	}
	d.outdatedPeers.SetMember(peer, errors.Is(proofError, epochchain.ErrRetiredSigners) && d.peers.IsVoter(peer))
}

// RemovePeer follows the loss of the connection to peer.
func (d *Detector) RemovePeer(peer int) {
	d.peerLogs.removePeer(peer)
	d.coldStart.haltedPeers.Remove(peer)
}

// ConfirmClient tells the cold start that the log includes the checkpoints that clientKey has shown.
func (d *Detector) ConfirmClient(clientKey []byte) {
	if !d.HasCompletedColdStart() {
		d.coldStart.confirmedClientKeys[string(clientKey)] = true
	}
}

// SetShownSize makes the payers an absent party of the cold start while the log has fewer than size records.
// Nothing proves size, but absent parties matter only if neither a quorum has intact disks nor more than f peers are running.
func (d *Detector) SetShownSize(size uint64) { d.coldStart.shownSize = size }

// BuildReport includes both sides of a fork, so that the replicas on either side halt.
// latestNote is the newest certified note of the executed log.
func (d *Detector) BuildReport(latestNote []byte, isReady bool) *wire.HistoryReport {
	own := d.getOwnLog()
	report := &wire.HistoryReport{
		LossAcceptance: d.epochs.GetChain().EncodedAcceptance, Epoch: d.epochs.GetChain().GetMembership().Epoch, IsStarting: !d.HasCompletedColdStart(), EpochOffset: new(uint32(0)),
		IsDiskRestored: d.coldStart.isDiskRestored(), LogSize: own.Size, LogRoot: own.Root[:], PrefixPeers: uint64(d.peerLogs.prefixPeers),
		IsAwaitingLossAcceptance: d.coldStart.problem != nil || errors.Is(d.GetProblem(), errLossEndorsed), LogGeneration: d.ledger.GetGeneration(),
		SignedGeneration: d.getSignedGeneration(), DivergedPeers: uint64(d.peerLogs.divergedPeers), ForkProof: d.buildForkProof(),
	}
	switch conflict := d.guard.conflict; {
	case conflict != nil && conflict.CertifiedCheckpoint == string(d.guard.largest.Note):
		report.Checkpoints = [][]byte{latestNote, d.guard.largest.Note}
	case conflict != nil:
		report.Checkpoints = [][]byte{d.guard.largest.Note, []byte(conflict.CertifiedCheckpoint)}
	case isReady && d.reporter.notes[0] != nil:
		report.Checkpoints = [][]byte{d.reporter.notes[0]}
	default:
		report.Checkpoints = [][]byte{d.guard.largest.Note}
	}
	report.Checkpoints = slices.DeleteFunc(report.Checkpoints, func(note []byte) bool { return len(note) == 0 })
	return report
}

// DescribeLog builds the answer to a client's report.
func (d *Detector) DescribeLog(includesCheckpoints bool) *wire.HistoryState {
	chain := d.epochs.GetChain()
	state := &wire.HistoryState{LossAcceptance: chain.EncodedAcceptance, IncludesCheckpoints: includesCheckpoints, LogSize: d.ledger.GetLogSize(), Epoch: chain.GetEpoch()}
	if root := d.ledger.GetLogRoot(); !d.ledger.IsImporting() {
		state.CommitIndex, state.LogRoot, state.LogGeneration = d.ledger.GetCommitIndex(), root[:], d.ledger.GetGeneration()
	}
	if problem := d.GetProblem(); problem != nil {
		state.Problem, state.HaltCause = problem.Error(), classifyProblem(problem)
	}
	return state
}
