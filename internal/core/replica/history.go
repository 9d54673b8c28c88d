package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// historyReportInterval separates the reports of a replica that is neither starting nor halted.
	historyReportInterval = 4 * tickInterval
	// minHistoryReportInterval and maxReportedCheckpoints bound the signature checks that one peer causes.
	minHistoryReportInterval = tickInterval / 10
	maxReportedCheckpoints   = 2
)

// history keeps the committee on one log, whichever disks the operator has restored.
type history struct {
	store *failStopStore
	// log is the block log, which is synced far more often than store.
	log    kv.Store
	ledger *ledger.Ledger
	epochs *epochStore

	guard     logGuard
	coldStart coldStart
	reporter  historyReporter
	// logProgress watches the executed size while it is below a certified one, and
	// certificationProgress watches the certified size while it is below the executed one.
	logProgress, certificationProgress stallDetector
	// needsSync is set once a conflict, an epoch or a loss acceptance has been stored, until takeSyncRequest.
	needsSync bool
}

type historyReporter struct {
	nextReportTime time.Duration
	// notes holds the largest certified note as of the last two ticks. A ready replica reports the
	// older one, so that a peer that follows the commits closely never counts as behind.
	notes [2][]byte
	// nextReceiveTimes holds, for each peer, the time before which its reports are ignored.
	nextReceiveTimes map[int]time.Duration
}

func newHistory(coldStartWait time.Duration, store *failStopStore, log kv.Store, state *ledger.Ledger, epochs *epochStore) *history {
	return &history{
		store: store, log: log, ledger: state, epochs: epochs, guard: logGuard{ledger: state},
		coldStart: coldStart{wait: coldStartWait}, reporter: historyReporter{nextReceiveTimes: map[int]time.Duration{}},
	}
}

// takeSyncRequest reports whether a write since its last call must be durable before any further message.
func (h *history) takeSyncRequest() bool {
	needsSync := h.needsSync
	h.needsSync = false
	return needsSync
}

// storeSignedCheckpoint records the checkpoint text that the replay of the next incarnation must reproduce.
func (h *history) storeSignedCheckpoint(text []byte) {
	h.putLogValue(keySignedCheckpoint, text)
}

func (h *history) getLogValue(key byte) []byte {
	value, err := h.log.Get([]byte{key})
	h.store.checkError(err)
	return value
}

// putLogValue writes nothing after a failure, because value may follow from a write that has failed.
func (h *history) putLogValue(key byte, value []byte) {
	if h.store.err == nil {
		batch := h.log.NewBatch()
		batch.Put([]byte{key}, value)
		h.store.checkError(batch.Commit())
	}
}

// loadState restores the checkpoints that bind this replica, and a conflict that has halted it.
func (h *history) loadState() error {
	if text := h.getLogValue(keySignedCheckpoint); text != nil {
		signed, err := checkpoint.ParseText(text)
		if err != nil {
			return fmt.Errorf("the stored signed checkpoint is corrupt: %w", err)
		}
		h.guard.unreplayed = &signed
	}
	if certified, isValid := h.epochs.verifyNote(h.getLogValue(keyLargestNote)); isValid {
		h.guard.raiseLargest(certified)
	}
	if encoded := h.store.getValue(keyConflict); encoded != nil {
		if err := json.Unmarshal(encoded, &h.guard.conflict); err != nil {
			return fmt.Errorf("the stored conflict is corrupt: %w", err)
		}
	}
	return nil
}

// hasCompletedColdStart reports whether the replica has heard from its peers, and has since
// reached every checkpoint that anyone has shown to it. Recovery completes only afterwards.
func (h *history) hasCompletedColdStart() bool { return h.coldStart.state == coldStartComplete }

// isLogCurrent reports whether the log includes everything that is known to be signed.
func (h *history) isLogCurrent() bool {
	return h.guard.getState() == logConsistent && !h.epochs.isBeforeGeneration()
}

// checkLog checks the commits that have been executed since its last call. recoveryReporters holds
// the peers that have reported their highest round. hasHonestHolder means that more than f peers have
// further records, so that this replica only lags and must not report a loss.
func (h *history) checkLog(now time.Duration, certifiedSize uint64, recoveryReporters replicaset.Set, hasHonestHolder bool) {
	if signed, err := h.guard.checkReplay(); h.store.checkError(err) && signed != nil {
		h.failReplay(*signed)
	}
	if isContradicted, err := h.guard.checkLargest(); h.store.checkError(err) && isContradicted {
		h.haltOnConflict(newCheckpointConflict(h.epochs.buildCheckpoint(), h.guard.largest))
	}
	logSize := h.ledger.GetLogSize()
	hasCaughtUp := h.isLogCurrent()
	h.logProgress.observeSize(now, logSize, !hasCaughtUp && !hasHonestHolder)
	h.certificationProgress.observeSize(now, certifiedSize, certifiedSize < logSize)
	if !h.hasCompletedColdStart() {
		h.coldStart.advanceState(now, h.epochs.getChain().GetMembership(), recoveryReporters, hasCaughtUp)
	}
}

