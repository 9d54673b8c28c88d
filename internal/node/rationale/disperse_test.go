package rationale

import (
	"context"
	"crypto/sha256"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/retrieval"
	"github.com/lorvane/quorate/internal/node/rationale/shardstore"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/faultfs"
	"github.com/lorvane/quorate/internal/testutil/rationaletest"
)

// Only a quorum runs, all of it loses power, and f of its disks never return.
func TestSavedRepliesSurviveAnyFaultLimitOfDisks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := newTestCommittee(t, 7)
		quorum := []int{0, 2, 3, 5, 6}
		committee.startReplicas(quorum...)
		saved := committee.disperseTexts(2, quorum...)
		disks := map[int]*vfs.MemFS{}
		for _, index := range quorum {
			disks[index] = committee.replicas[index].disk.CrashClone(vfs.CrashCloneCfg{})
		}
		committee.stopReplicas(quorum...)
		for firstLost := range quorum {
			for secondLost := range firstLost {
				var survivors []int
				for position, index := range quorum {
					if position != firstLost && position != secondLost {
						survivors = append(survivors, index)
						committee.replicas[index].setDisk(disks[index].CrashClone(vfs.CrashCloneCfg{}))
					}
				}
				committee.startReplicas(survivors...)
				committee.requireRetrievable(survivors[2], saved)
				committee.stopReplicas(survivors...)
			}
		}
	})
}

func TestDisperseWaitsForQuorum(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := newTestCommittee(t, 4)
		committee.startReplicas(0, 1)
		author, text := committee.replicas[0].Service, rationaletest.GenerateText(1, 1000)
		require.True(t, author.CanDisperse(), "an idle author has no evidence of a fault")
		result := make(chan savedText)
		go func() {
			locator, _ := author.Disperse(committee.newContext(), text)
			result <- savedText{0, locator, text}
		}()
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		_, err := author.Disperse(ctx, rationaletest.GenerateText(2, 1000))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		waitUntil(t, "the author reports that it cannot disperse", func() bool { return !author.CanDisperse() })

		committee.startReplicas(2)
		committee.requireRetrievable(2, []savedText{<-result})
		waitUntil(t, "the author reports that it can disperse", author.CanDisperse)
		committee.stopReplicas(0)
		_, err = author.Disperse(t.Context(), text)
		require.ErrorIs(t, err, shardstore.ErrClosed)
	})
}

func TestConcurrentRepliesShareSegments(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := startTestCommittee(t, 4)
		saved := make([]savedText, 400)
		for index := range saved {
			saved[index].text = rationaletest.GenerateText(index, 20_000)
		}
		saved[1].text, saved[2].text = []byte{}, make([]byte, codec.MaxTextBytes)
		var group sync.WaitGroup
		for index := range saved {
			group.Go(func() {
				saved[index].locator, _ = committee.replicas[0].Disperse(committee.newContext(), saved[index].text)
			})
		}
		group.Wait()
		segments := map[uint64]savedText{}
		for _, reply := range saved {
			require.Equal(t, sha256.Sum256(reply.text), reply.locator.Digest)
			segments[reply.locator.Segment] = reply
		}
		require.Less(t, len(segments), len(saved)/2)
		committee.requireRetrievable(1, saved[:4])
		for _, reply := range segments {
			committee.requireRetrievable(2, []savedText{reply})
		}
		_, err := committee.replicas[0].Disperse(t.Context(), make([]byte, codec.MaxTextBytes+1))
		require.ErrorContains(t, err, "the limit is")
	})
}

func TestDictionariesSurviveTheirAuthor(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := newTestCommittee(t, 4)
		committee.replicas[0].settings.sampleBytes = 2 << 20
		committee.replicas[0].settings.dictionarySegmentCount = 10
		committee.startReplicas(0, 1, 2, 3)
		author := committee.replicas[0]
		var saved []savedText
		disperseText := func() (firstShard []byte) {
			text := rationaletest.GenerateProse(len(saved), 20_000)
			locator, err := author.Disperse(committee.newContext(), text)
			require.NoError(t, err)
			saved = append(saved, savedText{0, locator, text})
			committee.waitForShards(saved[len(saved)-1:], 0)
			batch, err := author.store.ReadBatch([]*wire.ShardSummary{{Segment: locator.Segment}}, 0)
			require.NoError(t, err)
			return batch.GetShards()[0].GetData()
		}
		plainBytes := len(disperseText())
		// The second dictionary is dispersed while the first is in use.
		for range 2 {
			for previous := author.disperser.GetDictionary(); author.disperser.GetDictionary() == previous; {
				disperseText()
			}
			firstShard := disperseText()
			require.Equal(t, author.disperser.GetDictionary().Locator.Digest[:], firstShard[13:codec.SegmentHeaderBytes])
			require.Less(t, len(firstShard), plainBytes*4/5)
		}
		committee.stopReplicas(0)
		committee.requireRetrievable(1, saved)
	})
}

