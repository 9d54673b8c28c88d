package dag

import (
	"time"

	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/core/replica/blockstore"
	"github.com/lorvane/quorate/internal/core/replica/epochstore"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// DAG owns the consensus core, which each epoch, log generation and state transfer replaces.
type DAG struct {
	config consensus.Config
	epochs epochstore.View
	blocks *blockstore.Store

	// Core is nil while the DAG is stopped: while records are imported, and from the end of an epoch or a log
	// generation until the next DAG may start.
	Core *consensus.Core
	// These count the events of the cores that have been discarded.
	pastLeaderTimeouts, pastSkippedSlots uint64
}

// New returns a stopped DAG.
func New(config consensus.Config, epochs epochstore.View, blocks *blockstore.Store) *DAG {
	return &DAG{config: config, epochs: epochs, blocks: blocks}
}

// IsRunning reports whether Core is set.
func (d *DAG) IsRunning() bool { return d.Core != nil }

// StartCore starts the DAG of the active epoch after position, with the stored blocks.
func (d *DAG) StartCore(now time.Duration, position *wire.ConsensusPosition) error {
	membership := d.epochs.GetActiveMembership()
	d.Core = consensus.New(now, d.config, membership, position)
	first := block.EpochRound{Epoch: membership.Epoch, Round: d.Core.GetGarbageRound() + 1}
	return d.blocks.ScanRounds(first, func(certificate block.RoundCertificate, blocks []*block.Block) {
		d.Core.RestoreRound(now, certificate, blocks)
	})
}

// StopCore discards Core.
func (d *DAG) StopCore() {
	d.pastLeaderTimeouts, d.pastSkippedSlots = d.CountEvents()
	d.Core = nil
}

// CountEvents sums the events of all cores since Open.
func (d *DAG) CountEvents() (leaderTimeouts, skippedSlots uint64) {
	if !d.IsRunning() {
		return d.pastLeaderTimeouts, d.pastSkippedSlots
	}
	return d.pastLeaderTimeouts + d.Core.GetLeaderTimeoutCount(), d.pastSkippedSlots + d.Core.GetSkippedSlotCount()
}

// GetQuorumRound returns the core's quorum round, or 0 while the DAG is stopped.
func (d *DAG) GetQuorumRound() uint64 {
	if !d.IsRunning() {
		return 0
	}
	return d.Core.GetQuorumRound()
}

// GetRound returns the highest round that the replica has completed in its current epoch. Recovery
// relies on it being at least the round before the last own block, also while there is no DAG.
func (d *DAG) GetRound() (round uint64) {
	if own := block.GetHeaderRound(d.blocks.GetHighestHeader(d.config.Self)); own.Epoch == d.epochs.GetActiveMembership().Epoch && own.Round > 0 {
		round = own.Round - 1
	}
	return max(round, d.GetQuorumRound())
}

// IsRunningEpoch reports whether the DAG of epoch is running.
func (d *DAG) IsRunningEpoch(epoch uint32) bool {
	return d.IsRunning() && epoch == d.epochs.GetActiveMembership().Epoch
}

// IsOverdue reports whether an event that occurs in every round has not recurred since lastTime,
// although even an idle committee would have completed a round. Commits are no such event, because
// Byzantine leaders can defer them by several rounds.
func (d *DAG) IsOverdue(now, lastTime time.Duration) bool {
	return now > d.ComputeDueTime(lastTime)
}

// ComputeDueTime returns the last time for which IsOverdue is false.
func (d *DAG) ComputeDueTime(lastTime time.Duration) time.Duration {
	return lastTime + d.config.HeartbeatInterval + time.Second
}

// HasCommit reports whether a commit waits for capacity in the executor's queue.
func (d *DAG) HasCommit() bool { return d.IsRunning() && d.Core.HasCommit() }

// IsStalled reports whether the next round of the running DAG is overdue.
func (d *DAG) IsStalled(now time.Duration) bool { return d.IsOverdue(now, d.Core.GetQuorumTime()) }
