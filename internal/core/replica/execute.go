package replica

import (
	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// maxItemsPerAdvance and maxCommitsPerAdvance bound one Advance during a replay, so that the
// replica keeps answering its peers.
const (
	maxItemsPerAdvance   = 20_000
	maxCommitsPerAdvance = 256
)

// maxUnexecutedRounds separates the normal distance between the quorum round and the last commit
// from that of a replay.
const maxUnexecutedRounds = 6

// advanceConsensus stores accepted blocks, executes commits, proposes and acknowledges, until none of
// them enables another. It reports whether it stopped early, with commits left to execute.
func (r *Replica) advanceConsensus() (hasMoreCommits bool) {
	// Execution is never deferred twice in a row, so no stream of blocks can starve it.
	if r.isExecutionDeferred = !r.isExecutionDeferred && r.signBeforeExecution(); r.isExecutionDeferred {
		return true
	}
	for r.core != nil && r.err == nil {
		// Blocks are written before the ledger rows and signatures that follow from them, and
		// the store makes writes durable in order.
		r.applyConsensusEffects()
		if r.executeCommits() {
			return true
		}
		r.advanceRecovery()
		if r.core == nil || !r.signNextMessage() {
			break
		}
	}
	return false
}

// signNextMessage signs a block or an acknowledgement if one is due, and reports whether it did.
func (r *Replica) signNextMessage() bool {
	r.core.RestrictSigning(r.recovery.computeSigningLimits(r.getActiveMembership().Epoch))
	return r.proposeBlock() || r.acknowledgeBlocks()
}

// signBeforeExecution signs the messages that are due while a commit awaits execution, and reports
// whether there were any. The host sends them first, so that a round takes the longer of execution
// and transmission instead of their sum. It requires queued items, because an unexecuted commit counts
// as pending work and would keep an idle committee at the fast pace.
func (r *Replica) signBeforeExecution() (hasSigned bool) {
	if r.core == nil || !r.ready || r.mempool.isEmpty() || !r.core.HasCommit() ||
		r.core.GetQuorumRound() > r.core.GetCommittedRound()+maxUnexecutedRounds {
		return false
	}
	r.applyConsensusEffects()
	for r.err == nil && r.signNextMessage() {
		hasSigned = true
	}
	return hasSigned
}

func (r *Replica) applyConsensusEffects() {
	effects := r.core.TakeEffects()
	for _, accepted := range effects.Blocks {
		if accepted.Author == r.self {
			r.noteOwnHeader(accepted.Header)
		}
	}
	r.checkStorageError(r.blocks.addBlocks(effects.Certificates, effects.Blocks))
	for _, mismatch := range effects.Mismatches {
		r.sendMessage(mismatch.Peer, &wire.PeerMessage{Kind: &wire.PeerMessage_ConflictingHeader{ConflictingHeader: mismatch.Header}})
	}
	for _, conflict := range effects.Conflicts {
		r.handleConflict(conflict)
	}
}

func (r *Replica) executeCommits() (hasMoreCommits bool) {
	itemCount := 0
	for range maxCommitsPerAdvance {
		if r.core == nil || r.err != nil {
			return false
		}
		isFirstOfDAG := r.core.GetCommittedRound() == r.core.GetGarbageRound()
		commit, found := r.core.NextCommit(r.now)
		if !found {
			return false
		}
		// NextCommit moves the garbage-collection round, which can release buffered blocks.
		r.applyConsensusEffects()
		r.executeCommit(commit, isFirstOfDAG)
		r.enterGeneration()
		for _, delivered := range commit.Blocks {
			itemCount += len(delivered.Items)
		}
		if itemCount >= maxItemsPerAdvance {
			break
		}
	}
	return true
}

func (r *Replica) executeCommit(commit consensus.Commit, isFirstOfDAG bool) {
	logSize := r.ledger.GetLogSize()
	r.recovery.recordCommit(epochRound{r.getActiveMembership().Epoch, commit.Round})
	effects, err := r.ledger.Execute(commit.Blocks)
	if !r.checkStorageError(err) {
		return
	}
	r.applyLedgerEffects(effects)

	for _, delivered := range commit.Blocks {
		if delivered.Author == r.self && delivered.Incarnation == r.config.Incarnation {
			r.noteDelivered(delivered)
		}
	}
	r.requeueUndelivered(r.core.GetGarbageRound())
	r.updateReadiness()

	switch {
	case effects.EpochEnded:
		r.stopOrdering()
		r.saveSnapshot(nil)
	case effects.SnapshotDue:
		r.saveSnapshot(r.core.GetPosition())
	case r.ledger.GetLogSize() > logSize || isFirstOfDAG:
		// An audit bundle with a late vote of this epoch needs a certificate of this epoch.
		r.addCheckpoint(r.buildCheckpoint())
	}
}

func (r *Replica) applyLedgerEffects(effects ledger.Effects) {
	r.applyVotingEffects(effects)
	r.output.Receipts = append(r.output.Receipts, effects.Receipts...)
	for _, evidence := range effects.Accusations {
		r.queueAccusation(evidence)
	}
	r.counters.IncarnationConflicts += uint64(effects.ConflictCount)
	r.updateExclusions()
}

func (r *Replica) updateExclusions() {
	for peer := range r.peers {
		isExcluded, servedRate := r.ledger.IsExcluded(peer), rate.Limit(servedBytesPerSecond)
		if isExcluded {
			servedRate = excludedBytesPerSecond
		}
		r.core.SetExcluded(peer, isExcluded)
		r.peers[peer].budget.SetLimitAt(r.getLimiterTime(), servedRate)
	}
}