func TestRepeatedSegmentNumberOverwritesNothing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := newTestCommittee(t, 4)
		committee.replicas[0].settings.readClock = func() time.Time { return time.Unix(1, 0) }
		committee.startReplicas(0, 1, 2, 3)
		saved := committee.disperseTexts(3, 0)
		committee.waitForShards(saved, 1, 2, 3)
		committee.wipeReplicas(0)
		committee.requireRetrievable(1, append(saved, committee.disperseTexts(3, 0)...))
	})
}

func TestSlowHolderGetsBoundedBacklog(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := newTestCommittee(t, 4)
		committee.replicas[0].settings.backlogBytes = 8 << 10
		// Without repair, the holder gets only what the author has kept.
		committee.replicas[3].settings.pollInterval = 1000 * time.Hour
		committee.startReplicas(0, 1, 2)
		saved := committee.disperseTexts(20, 0)
		committee.startReplicas(3)
		committee.waitForShards(saved[len(saved)-3:], 3)
		require.False(t, committee.hasShards(3, saved[:1]))
	})
}

func TestDiskFailureStopsHolderWithoutAcknowledgement(t *testing.T) {
	t.Parallel()
	for _, failure := range []faultfs.Failure{faultfs.FullDisk, faultfs.FailedSync} {
		t.Run(failure.Name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				committee := newTestCommittee(t, 4)
				holder := committee.replicas[2]
				faulty, enable := failure.Inject(holder.disk, shardstore.FileSuffix)
				holder.settings.environment.FileSystem = faulty
				committee.startReplicas(0, 1, 2)
				saved := committee.disperseTexts(2, 0)

				enable()
				ctx, cancel := context.WithCancel(t.Context())
				result := make(chan error)
				go func() {
					_, err := committee.replicas[0].Disperse(ctx, rationaletest.GenerateText(9, 1000))
					result <- err
				}()
				require.ErrorIs(t, <-holder.failures, failure.Err)
				_, err := holder.Disperse(t.Context(), []byte("text"))
				require.ErrorIs(t, err, shardstore.ErrClosed)
				time.AfterFunc(500*time.Millisecond, cancel)
				require.ErrorIs(t, <-result, context.Canceled, "the failed holder is needed for a quorum")

				committee.stopReplicas(2)
				holder.setDisk(holder.disk.CrashClone(vfs.CrashCloneCfg{}))
				committee.startReplicas(2)
				require.True(t, committee.hasShards(2, saved))
			})
		})
	}
}

func TestRetrieveWaitsForReturningHolder(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := startTestCommittee(t, 4)
		saved := committee.disperseTexts(1, 0)
		committee.waitForShards(saved, 0, 1)
		committee.stopReplicas(1, 2, 3)
		_, err := committee.replicas[0].Retrieve(committee.newContext(), 0, saved[0].locator)
		require.ErrorIs(t, err, retrieval.ErrUnavailable)
		committee.startReplicas(1)
		committee.requireRetrievable(0, saved)
	})
}

// Only n-1 holders run, all of them lose power, and f of their disks never return.
func TestHighRateRepliesSurviveFaultLimitOfDisks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := newTestCommittee(t, 7)
		committee.startReplicas(rationaletest.ListRange(0, 6)...)
		saved := committee.storeHighRateTexts(0)
		for _, replica := range committee.replicas[2:6] {
			replica.setDisk(replica.disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		committee.stopReplicas(rationaletest.ListRange(0, 6)...)
		committee.startReplicas(rationaletest.ListRange(2, 6)...)
		committee.requireRetrievable(2, saved)
	})
}

func TestRepliesOfAHealthyCommitteeSurviveEightLostDisks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := startTestCommittee(t, 13)
		saved := committee.disperseTexts(5, 0)
		committee.waitForShards(saved, rationaletest.ListRange(0, 13)...)
		committee.stopReplicas(rationaletest.ListRange(0, 8)...)
		committee.requireRetrievable(8, saved)
	})
}

func TestStragglersCannotDelayAReply(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := startTestCommittee(t, 7)
		committee.disperseTexts(2, 0)
		author := committee.replicas[0]
		time.Sleep(10 * time.Second) // An idle author seals at once.
		committee.stopReplicas(5, 6)
		var group sync.WaitGroup
		start := time.Now()
		saved := make([]savedText, 3)
		for index := range saved {
			group.Go(func() {
				text := rationaletest.GenerateText(100+index, 1000)
				locator, err := author.Disperse(t.Context(), text)
				assert.NoError(t, err)
				assert.WithinDuration(t, start, time.Now(), timing.ReleaseInterval/2)
				saved[index] = savedText{0, locator, text}
			})
		}
		group.Wait()
		committee.stopReplicas(3, 4)
		committee.requireRetrievable(1, saved)
	})
}
