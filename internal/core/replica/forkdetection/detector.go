package forkdetection

import (
	"fmt"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/cluster"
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

// Detector compares one replica's log with the signed checkpoints that it learns of, and runs its cold start.
type Detector struct {
	store *replicastore.FailStop
	// log is the block log, which is synced far more often than store.
	log    kv.Store
	ledger *ledger.Ledger
	epochs *epochstore.Store
	peers  peering.Table

	guard       logGuard
	coldStart   coldStart
	reporter    historyReporter
	endorsement endorsement
	peerLogs    peerLogs
	// outdatedPeers holds the peers whose last report failed with epochchain.ErrRetiredSigners.
	outdatedPeers replicaset.Set
	// logProgress watches the executed size while it is below a certified one, and
	// certificationProgress watches the certified size while it is below the executed one.
	logProgress, certificationProgress timing.StallDetector
	// isLogRefuted holds while more than f peers have further records, and report that their log does not extend this one.
	isLogRefuted bool
	// lastRunTime is the last argument of skipPause.
	lastRunTime time.Duration
	// noteCheckChain is the last chain against which coldStart.unprovenNote was checked.
	noteCheckChain *epochchain.Chain
	lastEpochMatch epochComparison
	// needsSync is set once a conflict, an epoch or a loss acceptance has been stored, or logProgress has stalled, until TakeSyncRequest.
	needsSync bool
}

// Config holds the fields of the same names in replica.Config.
type Config struct {
	Self              int
	ColdStartWait     time.Duration
	IsDiskRestored    bool
	TrustedNote       []byte
	EndorsedLoss      *checkpoint.LossAcceptance
	ListUnreadBuckets func() []string
}

// NewDetector returns a detector at the beginning of its cold start. log is the block log. LoadState must follow.
func NewDetector(
	config Config, store *replicastore.FailStop, log kv.Store, state *ledger.Ledger, epochs *epochstore.Store, peers peering.Table,
) *Detector {
	return &Detector{
		store: store, log: log, ledger: state, epochs: epochs, peers: peers, guard: logGuard{ledger: state},
		peerLogs:  peerLogs{uncompared: map[int]*wire.HistoryReport{}},
		coldStart: newColdStart(config), endorsement: endorsement{acceptance: config.EndorsedLoss},
		reporter: historyReporter{nextReceiveTimes: map[int]time.Duration{}},
	}
}

// TakeSyncRequest reports whether a write since its last call must be durable before any further message.
func (d *Detector) TakeSyncRequest() bool {
	needsSync := d.needsSync
	d.needsSync = false
	return needsSync
}

// StoreSignedCheckpoint records the checkpoint text that the replay of the next incarnation must reproduce.
func (d *Detector) StoreSignedCheckpoint(text []byte) {
	d.putLogValue(replicastore.KeySignedCheckpoint, text)
}

func (d *Detector) getLogValue(key byte) []byte {
	value, err := d.log.Get([]byte{key})
	d.store.CheckError(err)
	return value
}

// putLogValue writes nothing after a failure, because value may follow from a write that has failed.
func (d *Detector) putLogValue(key byte, value []byte) {
	if d.store.GetError() == nil {
		batch := d.log.NewBatch()
		batch.Put([]byte{key}, value)
		d.store.CheckError(batch.Commit())
	}
}

// LoadState restores the checkpoints that bind this replica, and a conflict that has halted it.
func (d *Detector) LoadState() error {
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

// HasCompletedColdStart reports whether the replica has heard from its peers, and has since
// reached every checkpoint that anyone has shown to it. Recovery completes only afterwards.
func (d *Detector) HasCompletedColdStart() bool { return d.coldStart.state == coldStartComplete }

// IsInColdStartWait reports whether a quorum is running and the replica waits for the remaining peers.
func (d *Detector) IsInColdStartWait() bool { return d.coldStart.state == coldStartAwaitingAll }

// IsCertificationStalled reports whether executed records have remained uncertified for StallTimeout.
func (d *Detector) IsCertificationStalled() bool { return d.certificationProgress.IsStalled() }

// IsLogCurrent reports whether the log includes everything that is known to be signed.
func (d *Detector) IsLogCurrent() bool {
	return d.guard.getState() == logConsistent && !d.epochs.IsBeforeGeneration()
}

// skipPause keeps the time for which the executor has not run, beyond two ticks, from counting as a stall of the log.
func (d *Detector) skipPause(now time.Duration) {
	pause := max(0, now-d.lastRunTime-2*peering.TickInterval)
	d.lastRunTime = now
	d.logProgress.SkipPause(pause)
}

// AdvanceState checks the commits that have been executed since its last call. certifiedSize is that of the newest
// certificate of the executed log. recoveryReporters holds the peers that have reported their highest round.
func (d *Detector) AdvanceState(now time.Duration, certifiedSize uint64, recoveryReporters replicaset.Set) {
	d.skipPause(now)
	if signed, err := d.guard.checkReplay(); d.store.CheckError(err) && signed != nil {
		d.handleContradictedSignature(*signed)
	}
	if isContradicted, err := d.guard.checkLargest(); d.store.CheckError(err) && isContradicted {
		d.HaltOnCheckpoint(d.epochs.BuildCheckpoint(), d.guard.largest)
	}
	d.checkUnprovenNote()
	d.comparePeerLogs()
	voters := d.epochs.GetChain().GetMembership().GetVoters()
	d.coldStart.retainVoters(voters)
	d.outdatedPeers &= voters
	d.checkMissingRecords(now)
	d.certificationProgress.ObserveSize(now, certifiedSize, certifiedSize < d.ledger.GetLogSize(), StallTimeout)
	if !d.HasCompletedColdStart() {
		chain := d.epochs.GetChain()
		d.coldStart.logSize, d.coldStart.lacksOpenClaims = d.ledger.GetLogSize(), d.ledger.LacksUndecidedClaims()
		d.coldStart.isUnacceptedRehearsal = chain.GetMembership().IsRehearsal && (chain.Acceptance == nil || !chain.Acceptance.IsRehearsal)
		d.coldStart.advanceState(now, chain.GetMembership(), d.ledger.GetClients(), recoveryReporters, d.IsLogCurrent())
	}
}

// checkMissingRecords lets logProgress stall only on evidence that the missing records will not arrive. A message that
// has yet to arrive is no evidence, so a peer counts as a possible supplier until its status or its report rules that out.
func (d *Detector) checkMissingRecords(now time.Duration) {
	membership, logSize, ownSize := d.epochs.GetChain().GetMembership(), d.ledger.GetLogSize(), d.getOwnLog().Size
	reachable := d.peers.ListPeers(now, func(*wire.PeerStatus) bool { return true })
	// A delayed status does not rule a holder out. One that loses its records also loses its connection.
	var holders, comparing replicaset.Set
	for peer := range membership.GetVoters().All() {
		if status := d.peers.GetLastStatus(peer); status != nil {
			holders.SetMember(peer, status.CertifiedLogSize > logSize)
			// A peer compares the logs only if its own is at least as long.
			comparing.SetMember(peer, status.CertifiedLogSize >= ownSize)
		}
	}
	suppliers := holders &^ d.listUnconfirmedPeersExcept(comparing&^d.peerLogs.refutingPeers)

	hasHonestSupplier := suppliers.Count() > membership.GetFaultLimit()
	// All signers of the checkpoint may be among the suppliers and the unreachable peers.
	mayQuorumHoldRecords := (membership.GetVoters() &^ (reachable &^ suppliers).With(d.coldStart.self)).Count() >= membership.GetQuorum()
	wasStalled := d.logProgress.IsStalled()
	d.logProgress.ObserveSize(now, logSize, !d.IsLogCurrent() && !hasHonestSupplier && !mayQuorumHoldRecords, StallTimeout)
	// A replica that signs no block never syncs the block log, which holds the note that halts it.
	d.needsSync = d.needsSync || d.logProgress.IsStalled() && !wasStalled
	d.isLogRefuted = (holders & d.peerLogs.refutingPeers).Count() > membership.GetFaultLimit()
}

func (d *Detector) checkUnprovenNote() {
	if chain := d.epochs.GetChain(); chain != d.noteCheckChain && len(d.coldStart.unprovenNote) > 0 && !d.HasCompletedColdStart() {
		d.noteCheckChain = chain
		if _, err := d.checkShownNote(d.coldStart.unprovenNote); err == nil {
			d.coldStart.unprovenNote = nil
		}
	}
}

// RaiseLargestCertified makes the replica reach a verified checkpoint before it signs again, also after a restart.
func (d *Detector) RaiseLargestCertified(certified checkpoint.Certified) {
	if certified.Generation == d.epochs.GetChain().GetGeneration() && d.guard.raiseLargest(certified) {
		d.putLogValue(replicastore.KeyLargestNote, certified.Note)
	}
}

// CheckShownNotes reports whether the log includes the checkpoint of every note that is not void.
func (d *Detector) CheckShownNotes(notes [][]byte) (includesCheckpoints bool, err error) {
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
func (d *Detector) checkShownNote(note []byte) (logState, error) {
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
		d.HaltOnCheckpoint(d.epochs.BuildCheckpoint(), checkpoint.Certified{Checkpoint: asserted, Note: note})
	} else if d.guard.conflict == nil {
		d.RaiseLargestCertified(checkpoint.Certified{Checkpoint: asserted, Note: note})
	}
	return state, nil
}

// AdoptConfiguredEpochs fails only if encodedCertificates are invalid by themselves. Valid certificates do not
// extend the chain of a backup that holds a void epoch. The loss acceptance halts such a replica, and names the repair.
func (d *Detector) AdoptConfiguredEpochs(config *cluster.Config, committee int, encodedCertificates [][]byte) error {
	if d.ExtendChain(0, encodedCertificates) == nil {
		return nil
	}
	genesis, err := epochchain.New(config, committee)
	if err == nil {
		_, err = genesis.Extend(0, encodedCertificates)
	}
	return err
}

// ExtendChain verifies and stores the certificates of the epochs after knownEpoch that the chain lacks.
func (d *Detector) ExtendChain(knownEpoch uint32, encodedCertificates [][]byte) error {
	previous := d.epochs.GetChain()
	next, err := previous.Extend(knownEpoch, encodedCertificates)
	if next != previous {
		d.epochs.CommitChain(d.store.NewBatch(), next)
		d.needsSync = true
		// The certificate holds a checkpoint too. It fails only if it is of a later generation.
		_, _ = d.checkShownNote([]byte(next.Certificates[len(next.Certificates)-1].Checkpoint))
	}
	return err
}