func (h *history) raiseLargestCertified(certified Certified) {
	if h.guard.raiseLargest(certified) {
		h.putLogValue(keyLargestNote, certified.Note)
	}
}

// advanceTick reports whether a history report to all peers is due.
func (h *history) advanceTick(now time.Duration, maySign bool) (isReportDue bool) {
	h.reporter.notes = [2][]byte{h.reporter.notes[1], h.guard.largest.Note}
	if now < h.reporter.nextReportTime && maySign {
		return false
	}
	h.reporter.nextReportTime = now + historyReportInterval
	return true
}

// chargeReport reports whether minHistoryReportInterval has passed since the last report of peer that was processed.
func (h *history) chargeReport(now time.Duration, peer int) bool {
	if nextTime, found := h.reporter.nextReceiveTimes[peer]; found && now < nextTime {
		return false
	}
	h.reporter.nextReceiveTimes[peer] = now + minHistoryReportInterval
	return true
}

func wrapHistoryReport(report *wire.HistoryReport) *wire.PeerMessage {
	return &wire.PeerMessage{Kind: &wire.PeerMessage_HistoryReport{HistoryReport: report}}
}

// buildReport includes both sides of a fork, so that the replicas on either side halt.
// latestNote is the newest certified note of the executed log.
func (h *history) buildReport(latestNote []byte, isReady bool) *wire.HistoryReport {
	report := &wire.HistoryReport{
		LossAcceptance: h.epochs.getChain().EncodedAcceptance, Epoch: h.epochs.getChain().GetMembership().Epoch, IsStarting: !h.hasCompletedColdStart(),
	}
	switch conflict := h.guard.conflict; {
	case conflict != nil && conflict.CertifiedCheckpoint == string(h.guard.largest.Note):
		report.Checkpoints = [][]byte{latestNote, h.guard.largest.Note}
	case conflict != nil:
		report.Checkpoints = [][]byte{h.guard.largest.Note, []byte(conflict.CertifiedCheckpoint)}
	case isReady && h.reporter.notes[0] != nil:
		report.Checkpoints = [][]byte{h.reporter.notes[0]}
	default:
		report.Checkpoints = [][]byte{h.guard.largest.Note}
	}
	report.Checkpoints = slices.DeleteFunc(report.Checkpoints, func(note []byte) bool { return len(note) == 0 })
	return report
}

// describeLog builds the answer to a client's report.
func (h *history) describeLog(includesCheckpoints bool) *wire.HistoryState {
	chain := h.epochs.getChain()
	state := &wire.HistoryState{LossAcceptance: chain.EncodedAcceptance, IncludesCheckpoints: includesCheckpoints, LogSize: h.ledger.GetLogSize()}
	if root := h.ledger.GetLogRoot(); !h.ledger.IsImporting() {
		state.CommitIndex, state.LogRoot = h.ledger.GetCommitIndex(), root[:]
		state.EpochDigests = chain.ListEpochDigests(h.ledger.GetMembership().Epoch)
	}
	if problem := h.getProblem(); problem != nil {
		state.Problem = problem.Error()
	}
	return state
}

// checkShownNotes reports whether the log includes the checkpoint of every note that is not void.
func (h *history) checkShownNotes(notes [][]byte) (includesCheckpoints bool, err error) {
	includesCheckpoints = true
	for index, note := range notes {
		state, err := h.checkShownNote(note)
		if err != nil {
			return false, fmt.Errorf("checkpoints[%d]: %w", index, err)
		}
		includesCheckpoints = includesCheckpoints && state == logConsistent
	}
	return includesCheckpoints, nil
}

// checkShownNote verifies the signatures of note only if it says something new, which is rare.
func (h *history) checkShownNote(note []byte) (logState, error) {
	chain := h.epochs.getChain()
	asserted, err := checkpoint.ParseUnverified(note)
	if err != nil || asserted.Generation < chain.GetGeneration() {
		return logConsistent, err
	}
	state, err := h.guard.compareLog(asserted)
	if !h.store.checkError(err) {
		return state, err
	}
	isNewConflict := state == logConflicting && h.guard.conflict == nil && h.guard.unreplayed == nil
	if state == logConsistent || !isNewConflict && asserted.Size <= h.guard.largest.Size {
		return state, nil
	}
	if _, err := chain.VerifyNote(note); err != nil {
		return state, err
	}
	if isNewConflict {
		h.haltOnConflict(newCheckpointConflict(h.epochs.buildCheckpoint(), Certified{asserted, note}))
	} else if h.guard.conflict == nil {
		h.raiseLargestCertified(Certified{asserted, note})
	}
	return state, nil
}

// extendChain verifies and stores the certificates, from epoch 1, that the chain lacks.
func (h *history) extendChain(encodedCertificates [][]byte) error {
	previous := h.epochs.getChain()
	next, err := previous.Extend(0, encodedCertificates)
	if next != previous {
		h.epochs.commitChain(h.store.NewBatch(), next)
		h.needsSync = true
		// The certificate holds a checkpoint too. It fails only if it is of a later generation.
		_, _ = h.checkShownNote([]byte(next.Certificates[len(next.Certificates)-1].Checkpoint))
	}
	return err
}
