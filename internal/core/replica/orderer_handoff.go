package replica

import (
	"math"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// maxUnexecutedCost bounds the executor's queue, in which a commit costs its bytes within these limits.
	// Further rounds wait in the DAG. The queue is refilled only between fsyncs, so it must hold all small
	// commits of maxSyncDuration, or a replica with a slow disk would fall further behind with each fsync.
	minCommitCost, maxCommitCost, maxUnexecutedCost = 128 << 10, 1 << 20, 8 << 20
	// maxSyncDuration is the duration of one fsync from which ordering counts as interrupted.
	maxSyncDuration = 3 * peering.TickInterval
)

// takeCommits stores the accepted blocks, and queues commits for the executor while its queue has capacity. The
// blocks are thus in the log before the ledger rows and signatures that follow from them.
func (o *orderer) takeCommits() {
	if !o.dag.IsRunning() {
		return
	}
	core := o.dag.Core
	// NextCommit moves the garbage-collection round, which can release buffered blocks.
	for o.applyConsensusEffects(); o.sumUnexecutedCost() < maxUnexecutedCost; o.applyConsensusEffects() {
		isFirstOfDAG := core.GetCommittedRound() == core.GetGarbageRound()
		commit, found := core.NextCommit(o.now)
		if !found {
			return
		}
		ordered := &orderedCommit{Commit: commit, dagNumber: o.execution.dagNumber, isFirstOfDAG: isFirstOfDAG, position: core.GetPosition(), commitTime: o.now}
		ordered.queueCost = computeQueueCost(commit.Blocks)
		o.unexecuted, o.work = append(o.unexecuted, ordered), append(o.work, executorWork{commit: ordered})
		o.proposer.recordCommit(commit)
		o.requeueUndelivered(core.GetGarbageRound())
	}
}

func computeQueueCost(blocks []*block.Block) (cost int) {
	for _, delivered := range blocks {
		cost += len(delivered.Encoded)
	}
	return min(max(cost, minCommitCost), maxCommitCost)
}

func (o *orderer) sumUnexecutedCost() (cost int) {
	for _, commit := range o.unexecuted {
		cost += commit.queueCost
	}
	return cost
}

// requeueUndelivered returns votes to the executor, which knows whether they would still count.
func (o *orderer) requeueUndelivered(lastRound uint64) {
	for _, vote := range o.proposer.requeueUndelivered(lastRound) {
		o.work = append(o.work, executorWork{undeliveredVote: vote})
	}
}

// applyExecution takes what the executor has handed over, and returns its signatures.
func (o *orderer) applyExecution(state executionState, queue []ordererWork) (signatures []*wire.CheckpointSignature) {
	var withdrawnVotes [][]byte
	for _, work := range queue {
		switch {
		case work.withdrawnVote != nil:
			withdrawnVotes = append(withdrawnVotes, work.withdrawnVote)
		case work.result != nil:
			o.applyCommitResult(work.result)
		case work.signature != nil:
			signatures = append(signatures, work.signature)
		default:
			o.mempool.AddVote(o.now, o.config.getNextRelease(), work.vote)
		}
	}
	o.mempool.RemoveVotes(withdrawnVotes)
	o.mempool.AddReport(state.report)

	previous := o.execution
	o.execution = state
	if state.chain.GetGeneration() != previous.chain.GetGeneration() {
		o.recovery.DiscardProvenRounds()
	}
	if state.chain != previous.chain {
		o.recovery.DiscardReplacedReports(previous.chain.GetMembership(), state.chain.GetMembership())
	}
	if state.membership.GetVoters() != previous.membership.GetVoters() {
		o.recovery.ReopenCollection()
		o.requestReports()
	}
	if state.resetCount != previous.resetCount {
		o.recovery.RevokeReadiness()
	}
	o.store.CheckError(o.blocks.PruneRounds(state.firstRetained))
	if state.dagNumber != previous.dagNumber {
		o.replaceDAG()
	}
	if o.dag.IsRunning() && state.executionControl != previous.executionControl {
		o.applyLedgerState()
	}
	return signatures
}

