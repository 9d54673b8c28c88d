package rationale

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/retrieval"
	"github.com/lorvane/quorate/internal/node/rationale/shardstore"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/faultfs"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
	"github.com/lorvane/quorate/internal/testutil/rationaletest"
)

var sharedSegmentID = codec.SegmentID{Number: 7, Author: 1}

// storeSharedSegment gives each of holders its shard of a segment of three replies, twice.
func (c *testCommittee) storeSharedSegment(holders ...int) (saved []savedText, shards []*wire.Shard) {
	var texts [][]byte
	for index := range 3 {
		text := rationaletest.GenerateText(index, 3000)
		texts, saved = append(texts, text), append(saved, savedText{1, codec.Locator{Segment: 7, Digest: sha256.Sum256(text)}, text})
	}
	codec.PackSegment(texts, nil, func(segment []byte) { shards = c.replicas[0].view.GetCoder().EncodeSegment(sharedSegmentID, segment) })
	for _, holder := range append(holders, holders...) {
		_, err := c.replicas[holder].store.AppendShards(shards[holder : holder+1])
		require.NoError(c.t, err)
	}
	return saved, shards
}

func (c *testCommittee) eraseReply(holder int, erased savedText) error {
	return c.replicas[holder].EraseReplies(c.newContext(), sharedSegmentID, []codec.ErasedReply{{Digest: erased.locator.Digest}})
}

func (c *testCommittee) hasBytes(t *testing.T, holder int, content []byte) (isFound bool) {
	disk := c.replicas[holder].disk
	for _, path := range faultfs.ListFiles(t, disk, testDirectory, shardstore.FileSuffix) {
		faultfs.EditFile(t, disk, path, func(stored []byte) []byte {
			isFound = isFound || bytes.Contains(stored, content)
			return stored
		})
	}
	return isFound
}

// requireOnlyReply decodes the shard of holder by itself.
func (c *testCommittee) requireOnlyReply(t *testing.T, holder int, expected savedText) {
	shard, err := c.replicas[holder].store.PeekShard(sharedSegmentID)
	require.NoError(t, err)
	texts, err := codec.ListTexts(shard.Data, nil)
	require.NoError(t, err)
	isTombstone := func(text []byte) bool { return len(text) < 100 }
	require.Equal(t, [][]byte{expected.text}, slices.DeleteFunc(texts, isTombstone), "holder %d", holder)
}

func TestErasureKeepsTheOtherRepliesReadableAtEveryStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, holders := startTestCommittee(t, 13), rationaletest.ListRange(0, 13)
		saved, shards := c.storeSharedSegment(holders...)
		// With four holders stopped, the two erasures leave no version of the segment with five holders.
		c.stopReplicas(9, 10, 11, 12)
		for holder, replies := range [][]savedText{saved[:2], saved[:2], saved[1:2], saved[1:2], saved[:1]} {
			require.True(t, c.hasBytes(t, holder, shards[holder].Data))
			for _, erased := range replies {
				require.NoError(t, c.eraseReply(holder, erased))
				c.requireRetrievable(8, saved[2:])
			}
		}
		require.ErrorIs(t, c.eraseReply(8, saved[0]), retrieval.ErrNoQuorum)
		c.startReplicas(9, 10, 11, 12)
		for _, holder := range holders {
			for _, erased := range saved[:2] {
				waitUntil(t, "the erasure", func() bool { return c.eraseReply(holder, erased) == nil })
			}
			require.False(t, c.hasBytes(t, holder, shards[holder].Data), "holder %d", holder)
			c.requireOnlyReply(t, holder, saved[2])
			stored, err := c.replicas[holder].store.AppendShards(shards[holder : holder+1])
			require.NoError(t, err)
			require.Equal(t, []bool{false}, stored, "a late delivery must not restore the shard")
		}

		c.wipeReplicas(3)
		c.waitForShards(saved, 3)
		c.requireOnlyReply(t, 3, saved[2])
		_, err := c.replicas[3].Retrieve(c.newContext(), 1, saved[0].locator)
		require.ErrorIs(t, err, retrieval.ErrUnavailable)
	})
}

func TestErasureRemovesTheShardOfALostSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCommittee(t, 4)
		saved, shards := c.storeSharedSegment(0)
		require.NoError(t, c.eraseReply(0, saved[0]))
		require.False(t, c.hasBytes(t, 0, shards[0].Data))
	})
}

