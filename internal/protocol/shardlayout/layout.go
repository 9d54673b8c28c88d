// Package shardlayout says which voter holds which shard of a rationale segment, across membership changes.
//
// A segment is coded for the voters of its time, and is never coded again. Every later voter rebuilds and keeps one of its
// shards: the one that the fewest voters hold when it is promoted. A successor thus takes over the shard of a removed voter.
// If a removal leaves a shard without a holder, a voter that duplicates another shard moves to it.
package shardlayout

import (
	"slices"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// Layout describes the segments that were coded for one set of voters. It is immutable.
type Layout struct {
	// Epoch is the first epoch with those voters, and EndEpoch the first with others, or 0.
	Epoch, EndEpoch uint32
	// ShardCount is their number.
	ShardCount int
	// HasMovedShards is set if a voter has ever moved to another shard. A voter may then still hold an earlier one.
	HasMovedShards bool
	shardIndexes   [cluster.MaxReplicaCount]uint8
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

// assignShards leaves no shard without a holder while another has two.
func (l *Layout) assignShards(holders, added replicaset.Set) {
	holderCounts := make([]int, l.ShardCount)
	for holder := range holders.All() {
		holderCounts[l.shardIndexes[holder]]++
	}
	assignRarestShard := func(holder int) {
		index := slices.Index(holderCounts, slices.Min(holderCounts))
		l.shardIndexes[holder] = uint8(index)
		holderCounts[index]++
	}
	for holder := range added.All() {
		assignRarestShard(holder)
	}
	for _, holder := range slices.Backward(holders.ListReplicas()) {
		if index := l.shardIndexes[holder]; holderCounts[index] > 1 && slices.Contains(holderCounts, 0) {
			holderCounts[index]--
			assignRarestShard(holder)
			l.HasMovedShards = true
		}
	}
}

// GetShardIndex returns the shard of a voter of the membership that ListLayouts was called with.
func (l *Layout) GetShardIndex(voter int) int { return int(l.shardIndexes[voter]) }

// GetDataShardCount returns the number of distinct shards that rebuild a segment in the base code.
func (l *Layout) GetDataShardCount() int { return cluster.ComputeFaultLimit(l.ShardCount) + 1 }

// CountShards returns the number of distinct shards that are assigned to voters.
func (l *Layout) CountShards(voters replicaset.Set) int {
	var indexes replicaset.Set
	for voter := range voters.All() {
		indexes.Add(l.GetShardIndex(voter))
	}
	return indexes.Count()
}

// ComputeHighRateDataShardCount returns the number of shards that rebuild a segment in the code of formats 2 and 3.
func ComputeHighRateDataShardCount(shardCount int) int {
	faultLimit := cluster.ComputeFaultLimit(shardCount)
	return max(faultLimit+1, shardCount-faultLimit-1)
}