func (o *orderer) applyCommitResult(result *commitResult) {
	commit := o.unexecuted[0]
	o.unexecuted = slices.Delete(o.unexecuted, 0, 1)
	o.dag.Core.AddRefunds(result.refunds)
	o.mempool.RemoveAnsweredBatches(result.receipts)
	o.mempool.AddAccusations(result.accusations)
	o.recovery.RecordCommit(block.EpochRound{Epoch: o.execution.membership.Epoch, Round: commit.Round})
	o.proposer.hasExecutedBlock = o.proposer.hasExecutedBlock || slices.ContainsFunc(commit.Blocks, o.proposer.hasSigned)
	if o.proposer.hasExecutedBlock && !o.recovery.IsReady() {
		o.recovery.TryBecomeReady(append(o.listUnexecutedOwnBlocks(), o.dag.Core.ListOwnBlocks()...))
	}
}

// listUnexecutedOwnBlocks returns the blocks of all incarnations in the unexecuted commits.
func (o *orderer) listUnexecutedOwnBlocks() (own []*block.Block) {
	for _, commit := range o.unexecuted {
		for _, delivered := range commit.Blocks {
			if delivered.Author == o.self {
				own = append(own, delivered)
			}
		}
	}
	return own
}

// replaceDAG discards the DAG together with the commits that follow its end, and starts the next one if there is one.
func (o *orderer) replaceDAG() {
	o.proposer.revokeDeliveries(o.listUnexecutedOwnBlocks())
	o.unexecuted = nil
	o.dag.StopCore()
	if o.execution.startPosition == nil {
		return
	}
	o.store.CheckError(o.dag.StartCore(o.now, o.execution.startPosition))
	for peer := range o.peers {
		if peer != o.self {
			o.dag.Core.SetConnected(peer, o.peers.IsConnected(peer))
		}
	}
	o.requeueUndelivered(math.MaxUint64)
	o.broadcastStatus()
}

// applyLedgerState gives consensus the active rules and the exclusions.
func (o *orderer) applyLedgerState() {
	o.dag.Core.SetOrdering(o.execution.rules.Ordering)
	for peer := range o.execution.membership.GetSize() {
		isExcluded := o.execution.excluded.Contains(peer)
		o.dag.Core.SetExcluded(peer, isExcluded)
		o.peers.SetExcluded(o.now, peer, isExcluded)
	}
}

func (o *orderer) buildState() orderingState {
	state := orderingState{
		orderingProgress: orderingProgress{
			revision: o.execution.revision, reportedPeers: o.recovery.ListReportedPeers(),
			hasRecovered: o.recovery.HasRecovered(), isReady: o.recovery.IsReady(), hasLostBlocks: o.recovery.HasLostBlocks(),
			isCaughtUp:      o.dag.IsRunning() && !o.dag.IsStalled(o.now) && !o.catchUp.IsFarBehind(o.now) && o.recovery.HasRecovered(),
			hasBlockedVotes: o.mempool.GetVoteBytes() > 0 && o.isLagging(),
		},
		liveUntil: o.computeLivenessEnd(), round: o.dag.GetRound(), queuedVoteBytes: o.mempool.GetVoteBytes(), counters: o.counters,
	}
	state.isLive = o.now <= state.liveUntil
	state.counters.LeaderTimeouts, state.counters.SkippedSlots = o.dag.CountEvents()
	return state
}

// computeLivenessEnd returns the time until which a queued item counts as ordered without delay, unless
// a further round completes.
func (o *orderer) computeLivenessEnd() time.Duration {
	if !o.canAcknowledge() {
		return math.MinInt64
	}
	return min(o.dag.ComputeDueTime(min(o.dag.Core.GetQuorumTime(), o.proposer.lastBlockTime)), o.now+maxSyncDuration)
}
