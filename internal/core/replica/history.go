package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// historyReportInterval separates the reports of a replica that is neither starting nor halted.
	historyReportInterval = 4 * tickInterval
	// minHistoryReportInterval and maxReportedCheckpoints bound the signature checks that one peer causes.
	minHistoryReportInterval = tickInterval / 10
	maxReportedCheckpoints   = 2
	// MaxHistoryReportBytes has space for the certificates of several hundred epochs.
	MaxHistoryReportBytes = 1 << 20
)

// history is the part of a Replica that keeps its committee on one log, whichever disks the
// operator has restored.
type history struct {
	guard     logGuard
	coldStart coldStart
	reporter  historyReporter
	// logProgress watches the executed size while it is below a certified one, and
	// certificationProgress watches the certified size while it is below the executed one.
	logProgress, certificationProgress stallDetector
}

type historyReporter struct {
	nextReportTime time.Duration
	// notes holds the largest certified note as of the last two ticks. A ready replica reports the
	// older one, so that a peer that follows the commits closely never counts as behind.
	notes [2][]byte
	// nextReceiveTimes holds, for each peer, the time before which its reports are ignored.
	nextReceiveTimes map[int]time.Duration
}

// loadHistory restores the checkpoints that bind this replica, and a conflict that has halted it.
func (r *Replica) loadHistory() error {
	r.guard.ledger, r.coldStart.wait, r.reporter.nextReceiveTimes = r.ledger, r.config.ColdStartWait, map[int]time.Duration{}
	if text := r.getValue(keySignedCheckpoint); text != nil {
		signed, err := checkpoint.ParseText(text)
		if err != nil {
			return fmt.Errorf("the stored signed checkpoint is corrupt: %w", err)
		}
		r.guard.unreplayed = &signed
	}
	if certified, isValid := r.verifyNote(r.getValue(keyLargestNote)); isValid {
		r.guard.raiseLargest(certified)
	}
	if encoded := r.getValue(keyConflict); encoded != nil {
		if err := json.Unmarshal(encoded, &r.guard.conflict); err != nil {
			return fmt.Errorf("the stored conflict is corrupt: %w", err)
		}
	}
	return nil
}

// hasCompletedColdStart reports whether the replica has heard from its peers, and has since
// reached every checkpoint that anyone has shown to it. Recovery completes only afterwards.
func (r *Replica) hasCompletedColdStart() bool { return r.coldStart.state == coldStartComplete }

// IsInColdStartWait reports whether a quorum is running and the replica waits for the remaining peers.
func (r *Replica) IsInColdStartWait() bool { return r.coldStart.state == coldStartAwaitingAll }

// maySign reports whether the replica may sign blocks and acknowledgements.
func (r *Replica) maySign() bool {
	return r.hasCompletedColdStart() && r.hasRecovered() && r.GetLogProblem() == nil && !r.isBeforeGeneration()
}

// isLogCurrent reports whether the log includes everything that is known to be signed.
func (r *Replica) isLogCurrent() bool {
	return r.guard.getState() == logConsistent && !r.isBeforeGeneration()
}

// advanceHistory checks the commits that have been executed since its last call.
func (r *Replica) advanceHistory() {
	if r.err != nil {
		return
	}
	if signed, err := r.guard.checkReplay(); r.checkStorageError(err) && signed != nil {
		r.failReplay(*signed)
	}
	if isContradicted, err := r.guard.checkLargest(); r.checkStorageError(err) && isContradicted {
		r.haltOnConflict(newCheckpointConflict(r.buildCheckpoint(), r.guard.largest))
	}
	logSize, certifiedSize := r.ledger.GetLogSize(), r.certifier.latest.Size
	hasCaughtUp := r.isLogCurrent()
	r.logProgress.observeSize(r.now, logSize, !hasCaughtUp)
	r.certificationProgress.observeSize(r.now, certifiedSize, certifiedSize < logSize)
	if !r.hasCompletedColdStart() {
		r.coldStart.advanceState(r.now, r.GetMembership(), r.countKnownPeers(), hasCaughtUp)
	}
	// Blocks may not lead to the generation's first commit: this replica's DAG may be from the other
	// side of a fork, or end at an earlier generation, whose acceptance nobody keeps.
	if r.isBeforeGeneration() && r.transfer == nil {
		r.startTransfer()
	}
}

func (r *Replica) countKnownPeers() int {
	count := 0
	for peer := range r.GetMembership().GetSize() {
		if r.coldStart.reportedPeers.Contains(peer) && r.hasRecoveryReport(peer) {
			count++
		}
	}
	return count
}

func (r *Replica) raiseLargestCertified(certified Certified) {
	if r.guard.raiseLargest(certified) {
		r.putValue([]byte{keyLargestNote}, certified.Note)
	}
}

func (r *Replica) tickHistory() {
	r.reporter.notes = [2][]byte{r.reporter.notes[1], r.guard.largest.Note}
	if r.now >= r.reporter.nextReportTime || !r.maySign() {
		r.reporter.nextReportTime = r.now + historyReportInterval
		r.sendHistoryReport(Broadcast)
	}
}

func (r *Replica) sendHistoryReport(peer int) {
	r.sendMessage(peer, wrapHistoryReport(r.buildHistoryReport()))
}