func TestErasureKeepsAShardWhileAnotherVersionMayExist(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Only five holders have their shards, and no repair adds others. The first rewrite then leaves too few of either version.
		c := newTestCommittee(t, 13)
		c.hideShardLists()
		c.startReplicas(rationaletest.ListRange(0, 13)...)
		saved, shards := c.storeSharedSegment(0, 1, 2, 3, 4)
		for _, holder := range []int{0, 1} {
			shard := c.replicas[0].view.GetCoder().EncodeRewritten(sharedSegmentID, [][]byte{saved[2].text}, holder)
			require.NoError(t, c.replicas[holder].store.ReplaceShard(shard))
		}
		require.ErrorIs(t, c.eraseReply(4, saved[0]), retrieval.ErrNoQuorum)
		c.wipeReplicas(1)
		c.stopReplicas(0)
		require.ErrorIs(t, c.eraseReply(4, saved[0]), retrieval.ErrNoQuorum)
		require.True(t, c.hasBytes(t, 4, shards[4].Data))
		c.startReplicas(0)
		waitUntil(t, "the read", func() bool {
			text, _ := c.replicas[4].Retrieve(c.newContext(), 1, saved[2].locator)
			return bytes.Equal(text, saved[2].text)
		})
	})
}

func TestSegmentsForTheArchiveIncludeARewrittenShardThatAReadAccepts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCommittee(t, 13)
		c.hideShardLists()
		c.startReplicas(rationaletest.ListRange(0, 13)...)
		saved, _ := c.storeSharedSegment(0, 2, 3, 4)
		_, err := c.replicas[1].store.AppendShards([]*wire.Shard{c.replicas[0].view.GetCoder().EncodeRewritten(sharedSegmentID, [][]byte{saved[2].text}, 1)})
		require.NoError(t, err)
		packed, err := c.replicas[5].RetrieveSegments(c.newContext(), []*wire.ShardSummary{{Author: sharedSegmentID.Author, Segment: sharedSegmentID.Number}})
		require.NoError(t, err)
		texts, err := codec.ListTexts(packed[0].Data, nil)
		require.NoError(t, err)
		require.Equal(t, [][]byte{saved[2].text}, texts)
		require.True(t, packed[0].IsUnreachable, "one holder cannot prove that the other replies are absent")
	})
}

func TestErasureWaitsForEveryStoppedHolderExceptTheAuthor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCommittee(t, 7)
		saved, shards := c.storeSharedSegment(0, 2)
		c.stopReplicas(1, 6)
		for _, holder := range []int{0, 3} {
			require.ErrorAs(t, c.eraseReply(holder, saved[0]), new(StalledErasureError))
		}
		c.startReplicas(6)
		for _, holder := range []int{3, 0, 2} {
			waitUntil(t, "the erasure", func() bool { return c.eraseReply(holder, saved[0]) == nil })
			require.False(t, c.hasBytes(t, holder, shards[holder].Data))
		}
	})
}

// startWithMinimalShardSet stores a segment on f+1 of the running replicas, so that one rewrite leaves too few of either version.
func startWithMinimalShardSet(t *testing.T) (*testCommittee, []savedText) {
	c := newTestCommittee(t, 4)
	c.hideShardLists()
	c.startReplicas(0, 1, 2, 3)
	saved, _ := c.storeSharedSegment(0, 1, 3)
	return c, saved
}

func TestErasureBeginsWithTheVotersThatLackTheirShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, saved := startWithMinimalShardSet(t)
		c.stopReplicas(3)
		require.ErrorIs(t, c.eraseReply(0, saved[0]), retrieval.ErrNoQuorum)
		for _, holder := range []int{2, 0, 1} {
			require.NoError(t, c.eraseReply(holder, saved[0]))
		}
	})
}

func TestErasureOutlastsADiskThatIsLostDuringIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, saved := startWithMinimalShardSet(t)
		require.NoError(t, c.eraseReply(0, saved[0]))
		c.wipeReplicas(3)
		c.requireRetrievable(2, saved[1:])
		knownissue.ExpectFailure(t, "bugs/erasure-stalls-between-two-versions.md", func(t testing.TB) {
			require.NoError(t, c.eraseReply(1, saved[0]))
		})
	})
}

func TestDictionaryHasNoWordOfASingleHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCommittee(t, 4)
		author := c.replicas[0]
		author.settings.sampleBytes = 1 << 10
		c.startReplicas(0, 1, 2, 3)
		for range 2 * codec.MinTokenReplyCount {
			author.OfferSample("PRIVATE", []byte("The file of Zbrozek was reviewed in full."))
		}
		for index := 0; author.disperser.GetDictionary() == nil; index++ {
			_, err := author.Disperse(c.newContext(), fmt.Appendf(nil, "The file of %d was reviewed in full.", index))
			require.NoError(t, err)
		}
		dictionary, err := author.Retrieve(c.newContext(), 0, author.disperser.GetDictionary().Locator)
		require.NoError(t, err)
		require.Contains(t, string(dictionary), "file")
		require.NotContains(t, string(dictionary), "Zbrozek")
	})
}
