package replica

import (
	"github.com/lorvane/quorate/internal/core/replica/blocksync"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// applyOrdering takes what the orderer has handed over.
func (e *executor) applyOrdering(state orderingState, queue []executorWork) {
	e.ordering = state
	for _, work := range queue {
		switch {
		case work.commit != nil:
			if work.commit.dagNumber == e.dagNumber {
				e.commits = append(e.commits, work.commit)
			}
		case work.syncedSignature != nil:
			e.certifier.CountOwnSignature(work.syncedSignature)
		case work.undeliveredVote != nil:
			var item wire.Item
			if item.UnmarshalVTUnsafe(work.undeliveredVote) == nil {
				e.voting.RequeueVote(item.GetVote(), work.undeliveredVote)
			}
		case work.transferRevision == e.getRevision() && !e.transfer.IsRunning():
			e.startTransfer()
		}
	}
	if !e.isVoting && e.getProgress().isReady {
		e.isVoting = true
		e.resumeVoting()
	}
}

func (e *executor) getRevision() uint64 {
	return 1 + e.dagNumber + e.resetCount + e.epochs.GetChangeCount()
}

// getProgress returns the orderer's progress, or none while that has yet to see the current revision.
func (e *executor) getProgress() orderingProgress {
	if e.ordering.revision != e.getRevision() {
		return orderingProgress{}
	}
	return e.ordering.orderingProgress
}

// isOrderingLive reports whether an item that this replica queues now would be ordered without delay.
func (e *executor) isOrderingLive() bool {
	return e.startPosition != nil && e.now <= e.ordering.liveUntil
}

func (e *executor) allowsSigning() bool {
	return e.forkDetector.HasCompletedColdStart() && e.forkDetector.GetProblem() == nil && !e.epochs.IsBeforeGeneration()
}

func (e *executor) maySign() bool { return e.allowsSigning() && e.getProgress().hasRecovered }

// startEpoch starts the DAG of the ledger's epoch, from the ledger's last snapshot, once that
// epoch is certified. Waiting for the certificate means that every certificate of the new epoch
// can be traced to cluster.json.
func (e *executor) startEpoch() {
	if e.startPosition == nil && !e.ledger.IsImporting() && e.epochs.IsLedgerEpochCertified() {
		e.dagNumber, e.startPosition = e.dagNumber+1, e.ledger.GetStartPosition()
	}
}

// stopOrdering ends the DAG, and discards its remaining commits.
func (e *executor) stopOrdering() { e.dagNumber, e.startPosition, e.commits = e.dagNumber+1, nil, nil }

// leaveConsensus precedes any change to the ledger that does not come from a commit.
func (e *executor) leaveConsensus() {
	e.stopOrdering()
	e.resetCount, e.isVoting = e.resetCount+1, false
	e.certifier.DiscardPending()
}

// buildState takes the next report, so its result must be handed over.
func (e *executor) buildState() executionState {
	if e.voting.IsReportUrgent() {
		e.urgentReportCount++
	}
	state := executionState{
		executionControl: executionControl{
			revision: e.getRevision(), chain: e.epochs.GetChain(), membership: e.epochs.GetActiveMembership(),
			dagNumber: e.dagNumber, startPosition: e.startPosition, resetCount: e.resetCount,
			rules: e.ledger.GetRules(), ledgerEpoch: e.ledger.GetMembership().Epoch,
			firstRetained: e.snapshots.firstRetained, urgentReportCount: e.urgentReportCount,
			allowsRecovery: e.forkDetector.HasCompletedColdStart() && !e.ledger.IsImporting(), allowsSigning: e.allowsSigning(),
			isLogCurrent:   e.forkDetector.IsLogCurrent() && !e.forkDetector.IsHaltedBehindPeer(),
			isTransferring: e.transfer.IsRunning(), unconfirmedPeers: e.forkDetector.ListUnconfirmedPeers(),
			allowsOptionalTransfer: !e.isVoting && e.counters.StateTransfers < blocksync.MaxOptionalTransfers,
		},
		time: e.now, commitIndex: e.ledger.GetCommitIndex(), logSize: e.ledger.GetLogSize(),
		certifiedSize: e.certifier.GetLatest().Size, snapshot: e.certifier.GetSnapshot(), timerAges: e.buildTimerAges(),
		learnerReport:  e.learnerReport,
		needsOperator:  e.forkDetector.NeedsOperator(),
		mayFetchRounds: e.forkDetector.MayFetchGeneration(e.ledger.GetGeneration()),
	}
	for replica := range e.ledger.GetMembership().GetSize() {
		state.excluded.SetMember(replica, e.ledger.IsExcluded(replica))
	}
	state.report.Item, state.report.ExpiryWatermark = e.voting.BuildReport(true)
	return state
}
