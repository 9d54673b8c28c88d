package shardlayout

import (
	"errors"
	"fmt"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// ErrTooFewHolders is wrapped by each refusal that further verified holders could lift.
var ErrTooFewHolders = errors.New("too few of the voters that stay have verified their shards")

// Change is a change of the voters, with what is known of the holders before it.
type Change struct {
	// Next is the membership after the change.
	Next *cluster.Membership
	// Verified are the voters that have read their shard of every segment, and have no pending erasure.
	Verified replicaset.Set
	// HighRateHolders are those of Verified that store a segment in the high-rate code.
	HighRateHolders replicaset.Set
	// Stopped are the voters that are known not to run.
	Stopped replicaset.Set
}

// CheckLayout returns an error if the change could lose a segment of layout, which must be one of Next.Previous.
//
// The segment must survive as many lost disks or lying holders as both memberships tolerate: at once, on the verified voters
// that stay, and again when the new voters have rebuilt their shards.
func (c Change) CheckLayout(layout Layout) error {
	current, faultLimit := c.Next.Previous, c.Next.GetFaultLimit()
	staying, removed := current.GetVoters()&c.Next.GetVoters(), current.GetVoters()&^c.Next.GetVoters()
	verified, sharedFaultLimit := c.Verified&staying, min(current.GetFaultLimit(), faultLimit)

	// Only layout 0 can be of a release with that code. The honest ones among the required holders exceed sharedFaultLimit.
	dataShardCount := layout.GetDataShardCount()
	if layout.Epoch == 0 && (c.HighRateHolders&verified).Count() > sharedFaultLimit {
		dataShardCount = ComputeHighRateDataShardCount(layout.ShardCount)
	}
	requiredShardCount := dataShardCount + min(cluster.ComputeFaultLimit(layout.ShardCount), faultLimit)
	if count := min(layout.ShardCount, c.Next.GetVoterCount()); count < requiredShardCount {
		return fmt.Errorf("the new voters would hold %d distinct shards of the rationales that were stored from epoch %d, and %d are required; "+
			"promote a learner in the same change, or wait until those rationales are evicted or dropped", count, layout.Epoch, requiredShardCount)
	}

	// A reader accepts a shard set only from more than f holders.
	requiredHolderCount := faultLimit + 1 + sharedFaultLimit
	if staying.Count() < requiredHolderCount {
		return fmt.Errorf("%d voters stay, and %d are required to pass the rationales on to %d voters; change fewer voters in one step",
			staying.Count(), requiredHolderCount, c.Next.GetVoterCount())
	}
	if verified.Count() < requiredHolderCount {
		return fmt.Errorf("%w: replicas %v have, and %d are required", ErrTooFewHolders, verified.ListReplicas(), requiredHolderCount)
	}

	// Replacing stopped voters removes no reachable shard, and is the only way to regain theirs.
	if removed&^c.Stopped == 0 && verified.Count() >= current.GetQuorum() {
		requiredShardCount = dataShardCount
	}
	if count := layout.CountShards(verified); count < requiredShardCount {
		return fmt.Errorf("%w: replicas %v have, which hold %d distinct shards of the rationales that were stored from epoch %d, and %d are required; "+
			"promote the learners in a change of their own, or remove fewer voters", ErrTooFewHolders, verified.ListReplicas(), count, layout.Epoch, requiredShardCount)
	}
	return nil
}
