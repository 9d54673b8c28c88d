package replica

import (
	"errors"
	"time"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/replica/certifier"
	"github.com/lorvane/quorate/internal/core/replica/epochstore"
	"github.com/lorvane/quorate/internal/core/replica/forkdetection"
	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/core/replica/replicastore"
	"github.com/lorvane/quorate/internal/core/replica/statesync"
	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/core/voting"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// executor is the stage that executes commits. It owns the ledger with its store, the snapshots, the
// certifier and the replica's ballots, and it decides when a DAG starts and ends.
type executor struct {
	stage
	// ordering is the orderer's state as of the last Advance. Its progress is valid only through getProgress.
	ordering orderingState

	ledger       *ledger.Ledger
	epochs       *epochstore.Store
	forkDetector *forkdetection.Detector
	transfer     *statesync.Transfer
	backfill     *statesync.Backfill
	certifier    *certifier.Certifier
	snapshots    *snapshotRetention
	voting       *voting.Participant
	refunds      *refundPolicy

	// commits holds the commits that await execution, and work the inputs of the orderer that are not handed over yet.
	commits []*orderedCommit
	work    []ordererWork
	// These are the fields of the same names in executionControl.
	dagNumber, resetCount, urgentReportCount uint64
	startPosition                            *wire.ConsensusPosition

	// isVoting holds while the ledger is recent enough to vote.
	isVoting  bool
	hostState HostState
	// hasArchiveGrown is true if the back-fill has added entries since the last requestLateBallots.
	hasArchiveGrown bool
	peerRanges      peerRanges
	// recoveryProgress watches the commit index while the replica neither votes nor downloads a snapshot.
	recoveryProgress timing.StallDetector
	// lag is the time for which the last executed commit had waited.
	lag time.Duration
	// learnerReport is immutable, and as of the last tick.
	learnerReport *wire.LearnerReport
}

// openExecutor loads the last snapshot. log holds the checkpoints that must be durable with their blocks.
func openExecutor(base stage, log kv.Store) (e *executor, err error) {
	config := base.config
	e = &executor{stage: base}
	if e.ledger, err = config.Ledger.Open(config.Cluster, config.Committee, e.store); err != nil {
		return nil, err
	}
	epochsConfig := epochstore.Config{Cluster: config.Cluster, Committee: config.Committee, DropsUnexecutedEpochs: config.DropsUnexecutedEpochs}
	if e.epochs, err = epochstore.Open(epochsConfig, e.store, e.ledger, e.peers); err != nil {
		return nil, err
	}
	e.forkDetector = forkdetection.NewDetector(forkdetection.Config{
		Self: e.self, ColdStartWait: config.ColdStartWait, IsDiskRestored: config.IsDiskRestored, TrustedNote: config.TrustedNote, EndorsedLoss: config.EndorsedLoss,
		ListUnreadBuckets: config.ListUnreadBuckets,
	}, e.store, log, e.ledger, e.epochs, e.peers)
	e.transfer = statesync.NewTransfer(e.self, e.ledger, e.peers)
	e.backfill = statesync.NewBackfill(e.self, e.ledger.GetAuditLog(), e.peers)
	e.certifier = certifier.New(e.self, config.Key, e.epochs)
	e.snapshots = &snapshotRetention{config: config.Consensus, store: e.store, ledger: e.ledger, epochs: e.epochs}
	e.refunds = newRefundPolicy(config.Consensus.RefundFactor, e.ledger.GetLogSize())
	e.voting = voting.NewParticipant(voting.Config{
		Self: e.self, Expiry: config.Expiry, MaxAdmissionWait: config.MaxAdmissionWait,
		QueueItem:          func(item []byte) { e.work = append(e.work, ordererWork{vote: item}) },
		WithdrawItem:       func(item []byte) { e.work = append(e.work, ordererWork{withdrawnVote: item}) },
		GetSilenceDuration: func(peer int) time.Duration { return e.peers.GetSilenceDuration(e.now, peer) },
	}, e.ledger)

	if err := errors.Join(e.forkDetector.LoadState(), e.forkDetector.AdoptConfiguredEpochs(config.Cluster, config.Committee, config.EpochCertificates)); err != nil {
		return nil, err
	}
	// The records of a dropped epoch stay certified until a loss is accepted. The call fails only without such a note.
	_, _ = e.forkDetector.CheckShownNotes([][]byte{e.epochs.GetDroppedNote()})
	if e.ledger.IsImporting() {
		e.resumeTransfer()
	} else {
		e.adoptSnapshot()
		if certified, isValid := e.epochs.VerifySnapshotNote(e.store.GetValue(replicastore.KeySnapshotNote)); isValid {
			e.certifier.AdoptCertified(certified)
		}
	}
	e.toOrderer.addWork(e.buildState(), nil, false)
	return e, e.store.GetError()
}

// AcceptsMessage implements Stage.
func (*executor) AcceptsMessage(message Inbound) bool {
	switch message.Content.GetKind().(type) {
	case *wire.PeerMessage_CheckpointSignature, *wire.PeerMessage_CertifiedCheckpoint, *wire.PeerMessage_HistoryReport, *wire.PeerMessage_Status,
		*wire.PeerMessage_SnapshotOffer, *wire.PeerMessage_SnapshotChunk, *wire.PeerMessage_LogResponse, *wire.PeerMessage_ArchiveResponse:
		return true
	}
	return false
}

// Receive implements Stage.
func (e *executor) Receive(now time.Duration, peer int, message Inbound) {
	e.now = now
	if peer == e.self || e.store.GetError() != nil {
		return
	}
	e.peers.RecordMessage(now, peer)
	switch content := message.Content.GetKind().(type) {
	case *wire.PeerMessage_Status:
		if content.Status != nil && e.peers.ChargeRequest(now, peer) {
			for _, note := range e.certifier.ListMissingNotes(content.Status) {
				e.sendResponse(peer, &wire.PeerMessage{Kind: &wire.PeerMessage_CertifiedCheckpoint{CertifiedCheckpoint: note}})
			}
		}
	case *wire.PeerMessage_CheckpointSignature:
		e.certifier.AddPeerSignature(peer, content.CheckpointSignature, e.ledger.GetCommitIndex())
	case *wire.PeerMessage_CertifiedCheckpoint:
		if e.peers.ChargeRequest(now, peer) {
			if divergence := e.certifier.AddNote(now, content.CertifiedCheckpoint); divergence != nil {
				e.forkDetector.HaltOnCheckpoint(divergence.Local, divergence.Certified)
			}
		}
	case *wire.PeerMessage_HistoryReport:
		e.handleHistoryReport(peer, message)
	case *wire.PeerMessage_ArchiveResponse:
		e.handleArchiveResponse(peer, content.ArchiveResponse)
	default:
		if e.peers.IsVoter(peer) {
			e.handleTransferResponse(peer, message)
		}
	}
}

// mayBackfill includes a halted or stalled replica, whose store the operator may copy over those that hold the archive.
func (e *executor) mayBackfill() bool {
	return e.isVoting || e.IsFollowing() || (e.forkDetector.GetProblem() != nil || e.recoveryProgress.IsStalled()) && !e.ledger.IsImporting()
}

func (e *executor) handleArchiveResponse(peer int, response *wire.ArchiveResponse) {
	if !e.mayBackfill() {
		return
	}
	gap := e.ledger.GetAuditLog().GetNextRequest()
	isRejected, err := e.backfill.AddResponse(e.now, peer, response)
	e.countRejection(e.store.CheckError(err) && isRejected)
	remainingGap := e.ledger.GetAuditLog().GetNextRequest()
	if gap != nil && remainingGap == nil {
		// The operator may replace the next disk once this archive is reported as complete.
		e.requestSync()
	}
	e.hasArchiveGrown = e.hasArchiveGrown || !remainingGap.EqualVT(gap)
}

// SetConnected implements Stage.
func (e *executor) SetConnected(peer int, connected bool) {
	if connected {
		e.sendHistoryReport(peer)
	} else {
		e.forkDetector.RemovePeer(peer)
	}
}

// Advance implements Stage.
func (e *executor) Advance(now time.Duration) (Output, error) {
	e.now = now
	e.applyOrdering(e.toExecutor.takeWork())
	e.advanceTimers()
	e.storeCertified()
	e.enterGeneration()
	if e.transfer.IsRunning() {
		e.applyTransferEffects(e.transfer.AdvanceState(now, e.getProgress().isCaughtUp && !e.epochs.IsBeforeGeneration()))
	}
	e.advanceHistory()
	e.requestLateBallots()
	e.executeCommits()
	e.storeCertified()
	e.enterGeneration()
	e.startEpoch()
	e.advanceHistory()
	e.signCheckpoints()
	e.recoveryProgress.ObserveSize(now, e.ledger.GetCommitIndex(), !e.isVoting && !e.transfer.IsDownloading(), forkdetection.StallTimeout)
	if e.mayBackfill() {
		e.backfill.SetGapSearch(e.isVoting || e.IsFollowing())
		e.sendMessages(e.backfill.AdvanceFetch(now, e.GetMembership().GetVoterCount()))
	}
	if e.tryStartTick() {
		e.runTick()
	}
	if e.store.GetError() != nil {
		return Output{}, e.forkDetector.DescribeFailure()
	}

	if e.forkDetector.TakeSyncRequest() {
		e.requestSync()
	}
	state, output, work := e.buildState(), e.takeOutput(), e.work
	e.work = nil
	output.handOver = func() {
		e.toOrderer.addWork(state, work, state.executionControl != e.toOrderer.getState().executionControl)
	}
	if output.Deadline = min(e.nextTick, e.voting.GetReportDeadline()); len(e.commits) > 0 || e.isVoting && e.voting.HasSearchStep() {
		output.Deadline = now
	}
	return output, nil
}

func (e *executor) runTick() {
	e.adoptTimerAges()
	e.evictVerifiedEntries()
	e.learnerReport = e.voting.BuildLearnerReport()
	if e.forkDetector.AdvanceTick(e.now, e.maySign()) {
		e.sendHistoryReport(peering.Broadcast)
	}
	for _, signature := range e.certifier.AdvanceTick(e.now) {
		e.sendMessage(peering.Broadcast, wrapSignature(signature))
	}
	e.sendMessages(e.transfer.RequestOffers())
}
