package replica

import (
	"slices"

	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// maxItemsPerAdvance ends an Advance after the commit that reaches it, so that votes, refunds and
// signatures do not wait for a backlog.
const maxItemsPerAdvance = 4000

func (e *executor) executeCommits() {
	for itemCount := 0; len(e.commits) > 0 && e.store.GetError() == nil && itemCount < maxItemsPerAdvance; {
		commit := e.commits[0]
		e.commits, e.lag = slices.Delete(e.commits, 0, 1), max(0, e.now-commit.commitTime)
		e.executeCommit(commit)
		e.enterGeneration()
		for _, delivered := range commit.Blocks {
			itemCount += len(delivered.Items)
		}
	}
}

func (e *executor) executeCommit(commit *orderedCommit) {
	if e.config.ObserveCommit != nil {
		e.config.ObserveCommit(commit.Commit)
	}
	logSize := e.ledger.GetLogSize()
	e.ledger.SetListsClosedTallies(e.voting.IsLearner())
	effects, err := e.ledger.Execute(commit.Blocks)
	if !e.store.CheckError(err) {
		return
	}
	e.applyLedgerEffects(effects)

	switch {
	case effects.EpochEnded:
		e.stopOrdering()
		e.saveSnapshot(nil)
	case effects.SnapshotDue:
		e.saveSnapshot(commit.position)
	case e.ledger.GetLogSize() > logSize || commit.isFirstOfDAG:
		// An audit bundle with a late vote of this epoch needs a certificate of this epoch.
		e.certifier.AddCheckpoint(e.epochs.BuildCheckpoint())
	}
}

func (e *executor) applyLedgerEffects(effects ledger.Effects) {
	e.addBallotRequests(e.voting.ApplyEffects(effects, e.isVoting))
	e.output.Receipts = append(e.output.Receipts, effects.Receipts...)
	e.counters.IncarnationConflicts += uint64(effects.ConflictCount)
	e.refunds.factor = e.ledger.GetRules().Ordering.RefundFactor
	e.work = append(e.work, ordererWork{result: &commitResult{
		refunds: e.refunds.computeRefunds(effects, e.ledger.GetLogSize()), receipts: effects.Receipts, accusations: effects.Accusations,
	}})
}

// saveSnapshot stores the ledger's state. position is nil at the end of an epoch. The orderer learns of the
// next DAG only once that is durable. The server syncs any other snapshot, which on a slow disk takes seconds.
func (e *executor) saveSnapshot(position *wire.ConsensusPosition) {
	if _, err := e.ledger.SaveSnapshot(position); e.store.CheckError(err) {
		if position == nil {
			e.requestSync()
		}
		e.adoptSnapshot()
		e.snapshots.pruneSnapshots(e.certifier.GetSnapshot().CommitIndex)
		e.snapshots.durability.savedIndex.Store(e.ledger.GetCommitIndex())
		e.config.wakeStage(ServerStage)
	}
}

// adoptSnapshot registers the snapshot that the ledger has just saved, loaded or installed.
func (e *executor) adoptSnapshot() {
	e.forkDetector.DeleteObsoleteArchivedRecords()
	if covering, hasCheckpoint := e.snapshots.registerSnapshot(); hasCheckpoint {
		e.certifier.AddCheckpoint(covering)
	}
}