func wrapHistoryReport(report *wire.HistoryReport) *wire.PeerMessage {
	return &wire.PeerMessage{Kind: &wire.PeerMessage_HistoryReport{HistoryReport: report}}
}

// buildHistoryReport includes both sides of a fork, so that the replicas on either side halt.
func (r *Replica) buildHistoryReport() *wire.HistoryReport {
	report := &wire.HistoryReport{
		LossAcceptance: r.epochs.Load().EncodedAcceptance, Epoch: r.GetMembership().Epoch, IsStarting: !r.hasCompletedColdStart(),
	}
	switch conflict := r.guard.conflict; {
	case conflict != nil && conflict.CertifiedCheckpoint == string(r.guard.largest.Note):
		report.Checkpoints = [][]byte{r.certifier.latest.Note, r.guard.largest.Note}
	case conflict != nil:
		report.Checkpoints = [][]byte{r.guard.largest.Note, []byte(conflict.CertifiedCheckpoint)}
	case r.IsReady() && r.reporter.notes[0] != nil:
		report.Checkpoints = [][]byte{r.reporter.notes[0]}
	default:
		report.Checkpoints = [][]byte{r.guard.largest.Note}
	}
	report.Checkpoints = slices.DeleteFunc(report.Checkpoints, func(note []byte) bool { return len(note) == 0 })
	return report
}

func (r *Replica) handleHistoryReport(peer int, report *wire.HistoryReport) {
	if nextTime, found := r.reporter.nextReceiveTimes[peer]; found && r.now < nextTime {
		return
	}
	r.reporter.nextReceiveTimes[peer] = r.now + minHistoryReportInterval
	// A report that cannot be verified does not count, because it may describe the newest data.
	if _, err := r.applyHistoryReport(report); err == nil {
		r.coldStart.addReport(peer, report.GetIsStarting())
	}
	switch reply := r.buildHistoryReport(); {
	case report.GetEpoch() < reply.Epoch:
		reply.EpochCertificates = r.GetEpochCertificates()
		r.sendResponse(peer, wrapHistoryReport(reply))
	case report.GetIsStarting() && !reply.IsStarting:
		r.sendResponse(peer, wrapHistoryReport(reply))
	}
}

// ExchangeHistory takes the checkpoint or the loss acceptance that a client shows, and describes
// this replica's log. It works in every state of the replica. The host must call Advance afterwards.
func (r *Replica) ExchangeHistory(report *wire.HistoryReport) (*wire.HistoryState, error) {
	if r.err != nil {
		return nil, r.describeFailure()
	}
	includesCheckpoints, err := r.applyHistoryReport(report)
	if err != nil {
		return nil, err
	}
	chain := r.epochs.Load()
	state := &wire.HistoryState{LossAcceptance: chain.EncodedAcceptance, IncludesCheckpoints: includesCheckpoints, LogSize: r.ledger.GetLogSize()}
	if root := r.ledger.GetLogRoot(); !r.ledger.IsImporting() {
		state.CommitIndex, state.LogRoot = r.ledger.GetCommitIndex(), root[:]
		state.EpochDigests = chain.ListEpochDigests(r.ledger.GetMembership().Epoch)
	}
	if problem := r.GetLogProblem(); problem != nil {
		state.Problem = problem.Error()
	}
	return state, nil
}

// applyHistoryReport reports whether the log includes every checkpoint of report that is not void.
func (r *Replica) applyHistoryReport(report *wire.HistoryReport) (includesCheckpoints bool, err error) {
	if count := len(report.GetCheckpoints()); count > maxReportedCheckpoints {
		return false, fmt.Errorf("checkpoints has %d entries; the limit is %d", count, maxReportedCheckpoints)
	}
	if err := errors.Join(r.acceptLoss(report.GetLossAcceptance()), r.extendEpochs(report.GetEpochCertificates())); err != nil {
		return false, err
	}
	includesCheckpoints = true
	for index, note := range report.GetCheckpoints() {
		state, err := r.checkShownNote(note)
		if err != nil {
			return false, fmt.Errorf("checkpoints[%d]: %w", index, err)
		}
		includesCheckpoints = includesCheckpoints && state == logConsistent
	}
	return includesCheckpoints, nil
}

// checkShownNote verifies the signatures of note only if it says something new, which is rare.
func (r *Replica) checkShownNote(note []byte) (logState, error) {
	chain := r.epochs.Load()
	asserted, err := checkpoint.ParseUnverified(note)
	if err != nil || asserted.Generation < chain.GetGeneration() {
		return logConsistent, err
	}
	state, err := r.guard.compareLog(asserted)
	if !r.checkStorageError(err) {
		return state, err
	}
	isNewConflict := state == logConflicting && r.guard.conflict == nil && r.guard.unreplayed == nil
	if state == logConsistent || !isNewConflict && asserted.Size <= r.guard.largest.Size {
		return state, nil
	}
	if _, err := chain.VerifyNote(note); err != nil {
		return state, err
	}
	if isNewConflict {
		r.haltOnConflict(newCheckpointConflict(r.buildCheckpoint(), Certified{asserted, note}))
	} else if r.guard.conflict == nil {
		r.raiseLargestCertified(Certified{asserted, note})
	}
	return state, nil
}
