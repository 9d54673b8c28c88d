package replica

import (
	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// maxItemsPerAdvance and maxCommitsPerAdvance bound one Advance during a replay, so that the
// replica keeps answering its peers, and fetches the next rounds meanwhile.
const (
	maxItemsPerAdvance   = 4000
	maxCommitsPerAdvance = 256
)

// A replica that is more than maxUnexecutedRounds behind executes first, which spares it the blocks of
// the committed rounds. If one Advance does not suffice, it signs between further ones, up to a lag of
// maxBackloggedRounds. A slow replica under load never finishes, and every tally would wait for its votes.
const (
	maxUnexecutedRounds = 6
	maxBackloggedRounds = 32
)

// advanceConsensus stores accepted blocks, executes commits, proposes and acknowledges, until none of
// them enables another. It reports whether it stopped early, with commits left to execute.
func (r *Replica) advanceConsensus() (hasMoreCommits bool) {
	// Execution is never deferred twice in a row, so no stream of blocks can starve it.
	if r.isExecutionDeferred = !r.isExecutionDeferred && r.signBeforeExecution(); r.isExecutionDeferred {
		return true
	}
	for r.dag.isRunning() && r.store.err == nil {
		// Blocks are written before the ledger rows and signatures that follow from them, and
		// the store makes writes durable in order.
		r.applyConsensusEffects()
		if r.hasExecutionBacklog = r.executeCommits(); r.hasExecutionBacklog {
			return true
		}
		r.advanceRecovery()
		if !r.dag.isRunning() || !r.signNextMessage() {
			break
		}
	}
	return false
}

// signNextMessage signs a block or an acknowledgement if one is due, and reports whether it did.
func (r *Replica) signNextMessage() bool {
	r.dag.core.RestrictSigning(r.recovery.computeSigningLimits(r.epochs.getActiveMembership().Epoch))
	return r.proposeBlock() || r.acknowledgeBlocks()
}

// signBeforeExecution signs the messages that are due while a commit awaits execution, and reports
// whether there were any. The host sends them first, so that a round takes the longer of execution
// and transmission instead of their sum. It requires queued items, because an unexecuted commit counts
// as pending work and would keep an idle committee at the fast pace.
func (r *Replica) signBeforeExecution() (hasSigned bool) {
	maxLag := uint64(maxUnexecutedRounds)
	if r.hasExecutionBacklog {
		maxLag = maxBackloggedRounds
	}
	if !r.dag.isRunning() || !r.recovery.isReady() || r.mempool.isEmpty() || !r.dag.core.HasCommit() ||
		r.dag.core.GetQuorumRound() > r.dag.core.GetCommittedRound()+maxLag {
		return false
	}
	r.applyConsensusEffects()
	for r.store.err == nil && r.signNextMessage() {
		hasSigned = true
	}
	return hasSigned
}

func (r *Replica) applyConsensusEffects() {
	effects := r.dag.core.TakeEffects()
	for _, accepted := range effects.Blocks {
		if accepted.Author == r.self {
			r.recovery.recordOwnHeader(accepted.Header)
		}
	}
	r.store.checkError(r.blocks.addBlocks(effects.Certificates, effects.Blocks))
	for _, mismatch := range effects.Mismatches {
		r.sendMessage(mismatch.Peer, &wire.PeerMessage{Kind: &wire.PeerMessage_ConflictingHeader{ConflictingHeader: mismatch.Header}})
	}
	accusations, incarnationConflictCount := r.accuser.buildAccusations(r.now, effects.Conflicts)
	r.mempool.queueAccusations(accusations)
	r.counters.IncarnationConflicts += incarnationConflictCount
}

func (r *Replica) executeCommits() (hasMoreCommits bool) {
	itemCount := 0
	for range maxCommitsPerAdvance {
		if !r.dag.isRunning() || r.store.err != nil {
			return false
		}
		isFirstOfDAG := r.dag.core.GetCommittedRound() == r.dag.core.GetGarbageRound()
		commit, found := r.dag.core.NextCommit(r.now)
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
	return r.dag.isRunning() && r.dag.core.HasCommit()
}

func (r *Replica) executeCommit(commit consensus.Commit, isFirstOfDAG bool) {
	if r.config.ObserveCommit != nil {
		r.config.ObserveCommit(commit)
	}
	logSize := r.ledger.GetLogSize()
	r.recovery.recordCommit(epochRound{r.epochs.getActiveMembership().Epoch, commit.Round})
	effects, err := r.ledger.Execute(commit.Blocks)
	if !r.store.checkError(err) {
		return
	}
	r.applyLedgerEffects(effects)

	r.proposer.recordCommit(commit, effects)
	r.updateReadiness()

	switch {
	case effects.EpochEnded:
		r.stopOrdering()
		r.saveSnapshot(nil)
	case effects.SnapshotDue:
		r.saveSnapshot(r.dag.core.GetPosition())
	case r.ledger.GetLogSize() > logSize || isFirstOfDAG:
		// An audit bundle with a late vote of this epoch needs a certificate of this epoch.
		r.certifier.addCheckpoint(r.epochs.buildCheckpoint())
	}
}

func (r *Replica) applyLedgerEffects(effects ledger.Effects) {
	requests, err := r.voting.ApplyEffects(effects, r.recovery.isReady())
	r.store.checkError(err)
	r.addBallotRequests(requests)
	r.output.Receipts = append(r.output.Receipts, effects.Receipts...)
	r.mempool.queueAccusations(effects.Accusations)
	r.counters.IncarnationConflicts += uint64(effects.ConflictCount)
	r.applyLedgerState()
}

// applyLedgerState gives consensus the active rules and the exclusions.
func (r *Replica) applyLedgerState() {
	r.dag.core.SetOrdering(r.ledger.GetRules().Ordering)
	for peer := range r.peers {
		isExcluded := r.ledger.IsExcluded(peer)
		r.dag.core.SetExcluded(peer, isExcluded)
		r.peers.setExcluded(r.now, peer, isExcluded)
	}
}

// saveSnapshot stores the ledger's state. position is nil at the end of an epoch.
func (r *Replica) saveSnapshot(position *wire.ConsensusPosition) {
	if _, err := r.ledger.SaveSnapshot(position); r.store.checkError(err) {
		r.adoptSnapshot()
		r.snapshots.pruneSnapshots(r.certifier.snapshot.CommitIndex)
	}
}

// adoptSnapshot registers the snapshot that the ledger has just saved, loaded or installed.
func (r *Replica) adoptSnapshot() {
	if covering, hasCheckpoint := r.snapshots.registerSnapshot(); hasCheckpoint {
		r.certifier.addCheckpoint(covering)
	}
}
