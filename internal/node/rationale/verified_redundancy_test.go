package rationale

import (
	"errors"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/rationale/clusterview"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/repair"
	"github.com/lorvane/quorate/internal/node/rationale/shardstore"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/faultfs"
	"github.com/lorvane/quorate/internal/testutil/rationaletest"
)

// requireShardsAtVerifiedRedundancy checks the fact that verified redundancy reports.
func (c *testCommittee) requireShardsAtVerifiedRedundancy(holder int, saved []savedText) {
	c.t.Helper()
	require.Zero(c.t, c.waitForVerifiedRedundancy(holder).Redundancy)
	require.True(c.t, c.hasShards(holder, saved), "holder %d reports verified redundancy without its shards", holder)
}

// hideShardLists makes the replicas list no segments after their next start, so that only votes cause a rebuild.
func (c *testCommittee) hideShardLists() {
	for _, replica := range c.replicas {
		replica.serverOptions = editResponses(func(response any) {
			if page, isPage := response.(*wire.ListShardsResponse); isPage {
				page.Segments = nil
			}
		})
	}
}

func TestOneUnreadableShardWithdrawsVerifiedRedundancyUntilItsFileIsRebuilt(t *testing.T) {
	t.Parallel()
	for name, damageFile := range rationaletest.FileDamages {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				committee := startCommitteeWithDefaultPolls(t)
				holder, saved := committee.replicas[0], committee.storeSegments(20, 2000, false)
				committee.requireShardsAtVerifiedRedundancy(0, saved)
				damageFile(t, holder.disk, faultfs.ListFiles(t, holder.disk, testDirectory, shardstore.FileSuffix)[0])
				_, err := holder.store.ReadBatch([]*wire.ShardSummary{{}}, 0)
				require.NoError(t, err)
				committee.requireShardsAtVerifiedRedundancy(0, saved)
			})
		})
	}
}

func TestRemovedFileIsRebuiltWithoutARead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := startCommitteeWithDefaultPolls(t)
		holder, saved := committee.replicas[0], committee.storeSegments(20, 2000, false)
		committee.requireShardsAtVerifiedRedundancy(0, saved)
		require.NoError(t, holder.disk.Remove(faultfs.ListFiles(t, holder.disk, testDirectory, shardstore.FileSuffix)[0]))
		time.Sleep(holder.settings.pollInterval + time.Second)
		committee.requireShardsAtVerifiedRedundancy(0, saved)
	})
}

// Holders 1 and 2 are restored from empty backups. Holder 1 later gets its own file back, whose
// number is below the cursor that holder 2 has in its list.
func TestShardsAreRebuiltAfterAPeerAddsAnOlderFile(t *testing.T) {
	t.Parallel()
	for name, isVoted := range map[string]bool{"from the votes": true, "from the lists": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				committee := newTestCommittee(t, 4)
				committee.startReplicas(0, 1)
				saved := committee.storeSegments(8, 100, false)
				committee.stopReplicas(0, 1)
				if isVoted {
					committee.voted = saved
					committee.hideShardLists()
				}
				disk, indexPath := committee.replicas[1].disk, filepath.Join(testDirectory, shardstore.IndexName)
				path := faultfs.ListFiles(t, disk, testDirectory, shardstore.FileSuffix)[0]
				require.NoError(t, errors.Join(disk.Rename(path, "/backup"), disk.RemoveAll(indexPath)))
				committee.startReplicas(0, 1, 2, 3)
				committee.disperseTexts(1, 0)
				time.Sleep(2 * time.Second)
				committee.waitForVerifiedRedundancy(2)

				committee.stopReplicas(1)
				require.NoError(t, errors.Join(disk.Rename("/backup", path), disk.RemoveAll(indexPath)))
				committee.startReplicas(1)
				committee.waitForShards(saved, 2, 3)
				committee.requireShardsAtVerifiedRedundancy(2, saved)
			})
		})
	}
}

func TestPendingShardOfOneAuthorWithholdsVerifiedRedundancy(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := newTestCommittee(t, 4)
		committee.startReplicas(0, 1, 2)
		committee.voted = committee.storeSegments(1, 100, false)
		holder := committee.replicas[3]
		holder.settings.baseQuotaBytes = 0
		committee.startReplicas(3)
		time.Sleep(2 * time.Second)
		require.Less(t, holder.GetHealth().Progress, float32(1))
		holder.SetLedgerState(clusterview.LedgerState{AdmissionCount: 1})
		committee.requireShardsAtVerifiedRedundancy(3, committee.voted)
	})
}

