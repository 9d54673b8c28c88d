package rationale

import (
	"errors"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/faultfs"
)

// fileDamages make every record of a file unreachable by its path, while an open descriptor stays writable.
var fileDamages = map[string]func(t *testing.T, disk vfs.FS, path string){
	"removed": func(t *testing.T, disk vfs.FS, path string) { require.NoError(t, disk.Remove(path)) },
	"replaced by its header": func(t *testing.T, disk vfs.FS, path string) {
		faultfs.EditFile(t, disk, path, func(content []byte) []byte { return content[:fileHeaderBytes] })
	},
	"header overwritten": func(t *testing.T, disk vfs.FS, path string) {
		file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{0}, 0)
		require.NoError(t, errors.Join(err, file.Close()))
	},
}

// requireShardsAtAllClear checks the fact that the all-clear reports.
func (c *testCommittee) requireShardsAtAllClear(holder int, saved []savedText) {
	c.t.Helper()
	require.Zero(c.t, c.waitForAllClear(holder).Redundancy)
	require.True(c.t, c.hasShards(holder, saved), "holder %d gives the all-clear without its shards", holder)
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

func TestAcknowledgedShardIsReadableAfterDamageToTheOpenFile(t *testing.T) {
	t.Parallel()
	for name, damageFile := range fileDamages {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewMem()
			store := openTestStore(t, disk)
			defer store.Close()
			appendTestShards(t, store, 1, 2)
			damageFile(t, disk, faultfs.ListFiles(t, disk, testDirectory, fileSuffix)[0])
			appendTestShards(t, store, 0, 1)
			require.Equal(t, []int{0}, listStoredNumbers(t, store, 1))
		})
	}
}

func TestOneUnreadableShardWithdrawsTheAllClearUntilItsFileIsRebuilt(t *testing.T) {
	t.Parallel()
	for name, damageFile := range fileDamages {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				committee := startCommitteeWithDefaultPolls(t)
				holder, saved := committee.replicas[0], committee.storeSegments(20, 2000, false)
				committee.requireShardsAtAllClear(0, saved)
				damageFile(t, holder.disk, faultfs.ListFiles(t, holder.disk, testDirectory, fileSuffix)[0])
				_, err := holder.readLocalShards([]*wire.ShardSummary{{}})
				require.NoError(t, err)
				committee.requireShardsAtAllClear(0, saved)
			})
		})
	}
}

func TestRemovedFileIsRebuiltWithoutARead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := startCommitteeWithDefaultPolls(t)
		holder, saved := committee.replicas[0], committee.storeSegments(20, 2000, false)
		committee.requireShardsAtAllClear(0, saved)
		require.NoError(t, holder.disk.Remove(faultfs.ListFiles(t, holder.disk, testDirectory, fileSuffix)[0]))
		time.Sleep(holder.settings.pollInterval + time.Second)
		committee.requireShardsAtAllClear(0, saved)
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
				disk, indexPath := committee.replicas[1].disk, filepath.Join(testDirectory, indexName)
				path := faultfs.ListFiles(t, disk, testDirectory, fileSuffix)[0]
				require.NoError(t, errors.Join(disk.Rename(path, "/backup"), disk.RemoveAll(indexPath)))
				committee.startReplicas(0, 1, 2, 3)
				committee.disperseTexts(1, 0)
				time.Sleep(2 * time.Second)
				committee.waitForAllClear(2)

				committee.stopReplicas(1)
				require.NoError(t, errors.Join(disk.Rename("/backup", path), disk.RemoveAll(indexPath)))
				committee.startReplicas(1)
				committee.waitForShards(saved, 2, 3)
				committee.requireShardsAtAllClear(2, saved)
			})
		})
	}
}

func TestPendingShardOfOneAuthorWithholdsTheAllClear(t *testing.T) {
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
		holder.SetLedgerState(LedgerState{AdmissionCount: 1})
		committee.requireShardsAtAllClear(3, committee.voted)
	})
}

func TestAllClearCoversTheVocabulariesOfVotedSegments(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := newTestCommittee(t, 4)
		committee.hideShardLists()
		author := committee.replicas[0]
		author.settings.sampleBytes = 100_000
		committee.startReplicas(0, 1, 2)
		var locator Locator
		for seed, usesVocabulary := 0, false; !usesVocabulary; seed++ {
			usesVocabulary = author.vocabulary.Load() != nil
			var err error
			locator, err = author.Disperse(committee.newContext(), generateProse(seed, 20_000))
			require.NoError(t, err)
		}
		committee.voted = []savedText{{locator: locator}}
		needed := []savedText{{locator: locator}, {locator: author.vocabulary.Load().locator}}
		committee.stopReplicas(0) // This empties its outbox.
		committee.startReplicas(0, 3)
		committee.requireShardsAtAllClear(3, needed)

		// Every holder keeps only its shard of the voted segment.
		var shards [][]*wire.Shard
		for _, holder := range committee.replicas {
			batch, err := holder.readLocalShards([]*wire.ShardSummary{{Segment: locator.Segment}})
			require.NoError(t, err)
			shards = append(shards, batch.GetShards())
		}
		committee.wipeReplicas(0, 1, 2, 3)
		for index, holder := range committee.replicas {
			_, err := holder.store.appendShards(shards[index])
			require.NoError(t, err)
		}
		committee.stopReplicas(3)
		committee.startReplicas(3)
		require.Equal(t, Redundancy{LostCount: 1}, committee.waitForAllClear(3).Redundancy)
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
		require.NoError(t, disk.Remove(faultfs.ListFiles(t, disk, testDirectory, fileSuffix)[0]))
		committee.startReplicas(1, 2, 3, 0)
		require.Equal(t, Redundancy{LostCount: 1}, committee.waitForAllClear(0).Redundancy)
	})
}

// The votes of an earlier process may since have been dropped by retention, or voided by an accepted loss.
func TestLostCountFollowsOnlyTheCurrentVotes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := newTestCommittee(t, 4)
		committee.voted = []savedText{{locator: Locator{Segment: 1}}}
		committee.startReplicas(1, 2, 3, 0)
		require.Equal(t, Redundancy{LostCount: 1}, committee.waitForAllClear(0).Redundancy)
		committee.voted = committee.disperseTexts(1, 1)
		committee.stopReplicas(0)
		errorLines := committee.replicas[0].watchLog("too few shards remain")
		committee.startReplicas(0)
		committee.requireShardsAtAllClear(0, committee.voted)
		require.Empty(t, errorLines)
	})
}
