package blocksync

import (
	"time"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// TransferConditions is the state of the replica on which the need for a state transfer depends.
type TransferConditions struct {
	IsReady, AllowsOptionalTransfer bool
	// CommitIndex and LogSize describe the executed log.
	CommitIndex, LogSize uint64
}

// NeedsTransfer reports whether peers have pruned the missing rounds or, with AllowsOptionalTransfer,
// whether a snapshot would be faster than those rounds. It must follow AdvanceState.
func (c *Fetcher) NeedsTransfer(now time.Duration, conditions TransferConditions) bool {
	if c.state != stateStalled && c.state != stateLagging || c.dag.Core.HasCommit() {
		return false
	}
	hasPruned := func(status *wire.PeerStatus) bool { return c.hasPruned(now, status) }
	// A replica that starts after a key change may accept no more than one of the peers that are ahead, so one is
	// enough during a stall. A ready replica needs an honest peer, because a transfer interrupts its voting.
	return c.isTrueOfHonestPeer(now, hasPruned) || !conditions.IsReady && c.dag.IsStalled(now) && c.peers.CountStatuses(now, hasPruned) > 0 ||
		conditions.AllowsOptionalTransfer && c.prefersSnapshot(now, conditions)
}

// hasPruned reports whether the peer of status has deleted rounds that the DAG may need.
func (c *Fetcher) hasPruned(now time.Duration, status *wire.PeerStatus) bool {
	needed := block.EpochRound{Epoch: c.epochs.GetActiveMembership().Epoch, Round: c.dag.Core.GetCommittedRound() + 1}
	if c.dag.IsStalled(now) {
		needed.Round = c.dag.Core.GetGarbageRound() + 1
	}
	return needed.IsBefore(block.EpochRound{Epoch: status.RetainedEpoch, Round: status.RetainedRound})
}

// prefersSnapshot reports whether the replica is so far behind that a snapshot is faster
// than the blocks, although peers still hold them.
func (c *Fetcher) prefersSnapshot(now time.Duration, conditions TransferConditions) bool {
	minLogSize := conditions.LogSize + c.transferLagRecords
	return c.isTrueOfHonestPeer(now, func(status *wire.PeerStatus) bool {
		return status.SnapshotCommitIndex > conditions.CommitIndex && status.CertifiedLogSize >= minLogSize
	})
}
