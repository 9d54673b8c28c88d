package rationale

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/rationale/clusterview"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/repair"
	"github.com/lorvane/quorate/internal/node/rationale/shardstore"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/faultfs"
	"github.com/lorvane/quorate/internal/testutil/rationaletest"
)

// newVoteLister returns a Config.ListVotedSegments with one vote on each page.
func newVoteLister(voted []savedText) func(uint64) (repair.VotedSegments, error) {
	return func(cursor uint64) (repair.VotedSegments, error) {
		if int(cursor) == len(voted) {
			return repair.VotedSegments{Cursor: cursor, IsLast: true, IsComplete: true}, nil
		}
		segment := &wire.ShardSummary{Author: uint32(voted[cursor].author), Segment: voted[cursor].locator.Segment}
		return repair.VotedSegments{Segments: []*wire.ShardSummary{segment}, Cursor: cursor + 1}, nil
	}
}

func startCommitteeWithDefaultPolls(t *testing.T) *testCommittee {
	const replicaCount = 4
	committee := newTestCommittee(t, replicaCount)
	for _, replica := range committee.replicas {
		replica.settings.pollInterval = newDefaultSettings().pollInterval
	}
	committee.startReplicas(rationaletest.ListRange(0, replicaCount)...)
	return committee
}

func (c *testCommittee) waitForVerifiedRedundancy(index int) repair.Health {
	var health repair.Health
	waitUntil(c.t, "verified redundancy", func() bool {
		health = c.replicas[index].GetHealth()
		return health.Progress == 1
	})
	return health
}

func TestVerifiedRedundancyFollowsTheRepairOfEachDiskInTurn(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := startCommitteeWithDefaultPolls(t)
		saved := committee.storeSegments(40, 100_000, false)
		for holder, damage := range []func(disk vfs.FS, path string){
			func(disk vfs.FS, path string) { require.NoError(t, disk.Remove(path)) },
			func(disk vfs.FS, path string) {
				faultfs.EditFile(t, disk, path, func(content []byte) []byte { return content[:len(content)/2] })
			},
			func(disk vfs.FS, path string) { faultfs.EditFile(t, disk, path, faultfs.FlipBit(0.1)) },
			func(disk vfs.FS, _ string) { require.NoError(t, disk.RemoveAll(testDirectory)) },
		} {
			replica := committee.replicas[holder]
			// The process stops in the middle of a pass, after the record of the flipped bit.
			require.NoError(t, replica.store.SetScrubCursor(&codec.SegmentID{Number: 30}))
			committee.stopReplicas(holder)
			damage(replica.disk, faultfs.ListFiles(t, replica.disk, testDirectory, shardstore.FileSuffix)[0])
			start := time.Now()
			committee.startReplicas(holder)
			committee.waitForVerifiedRedundancy(holder)
			require.True(t, committee.hasShards(holder, saved), "holder %d", holder)
			require.Less(t, time.Since(start), replica.settings.pollInterval/4, "the repair must not wait for a poll")
		}
	})
}

func TestVerifiedRedundancyNeedsTheListsOfAQuorum(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := startCommitteeWithDefaultPolls(t)
		committee.stopReplicas(1, 2)
		committee.wipeReplicas(0)
		time.Sleep(3 * repair.ListTimeout)
		require.Less(t, committee.replicas[0].GetHealth().Progress, float32(1))
		committee.startReplicas(1)
		committee.waitForVerifiedRedundancy(0)
	})
}

