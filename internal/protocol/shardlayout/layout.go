// Package shardlayout says which voter holds which shard of a rationale segment, across membership changes.
//
// A segment is coded for the voters of its time, and is never coded again. Every later voter rebuilds and keeps one of its
// shards: the one that the fewest voters hold when it is promoted. A successor thus takes over the shard of a removed voter.
package shardlayout

import (
	"fmt"
	"slices"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// Layout describes the segments that were coded for one set of voters. It is immutable.
type Layout struct {
	// Epoch is the first epoch with those voters, and EndEpoch the first with others, or 0.
	Epoch, EndEpoch uint32
	// ShardCount is their number.
	ShardCount   int
	shardIndexes [cluster.MaxReplicaCount]uint8
}

// ListLayouts returns the layouts of all epochs up to that of membership, oldest first.
func ListLayouts(membership *cluster.Membership) []Layout {
	voters := membership.GetVoters()
	var layouts []Layout
	if previous := membership.Previous; previous != nil {
		if layouts = ListLayouts(previous); voters == previous.GetVoters() {
			return layouts
		}
		layouts[len(layouts)-1].EndEpoch = membership.Epoch
		for index := range layouts {
			layouts[index].assignShards(voters&previous.GetVoters(), voters&^previous.GetVoters())
		}
	}
	newest := Layout{ShardCount: voters.Count()}
	if len(layouts) > 0 {
		newest.Epoch = membership.Epoch
	}
	newest.assignShards(0, voters)
	return append(layouts, newest)
}

func (l *Layout) assignShards(holders, added replicaset.Set) {
	holderCounts := make([]int, l.ShardCount)
	for holder := range holders.All() {
		holderCounts[l.shardIndexes[holder]]++
	}
	for holder := range added.All() {
		index := slices.Index(holderCounts, slices.Min(holderCounts))
		l.shardIndexes[holder] = uint8(index)
		holderCounts[index]++
	}
}

// GetShardIndex returns the shard of a voter of the membership that ListLayouts was called with.
func (l *Layout) GetShardIndex(voter int) int { return int(l.shardIndexes[voter]) }

// GetDataShardCount returns the number of distinct shards that rebuild a segment.
func (l *Layout) GetDataShardCount() int { return cluster.ComputeFaultLimit(l.ShardCount) + 1 }

// CountShards returns the number of distinct shards that voters hold.
func (l *Layout) CountShards(voters replicaset.Set) int {
	var indexes replicaset.Set
	for voter := range voters.All() {
		indexes.Add(l.GetShardIndex(voter))
	}
	return indexes.Count()
}

// CheckChange returns an error if the segments of l, a layout of next, could be lost with the change that begins next.
// completeHolders are the running voters of the epoch before that have all of their shards.
//
// Those that stay must be able to rebuild a segment for the new voters, and be more than f, which authenticates its
// shards. After that rebuild, the segment must survive as many faults as both memberships tolerate.
func (l *Layout) CheckChange(next *cluster.Membership, completeHolders replicaset.Set) error {
	dataShardCount, staying := l.GetDataShardCount(), completeHolders&next.GetVoters()
	if count, required := l.CountShards(next.GetVoters()), dataShardCount+min(dataShardCount-1, next.GetFaultLimit()); count < required {
		return fmt.Errorf("the new voters would hold %d distinct shards of the rationales that were stored from epoch %d, and %d are required; "+
			"promote a learner in the same change, or wait until those rationales are archived", count, l.Epoch, required)
	}
	if count, required := l.CountShards(staying), max(dataShardCount, next.GetFaultLimit()+1); count < dataShardCount || staying.Count() < required {
		return fmt.Errorf("of the voters that stay, %v have verified their shards, which are %d distinct ones of the rationales that were stored from epoch %d, "+
			"and %d are required; wait until quorate_shard_rebuild_progress is 1 on further nodes", staying.ListReplicas(), count, l.Epoch, required)
	}
	return nil
}