func TestVerifiedRedundancyCoversTheDictionariesOfVotedSegments(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := newTestCommittee(t, 4)
		committee.hideShardLists()
		author := committee.replicas[0]
		author.settings.sampleBytes = 2 << 20
		committee.startReplicas(0, 1, 2)
		var locator codec.Locator
		for seed, usesDictionary := 0, false; !usesDictionary; seed++ {
			usesDictionary = author.disperser.GetDictionary() != nil
			var err error
			locator, err = author.Disperse(committee.newContext(), rationaletest.GenerateProse(seed, 20_000))
			require.NoError(t, err)
		}
		committee.voted = []savedText{{locator: locator}}
		needed := []savedText{{locator: locator}, {locator: author.disperser.GetDictionary().Locator}}
		committee.stopReplicas(0) // This empties its outbox.
		committee.startReplicas(0, 3)
		committee.requireShardsAtVerifiedRedundancy(3, needed)

		// Every holder keeps only its shard of the voted segment.
		var shards [][]*wire.Shard
		for _, holder := range committee.replicas {
			batch, err := holder.store.ReadBatch([]*wire.ShardSummary{{Segment: locator.Segment}}, 0)
			require.NoError(t, err)
			shards = append(shards, batch.GetShards())
		}
		committee.wipeReplicas(0, 1, 2, 3)
		for index, holder := range committee.replicas {
			_, err := holder.store.AppendShards(shards[index])
			require.NoError(t, err)
		}
		committee.stopReplicas(3)
		committee.startReplicas(3)
		require.Equal(t, repair.Redundancy{LostCount: 1}, committee.waitForVerifiedRedundancy(3).Redundancy)
	})
}

func TestDamagedShardThatNoVoteNamesIsNotLost(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := newTestCommittee(t, 4)
		committee.startReplicas(0)
		committee.voted = committee.storeSegments(3, 100, false)[:1]
		committee.stopReplicas(0)
		disk := committee.replicas[0].disk
		require.NoError(t, disk.Remove(faultfs.ListFiles(t, disk, testDirectory, shardstore.FileSuffix)[0]))
		committee.startReplicas(1, 2, 3, 0)
		require.Equal(t, repair.Redundancy{LostCount: 1}, committee.waitForVerifiedRedundancy(0).Redundancy)
	})
}

// The votes of an earlier process may since have been dropped by retention, or voided by an accepted loss.
func TestLostCountFollowsOnlyTheCurrentVotes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := newTestCommittee(t, 4)
		committee.voted = []savedText{{locator: codec.Locator{Segment: 1}}}
		committee.startReplicas(1, 2, 3, 0)
		require.Equal(t, repair.Redundancy{LostCount: 1}, committee.waitForVerifiedRedundancy(0).Redundancy)
		committee.voted = committee.disperseTexts(1, 1)
		committee.stopReplicas(0)
		errorLines := committee.replicas[0].watchLog("too few shards remain")
		committee.startReplicas(0)
		committee.requireShardsAtVerifiedRedundancy(0, committee.voted)
		require.Empty(t, errorLines)
	})
}

func TestLongScanDelaysTheVerificationOfRedundancyByAtMostOnePollInterval(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// Each lost segment takes one fetch, and a pause of the same duration.
		const lostCount, fetchDuration = 2, time.Second
		const scanDuration = 2 * lostCount * fetchDuration
		committee := newTestCommittee(t, 4)
		for _, replica := range committee.replicas {
			replica.serverOptions = editResponses(func(response any) {
				if _, isBatch := response.(*wire.ShardBatch); isBatch {
					delay.Sleep(t.Context(), fetchDuration)
				}
			})
		}
		var lost []savedText
		for number := range uint64(lostCount) {
			lost = append(lost, savedText{locator: codec.Locator{Segment: number}})
		}
		// The end of the scrub starts the second scan at once, so the votes become complete during that one.
		scanner, backfillEndTime := committee.replicas[3], time.Now().Add(3*scanDuration/2)
		scanner.listVotedSegments = func(cursor uint64) (repair.VotedSegments, error) {
			page, err := newVoteLister(lost)(cursor)
			page.IsComplete = page.IsComplete && time.Now().After(backfillEndTime)
			return page, err
		}
		committee.startReplicas(0, 1, 2, 3)
		time.Sleep(2*scanDuration + fetchDuration)
		require.Less(t, scanner.GetHealth().Progress, float32(1), "two scans have lacked votes")
		time.Sleep(scanDuration + scanner.settings.pollInterval)
		require.Equal(t, repair.Health{Progress: 1, Redundancy: repair.Redundancy{LostCount: lostCount}}, scanner.GetHealth())
	})
}

func TestSegmentThatThePeersHaveEvictedIsNotRequestedInEveryScan(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := newTestCommittee(t, 4)
		var fetchCount atomic.Int64
		for _, replica := range committee.replicas {
			replica.serverOptions = editResponses(func(response any) {
				if _, isBatch := response.(*wire.ShardBatch); isBatch {
					fetchCount.Add(1)
				}
			})
		}
		committee.startReplicas(0, 1, 2)
		for _, holder := range committee.replicas[:3] {
			holder.SetLedgerState(clusterview.LedgerState{RetentionHorizon: time.Unix(0, 3)})
		}
		committee.voted = []savedText{{locator: codec.Locator{Segment: 1}}}
		committee.startReplicas(3)
		require.Zero(t, committee.waitForVerifiedRedundancy(3).Redundancy)
		pollInterval := committee.replicas[3].settings.pollInterval
		time.Sleep(pollInterval)
		firstCount := fetchCount.Load()
		require.Positive(t, firstCount)
		time.Sleep(5 * pollInterval)
		require.Equal(t, firstCount, fetchCount.Load())
	})
}
