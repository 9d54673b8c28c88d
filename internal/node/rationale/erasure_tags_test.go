package rationale

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/rationale/clusterview"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/rationaletest"
)

// taggedSegment is sharedSegmentID with a reply on the history A, and two on B, of which one equals that on A.
type taggedSegment struct {
	sharedText, otherText savedText
	tags                  []codec.ReplyTag
	shards                []*wire.Shard
}

func (c *testCommittee) storeTaggedSegment(holders ...int) (segment taggedSegment) {
	time.Sleep(time.Second) // The replicas connect.
	texts := [][]byte{rationaletest.GenerateText(0, 3000), rationaletest.GenerateText(0, 3000), rationaletest.GenerateText(1, 3000)}
	var tags []codec.ReplyTag
	var saved []savedText
	for index, originalID := range []string{"A", "B", "B"} {
		digest := sha256.Sum256(texts[index])
		tags = append(tags, *codec.NewReplyTag(codec.WithAttempt(c.t.Context(), originalID, [32]byte{byte(index)}), digest))
		saved = append(saved, savedText{1, codec.Locator{Segment: sharedSegmentID.Number, Digest: digest}, texts[index]})
	}
	codec.PackTaggedSegment(texts, nil, tags, nil, func(packed []byte) {
		segment = taggedSegment{saved[1], saved[2], tags, c.replicas[0].view.GetCoder().EncodeSegment(sharedSegmentID, packed)}
	})
	for _, holder := range holders {
		_, err := c.replicas[holder].store.AppendShards(segment.shards[holder : holder+1])
		require.NoError(c.t, err)
	}
	return segment
}

// eraseByTags does the work of the eraser of each of holders for a history without votes.
func (c *testCommittee) eraseByTags(originalID string, holders ...int) (postponed error) {
	for _, holder := range holders {
		require.NoError(c.t, c.replicas[holder].AddErasedHistory(originalID, time.Time{}, time.Now().Add(time.Minute)))
		cause, err := c.replicas[holder].EraseTaggedReplies(c.newContext())
		require.NoError(c.t, err)
		if cause != nil {
			postponed = cause
		}
	}
	return postponed
}

// listOwnReplies returns the replies in the rewritten shard of holder, without the tombstones.
func (c *testCommittee) listOwnReplies(holder int, id codec.SegmentID) [][]byte {
	shard, err := c.replicas[holder].store.PeekShard(id)
	require.NoError(c.t, err)
	require.True(c.t, codec.IsRewritten(shard), "holder %d", holder)
	texts, err := codec.ListTexts(shard.Data, nil)
	require.NoError(c.t, err)
	return slices.DeleteFunc(texts, func(text []byte) bool { return len(text) < 100 })
}

func TestErasureRemovesADispersedReplyThatNoVoteNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, holders := startTestCommittee(t, 4), rationaletest.ListRange(0, 4)
		c.replicas[0].SetLedgerState(clusterview.LedgerState{TagsReplies: true})
		// The reply on A is dispersed twice, as after a canceled ballot.
		saved := make([]savedText, 3)
		var dispersals sync.WaitGroup
		for index, originalID := range []string{"A", "A", "B"} {
			saved[index].text = rationaletest.GenerateText(index/2, 3000)
			dispersals.Go(func() {
				saved[index].locator, _ = c.replicas[0].Disperse(codec.WithAttempt(c.newContext(), originalID, [32]byte{originalID[0]}), saved[index].text)
			})
		}
		dispersals.Wait()
		c.waitForShards(saved, holders...)
		// A rebuilt shard has the prefixes too.
		c.wipeReplicas(3)
		c.waitForShards(saved, 3)

		require.NoError(t, c.eraseByTags("A", holders...))
		c.requireRetrievable(1, saved[2:])
		for _, erased := range saved[:2] {
			for _, holder := range holders {
				require.NotContains(t, c.listOwnReplies(holder, codec.SegmentID{Number: erased.locator.Segment}), erased.text)
			}
		}
	})
}

func TestErasureByTagKeepsAnEqualReplyOnAnotherHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, holders := startTestCommittee(t, 4), rationaletest.ListRange(0, 4)
		segment := c.storeTaggedSegment(holders...)
		require.NoError(t, c.eraseByTags("A", holders...))
		// The vote names the reply that its tag has already removed.
		for _, holder := range holders {
			require.NoError(t, c.replicas[holder].EraseReplies(c.newContext(), sharedSegmentID, []codec.ErasedReply{{Digest: segment.sharedText.locator.Digest, Subject: make([]byte, 32)}}))
			require.ElementsMatch(t, [][]byte{segment.sharedText.text, segment.otherText.text}, c.listOwnReplies(holder, sharedSegmentID))
		}
		// The rewritten shards have kept the other tags.
		require.NoError(t, c.eraseByTags("B", holders...))
		for _, holder := range holders {
			require.Empty(t, c.listOwnReplies(holder, sharedSegmentID))
		}
	})
}

func TestErasureReachesASegmentThatArrivesAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, holders := startTestCommittee(t, 4), rationaletest.ListRange(0, 4)
		require.NoError(t, c.eraseByTags("B", holders...))
		c.stopReplicas(holders...)
		c.startReplicas(holders...)

		// The author is cut off after its first delivery, and may yet count that shard for the reply on A.
		segment := c.storeTaggedSegment(0)
		postponed, err := c.replicas[0].EraseTaggedReplies(c.newContext())
		require.NoError(t, err)
		require.Error(t, postponed)
		require.True(t, c.hasBytes(t, 0, segment.shards[0].Data))

		c.storeTaggedSegment(1, 2, 3)
		for _, holder := range holders {
			waitUntil(t, "the erasure", func() bool {
				_, err := c.replicas[holder].EraseTaggedReplies(c.newContext())
				require.NoError(t, err)
				time.Sleep(time.Second)
				return !c.hasBytes(t, holder, segment.shards[holder].Data)
			})
			require.Equal(t, [][]byte{segment.sharedText.text}, c.listOwnReplies(holder, sharedSegmentID))
			candidates, err := c.replicas[holder].store.ListErasureCandidates(codec.SegmentID{Author: sharedSegmentID.Author}, 1)
			require.NoError(t, err)
			require.Empty(t, candidates)
		}
	})
}

func TestErasureOfATaggedSegmentOutlastsADiskThatIsLostDuringIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCommittee(t, 4)
		c.hideShardLists()
		c.startReplicas(0, 1, 2, 3)
		segment := c.storeTaggedSegment(0, 1, 3)
		require.NoError(t, c.eraseByTags("A", 0))
		honest, err := c.replicas[0].store.PeekShard(sharedSegmentID)
		require.NoError(t, err)
		c.wipeReplicas(3)
		time.Sleep(time.Second)
		require.NoError(t, c.replicas[1].AddErasedHistory("A", time.Time{}, time.Now()))
		eraseReply := func(holder int) error {
			return c.replicas[holder].EraseReplies(c.newContext(), sharedSegmentID, []codec.ErasedReply{segment.tags[0].GetErasedReply()})
		}

		// A faulty holder omits a reply on B, with its tag or without it.
		for _, tags := range [][]codec.ReplyTag{segment.tags, segment.tags[:2]} {
			texts := slices.Repeat([][]byte{segment.sharedText.text}, len(tags))
			require.NoError(t, c.replicas[0].store.ReplaceShard(c.replicas[0].view.GetCoder().EncodeRewritten(sharedSegmentID, texts, 0, tags...)))
			require.ErrorAs(t, eraseReply(1), new(StalledErasureError))
			require.True(t, c.hasBytes(t, 1, segment.shards[1].Data))
		}

		require.NoError(t, c.replicas[0].store.ReplaceShard(honest))
		for _, holder := range []int{1, 2, 3} {
			require.NoError(t, eraseReply(holder))
			require.False(t, c.hasBytes(t, holder, segment.shards[holder].Data))
			require.ElementsMatch(t, [][]byte{segment.sharedText.text, segment.otherText.text}, c.listOwnReplies(holder, sharedSegmentID))
		}
	})
}

func TestForgedHistoryPrefixErasesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, holders := startTestCommittee(t, 4), rationaletest.ListRange(0, 4)
		segment, forged := c.storeTaggedSegment(), codec.ComputeHistoryHash("C")
		for holder, shard := range segment.shards {
			shard.HistoryPrefixes = forged[:codec.HistoryPrefixBytes]
			_, err := c.replicas[holder].store.AppendShards([]*wire.Shard{shard})
			require.NoError(t, err)
		}
		require.NoError(t, c.eraseByTags("C", holders...))
		for holder, shard := range segment.shards {
			require.True(t, c.hasBytes(t, holder, shard.Data))
			shard.HistoryPrefixes = bytes.Repeat(shard.HistoryPrefixes, codec.MaxSegmentTexts)
			require.ErrorContains(t, c.replicas[holder].view.GetCoder().CheckShard(shard, holder), "invalid size")
		}
	})
}