func TestScanCountsLostAndAtRiskSegments(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const scanner = 6
		committee := newTestCommittee(t, 7)
		for _, replica := range committee.replicas {
			// Without a quota, no repair changes the counts.
			replica.settings.baseQuotaBytes, replica.settings.pollInterval = 0, 10*time.Second
		}
		committee.startReplicas(rationaletest.ListRange(0, scanner)...)
		// The base code needs 3 shards. Segment i has i holders, and no vote names segment 1.
		for number := range scanner {
			shards := committee.replicas[0].view.GetCoder().EncodeSegment(codec.SegmentID{Number: uint64(number)}, rationaletest.GenerateText(number, 100))
			for holder := range number {
				_, err := committee.replicas[holder].store.AppendShards(shards[holder : holder+1])
				require.NoError(t, err)
			}
			if number != 1 {
				committee.voted = append(committee.voted, savedText{locator: codec.Locator{Segment: uint64(number)}})
			}
		}
		committee.startReplicas(scanner)
		replica := committee.replicas[scanner]
		waitForCounts := func(description string, expected repair.Redundancy) {
			waitUntil(t, description, func() bool { return replica.GetHealth().Redundancy == expected })
		}
		waitForCounts("all holders answer", repair.Redundancy{LostCount: 2, AtRiskCount: 1})
		time.Sleep(time.Second)
		require.Equal(t, repair.Redundancy{LostCount: 2, AtRiskCount: 1}, replica.GetHealth().Redundancy)
		require.Less(t, replica.GetHealth().Progress, float32(1), "the scanner lacks shards that can be rebuilt")
		committee.stopReplicas(3)
		waitForCounts("a stopped holder may have any shard", repair.Redundancy{LostCount: 1, AtRiskCount: 3})
		committee.startReplicas(3)
		replica.SetLedgerState(clusterview.LedgerState{AdmissionCount: 10})
		waitForCounts("a rebuild ends the risk", repair.Redundancy{LostCount: 2})
		require.Equal(t, repair.Redundancy{LostCount: 2}, committee.waitForVerifiedRedundancy(scanner).Redundancy)
		replica.SetLedgerState(clusterview.LedgerState{RetentionHorizon: time.Unix(0, 3)})
		waitForCounts("retention ends the loss", repair.Redundancy{})
	})
}

func TestSegmentThatThePeersHaveEvictedIsNotLost(t *testing.T) {
	t.Parallel()
	// The scan needs the answers of only two of the three peers, so each of them is the faulty one in turn.
	for round := range 12 {
		synctest.Test(t, func(t *testing.T) {
			committee := newTestCommittee(t, 4)
			committee.startReplicas(0, 1, 2)
			// No holder has a shard of either segment.
			committee.voted = []savedText{{locator: codec.Locator{Segment: 1}}, {locator: codec.Locator{Segment: 5}}}
			cutoffs := []int64{3, 3, 3}
			cutoffs[round%len(cutoffs)] = 100
			for holder, cutoff := range cutoffs {
				committee.replicas[holder].SetLedgerState(clusterview.LedgerState{RetentionHorizon: time.Unix(0, cutoff)})
			}
			committee.startReplicas(3)
			require.Equal(t, repair.Redundancy{LostCount: 1}, committee.waitForVerifiedRedundancy(3).Redundancy, "f holders cannot hide a loss")
		})
	}
}

func TestEvictedSegmentIsNotLostWhileAllLedgersReplay(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := startTestCommittee(t, 4)
		for _, replica := range committee.replicas {
			replica.SetLedgerState(clusterview.LedgerState{RetentionHorizon: time.Unix(0, 3)})
		}
		synctest.Wait()
		committee.stopReplicas(0, 1, 2, 3)
		// No holder has a shard of either segment, and each restarts with the cutoff 0.
		committee.voted = []savedText{{locator: codec.Locator{Segment: 1}}, {locator: codec.Locator{Segment: 5}}}
		committee.startReplicas(1, 2, 3, 0)
		require.Equal(t, repair.Redundancy{LostCount: 1}, committee.waitForVerifiedRedundancy(0).Redundancy)
	})
}

func TestRetentionErasesFewExpiredShardsOfALargeFile(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := newTestCommittee(t, 4)
		committee.startReplicas(0)
		holder := committee.replicas[0]
		saved := committee.storeSegments(28, 200, false)
		expired, err := holder.store.ReadBatch([]*wire.ShardSummary{{}}, 0)
		require.NoError(t, err)
		require.NoError(t, holder.store.DropSegments(t.Context(), 1))
		committee.stopReplicas(0)
		paths := faultfs.ListFiles(t, holder.disk, testDirectory, shardstore.FileSuffix)
		require.Len(t, paths, 1)
		faultfs.EditFile(t, holder.disk, paths[0], func(content []byte) []byte {
			require.NotContains(t, string(content), string(expired.GetShards()[0].GetData()))
			return content
		})
		require.NoError(t, holder.disk.RemoveAll(filepath.Join(testDirectory, shardstore.IndexName)))
		committee.startReplicas(0)
		require.True(t, committee.hasShards(0, saved[1:]), "a replay must continue after the erased record")
	})
}
