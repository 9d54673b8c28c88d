package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/replica/epochstore"
	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/core/replica/replicastore"
	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// historyReportInterval separates the reports of a replica that is neither starting nor halted.
	historyReportInterval = 4 * peering.TickInterval
	// minHistoryReportInterval and maxReportedCheckpoints bound the signature checks that one peer causes.
	minHistoryReportInterval = peering.TickInterval / 10
	maxReportedCheckpoints   = 2
)

// forkDetector keeps the committee on one log, whichever disks the operator has restored.
type forkDetector struct {
	store *replicastore.FailStop
	// log is the block log, which is synced far more often than store.
	log    kv.Store
	ledger *ledger.Ledger
	epochs *epochstore.Store

	guard       logGuard
	coldStart   coldStart
	reporter    historyReporter
	endorsement endorsement
	peerLogs    peerLogs
	// outdatedPeers holds the peers whose last report failed with epochchain.ErrRetiredSigners.
	outdatedPeers replicaset.Set
	// reachablePeers holds the peers with a recent status.
	reachablePeers replicaset.Set
	// logProgress watches the executed size while it is below a certified one, and
	// certificationProgress watches the certified size while it is below the executed one.
	logProgress, certificationProgress timing.StallDetector
	// confirmationProgress watches the executed size while more than f peers have further records, and too few of them confirm the log.
	confirmationProgress timing.StallDetector
	// lastRunTime is the last argument of skipPause.
	lastRunTime time.Duration
	// noteCheckChain is the last chain against which coldStart.unprovenNote was checked.
	noteCheckChain *epochchain.Chain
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

func newForkDetector(config Config, store *replicastore.FailStop, log kv.Store, state *ledger.Ledger, epochs *epochstore.Store) *forkDetector {
	return &forkDetector{
		store: store, log: log, ledger: state, epochs: epochs, guard: logGuard{ledger: state},
		peerLogs:  peerLogs{uncompared: map[int]*wire.HistoryReport{}},
		coldStart: newColdStart(config), endorsement: endorsement{acceptance: config.EndorsedLoss},
		reporter: historyReporter{nextReceiveTimes: map[int]time.Duration{}},
	}
}

// takeSyncRequest reports whether a write since its last call must be durable before any further message.
func (d *forkDetector) takeSyncRequest() bool {
	needsSync := d.needsSync
	d.needsSync = false
	return needsSync
}

// storeSignedCheckpoint records the checkpoint text that the replay of the next incarnation must reproduce.
func (d *forkDetector) storeSignedCheckpoint(text []byte) {
	d.putLogValue(replicastore.KeySignedCheckpoint, text)
}

func (d *forkDetector) getLogValue(key byte) []byte {
	value, err := d.log.Get([]byte{key})
	d.store.CheckError(err)
	return value
}

// putLogValue writes nothing after a failure, because value may follow from a write that has failed.
func (d *forkDetector) putLogValue(key byte, value []byte) {
	if d.store.GetError() == nil {
		batch := d.log.NewBatch()
		batch.Put([]byte{key}, value)
		d.store.CheckError(batch.Commit())
	}
}

// loadState restores the checkpoints that bind this replica, and a conflict that has halted it.
func (d *forkDetector) loadState() error {
	if text := d.getLogValue(replicastore.KeySignedCheckpoint); text != nil {
		signed, err := checkpoint.ParseText(text)
		if err != nil {
			return fmt.Errorf("the stored signed checkpoint is corrupt: %w", err)
		}
		d.guard.unreplayed = &signed
	}
	if certified, isValid := d.epochs.VerifyNote(d.getLogValue(replicastore.KeyLargestNote)); isValid {
		d.guard.raiseLargest(certified)
	}
	if encoded := d.store.GetValue(replicastore.KeyConflict); encoded != nil {
		if err := json.Unmarshal(encoded, &d.guard.conflict); err != nil {
			return fmt.Errorf("the stored conflict is corrupt: %w", err)
		}
	}
	return nil
}

// hasCompletedColdStart reports whether the replica has heard from its peers, and has since
// reached every checkpoint that anyone has shown to it. Recovery completes only afterwards.
func (d *forkDetector) hasCompletedColdStart() bool { return d.coldStart.state == coldStartComplete }

// isLogCurrent reports whether the log includes everything that is known to be signed.
func (d *forkDetector) isLogCurrent() bool {
	return d.guard.getState() == logConsistent && !d.epochs.IsBeforeGeneration()
}

// skipPause keeps the time for which the executor has not run, beyond two ticks, from counting as a stall of the log.
func (d *forkDetector) skipPause(now time.Duration) {
	pause := max(0, now-d.lastRunTime-2*peering.TickInterval)
	d.lastRunTime = now
	d.logProgress.SkipPause(pause)
	d.confirmationProgress.SkipPause(pause)
}

// checkLog checks the commits that have been executed since its last call. recoveryReporters holds
// the peers that have reported their highest round. holders have further records. If more than f of them
// confirm this replica's log, it only lags and must not report a loss.
func (d *forkDetector) checkLog(now time.Duration, certifiedSize uint64, recoveryReporters, holders replicaset.Set) {
	if signed, err := d.guard.checkReplay(); d.store.CheckError(err) && signed != nil {
		d.handleContradictedSignature(*signed)
	}
	if isContradicted, err := d.guard.checkLargest(); d.store.CheckError(err) && isContradicted {
		d.haltOnCheckpoint(d.epochs.BuildCheckpoint(), d.guard.largest)
	}
	d.checkUnprovenNote()
	d.comparePeerLogs()
	voters := d.epochs.GetChain().GetMembership().GetVoters()
	d.coldStart.retainVoters(voters)
	d.outdatedPeers &= voters
	faultLimit := d.epochs.GetChain().GetMembership().GetFaultLimit()
	confirmedHolders := holders &^ d.listUnconfirmedPeers()
	hasHonestHolder := confirmedHolders.Count() > faultLimit
	logSize := d.ledger.GetLogSize()
	d.confirmationProgress.ObserveSize(now, logSize, !hasHonestHolder && holders.Count() > faultLimit, confirmationTimeout)
	hasCaughtUp := d.isLogCurrent()
	d.logProgress.ObserveSize(now, logSize, !hasCaughtUp && !hasHonestHolder && !d.mayQuorumHoldRecords(confirmedHolders), stallTimeout)
	d.certificationProgress.ObserveSize(now, certifiedSize, certifiedSize < logSize, stallTimeout)
	if !d.hasCompletedColdStart() {
		d.coldStart.advanceState(now, d.epochs.GetChain().GetMembership(), d.ledger.GetClients(), recoveryReporters, hasCaughtUp)
	}
}

// mayQuorumHoldRecords reports whether all signers of a checkpoint may be among holders and the unreachable peers. Missing
// records then indicate no loss.
func (d *forkDetector) mayQuorumHoldRecords(holders replicaset.Set) bool {
	membership := d.epochs.GetChain().GetMembership()
	return (membership.GetVoters() &^ (d.reachablePeers &^ holders).With(d.coldStart.self)).Count() >= membership.GetQuorum()
}

func (d *forkDetector) checkUnprovenNote() {
	if chain := d.epochs.GetChain(); chain != d.noteCheckChain && len(d.coldStart.unprovenNote) > 0 && !d.hasCompletedColdStart() {
		d.noteCheckChain = chain
		if _, err := d.checkShownNote(d.coldStart.unprovenNote); err == nil {
			d.coldStart.unprovenNote = nil
		}
	}
}

func (d *forkDetector) raiseLargestCertified(certified checkpoint.Certified) {
	if certified.Generation == d.epochs.GetChain().GetGeneration() && d.guard.raiseLargest(certified) {
		d.putLogValue(replicastore.KeyLargestNote, certified.Note)
	}
}

// advanceTick reports whether a history report to all peers is due.
func (d *forkDetector) advanceTick(now time.Duration, maySign bool) (isReportDue bool) {
	d.reporter.notes = [2][]byte{d.reporter.notes[1], d.guard.largest.Note}
	if now < d.reporter.nextReportTime && maySign {
		return false
	}
	d.reporter.nextReportTime = now + historyReportInterval
	return true
}

// chargeReport reports whether minHistoryReportInterval has passed since the last report of peer that was processed.
func (d *forkDetector) chargeReport(now time.Duration, peer int) bool {
	if nextTime, found := d.reporter.nextReceiveTimes[peer]; found && now < nextTime {
		return false
	}
	d.reporter.nextReceiveTimes[peer] = now + minHistoryReportInterval
	return true
}

func wrapHistoryReport(report *wire.HistoryReport) *wire.PeerMessage {
	return &wire.PeerMessage{Kind: &wire.PeerMessage_HistoryReport{HistoryReport: report}}
}

// buildReport includes both sides of a fork, so that the replicas on either side halt.
// latestNote is the newest certified note of the executed log.
func (d *forkDetector) buildReport(latestNote []byte, isReady bool) *wire.HistoryReport {
	own := d.getOwnLog()
	report := &wire.HistoryReport{
		LossAcceptance: d.epochs.GetChain().EncodedAcceptance, Epoch: d.epochs.GetChain().GetMembership().Epoch, IsStarting: !d.hasCompletedColdStart(),
		IsDiskRestored: d.coldStart.isDiskRestored(), LogSize: own.Size, LogRoot: own.Root[:], PrefixPeers: uint64(d.peerLogs.prefixPeers),
		IsAwaitingLossAcceptance: d.coldStart.problem != nil || errors.Is(d.getProblem(), errLossEndorsed), LogGeneration: d.ledger.GetGeneration(),
		SignedGeneration: d.getSignedGeneration(),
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

// describeLog builds the answer to a client's report.
func (d *forkDetector) describeLog(includesCheckpoints bool) *wire.HistoryState {
	chain := d.epochs.GetChain()
	state := &wire.HistoryState{LossAcceptance: chain.EncodedAcceptance, IncludesCheckpoints: includesCheckpoints, LogSize: d.ledger.GetLogSize()}
	if root := d.ledger.GetLogRoot(); !d.ledger.IsImporting() {
		state.CommitIndex, state.LogRoot, state.LogGeneration = d.ledger.GetCommitIndex(), root[:], d.ledger.GetGeneration()
	}
	if problem := d.getProblem(); problem != nil {
		state.Problem, state.HaltCause = problem.Error(), classifyProblem(problem)
	}
	return state
}

// checkShownNotes reports whether the log includes the checkpoint of every note that is not void.
func (d *forkDetector) checkShownNotes(notes [][]byte) (includesCheckpoints bool, err error) {
	includesCheckpoints = true
	for index, note := range notes {
		state, err := d.checkShownNote(note)
		if err != nil {
			return false, fmt.Errorf("checkpoints[%d]: %w", index, err)
		}
		includesCheckpoints = includesCheckpoints && state == logConsistent
	}
	return includesCheckpoints, nil
}

// checkShownNote verifies the signatures of note only if it says something new, which is rare.
func (d *forkDetector) checkShownNote(note []byte) (logState, error) {
	chain := d.epochs.GetChain()
	asserted, err := checkpoint.ParseUnverified(note)
	if err != nil || asserted.Generation < chain.GetGeneration() {
		return logConsistent, err
	}
	state, err := d.guard.compareLog(asserted)
	if !d.store.CheckError(err) {
		return state, err
	}
	isNewConflict := state == logConflicting && d.guard.conflict == nil && d.guard.unreplayed == nil
	if state == logConsistent || !isNewConflict && asserted.Size <= d.guard.largest.Size {
		return state, nil
	}
	if _, err := chain.VerifyNote(note); err != nil {
		return state, err
	}
	if isNewConflict {
		d.haltOnCheckpoint(d.epochs.BuildCheckpoint(), checkpoint.Certified{Checkpoint: asserted, Note: note})
	} else if d.guard.conflict == nil {
		d.raiseLargestCertified(checkpoint.Certified{Checkpoint: asserted, Note: note})
	}
	return state, nil
}

// adoptConfiguredEpochs fails only if Config.EpochCertificates is invalid by itself. Valid certificates do not
// extend the chain of a backup that holds a void epoch. The loss acceptance halts such a replica, and names the repair.
func (d *forkDetector) adoptConfiguredEpochs(config Config) error {
	if d.extendChain(config.EpochCertificates) == nil {
		return nil
	}
	genesis, err := epochchain.New(config.Cluster, config.Committee)
	if err == nil {
		_, err = genesis.Extend(0, config.EpochCertificates)
	}
	return err
}

// extendChain verifies and stores the certificates, from epoch 1, that the chain lacks.
func (d *forkDetector) extendChain(encodedCertificates [][]byte) error {
	previous := d.epochs.GetChain()
	next, err := previous.Extend(0, encodedCertificates)
	if next != previous {
		d.epochs.CommitChain(d.store.NewBatch(), next)
		d.needsSync = true
		// The certificate holds a checkpoint too. It fails only if it is of a later generation.
		_, _ = d.checkShownNote([]byte(next.Certificates[len(next.Certificates)-1].Checkpoint))
	}
	return err
}
