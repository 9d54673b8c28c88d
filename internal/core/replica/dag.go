package replica

import (
	"time"

	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/core/replica/blockstore"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

type dagState int

const (
	// dagStopped holds while records are imported, and from the end of an epoch or a log generation
	// until the next DAG may start.
	dagStopped dagState = iota
	dagRunning
)

// dag owns the consensus core, which each epoch, log generation and state transfer replaces.
type dag struct {
	config    consensus.Config
	execution *executionState
	blocks    *blockstore.Store

	state dagState
	// core is valid only in dagRunning.
	core *consensus.Core
	// These count the events of the cores that have been discarded.
	pastLeaderTimeouts, pastSkippedSlots uint64
}

func (d *dag) isRunning() bool { return d.state == dagRunning }

// startCore starts the DAG of the active epoch after position, with the stored blocks.
func (d *dag) startCore(now time.Duration, position *wire.ConsensusPosition) error {
	membership := d.execution.membership
	d.state, d.core = dagRunning, consensus.New(now, d.config, membership, position)
	first := block.EpochRound{Epoch: membership.Epoch, Round: d.core.GetGarbageRound() + 1}
	return d.blocks.ScanRounds(first, func(certificate block.RoundCertificate, blocks []*block.Block) {
		d.core.RestoreRound(now, certificate, blocks)
	})
}

func (d *dag) stopCore() {
	d.pastLeaderTimeouts, d.pastSkippedSlots = d.countEvents()
	d.state, d.core = dagStopped, nil
}

// countEvents sums the events of all cores since Open.
func (d *dag) countEvents() (leaderTimeouts, skippedSlots uint64) {
	if !d.isRunning() {
		return d.pastLeaderTimeouts, d.pastSkippedSlots
	}
	return d.pastLeaderTimeouts + d.core.GetLeaderTimeoutCount(), d.pastSkippedSlots + d.core.GetSkippedSlotCount()
}

// getQuorumRound returns the core's quorum round, or 0 in dagStopped.
func (d *dag) getQuorumRound() uint64 {
	if !d.isRunning() {
		return 0
	}
	return d.core.GetQuorumRound()
}

// getRound returns the highest round that the replica has completed in its current epoch. Recovery
// relies on it being at least the round before the last own block, also while there is no DAG.
func (d *dag) getRound() (round uint64) {
	if own := block.GetHeaderRound(d.blocks.GetHighestHeader(d.config.Self)); own.Epoch == d.execution.membership.Epoch && own.Round > 0 {
		round = own.Round - 1
	}
	return max(round, d.getQuorumRound())
}

func (d *dag) isRunningEpoch(epoch uint32) bool {
	return d.isRunning() && epoch == d.execution.membership.Epoch
}

// isOverdue reports whether an event that occurs in every round has not recurred since lastTime,
// although even an idle committee would have completed a round. Commits are no such event, because
// Byzantine leaders can defer them by several rounds.
func (d *dag) isOverdue(now, lastTime time.Duration) bool {
	return now > d.computeDueTime(lastTime)
}

func (d *dag) computeDueTime(lastTime time.Duration) time.Duration {
	return lastTime + d.config.HeartbeatInterval + time.Second
}

// hasCommit reports whether a commit waits for room in the executor's queue.
func (d *dag) hasCommit() bool { return d.isRunning() && d.core.HasCommit() }

func (d *dag) isStalled(now time.Duration) bool { return d.isOverdue(now, d.core.GetQuorumTime()) }
