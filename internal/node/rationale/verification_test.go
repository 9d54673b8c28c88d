package rationale

import (
	"crypto/sha256"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/rationale/clusterview"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/repair"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/rationaletest"
)

// verifyShards returns the answer of holder once it has read its shards.
func (c *testCommittee) verifyShards(holder int) *wire.ShardVerification {
	waitUntil(c.t, "the scrub", c.replicas[holder].store.IsScrubbed)
	verification, err := c.replicas[holder].VerifyShards(c.newContext(), repair.Unresolved{})
	require.NoError(c.t, err)
	return verification
}

// storeNewSegment gives only holders their shards of a reply that author has just sealed.
func (c *testCommittee) storeNewSegment(author int, holders ...int) savedText {
	c.textCount++
	text, id := rationaletest.GenerateText(c.textCount, 2000), codec.SegmentID{Number: codec.ConvertToSegmentNumber(time.Now()), Author: uint32(author)}
	codec.PackSegment([][]byte{text}, nil, func(segment []byte) {
		shards := c.replicas[author].view.GetCoder().EncodeSegment(id, segment)
		for _, holder := range holders {
			_, err := c.replicas[holder].store.AppendShards(shards[holder : holder+1])
			require.NoError(c.t, err)
		}
	})
	return savedText{author, codec.Locator{Segment: id.Number, Digest: sha256.Sum256(text)}, text}
}

// startWithLiveVotes starts a committee with the default poll interval, whose replicas see each vote that is sent to votes.
func startWithLiveVotes(t *testing.T, replicaCount int) (c *testCommittee, addVotes func(...savedText)) {
	c = newTestCommittee(t, replicaCount)
	votes := make(chan []savedText, 1)
	votes <- nil
	for _, replica := range c.replicas {
		replica.settings.pollInterval = newDefaultSettings().pollInterval
		replica.listVotedSegments = func(cursor uint64) (repair.VotedSegments, error) {
			voted := <-votes
			votes <- voted
			return newVoteLister(voted)(cursor)
		}
	}
	c.startReplicas(rationaletest.ListRange(0, replicaCount)...)
	for index := range replicaCount {
		c.waitForVerifiedRedundancy(index)
	}
	return c, func(voted ...savedText) { votes <- append(<-votes, voted...) }
}

func TestVerificationCoversTheNewestVotes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, addVotes := startWithLiveVotes(t, 4)
		saved := c.storeNewSegment(0, 0, 1, 2)
		addVotes(saved)
		require.Equal(t, float32(1), c.replicas[3].GetHealth().Progress)
		require.Equal(t, wire.ShardVerification_STATE_VERIFIED, c.verifyShards(3).State)
		require.True(t, c.hasShards(3, []savedText{saved}))
	})
}

func TestNodeThatLacksVotesIsNotVerified(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCommittee(t, 4)
		c.replicas[0].listVotedSegments = func(uint64) (repair.VotedSegments, error) { return repair.VotedSegments{IsLast: true}, nil }
		c.startReplicas(0, 1, 2, 3)
		require.Equal(t, wire.ShardVerification_STATE_LACKS_VOTES, c.verifyShards(0).State)
	})
}

func TestSegmentsOfAtMostFAuthorsMayDependOnStoppedHolders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, addVotes := startWithLiveVotes(t, 7)
		partial := []savedText{c.storeNewSegment(6, 0, 1), c.storeNewSegment(5, 0, 1), c.storeNewSegment(4, 0, 1)}
		c.stopReplicas(6)
		addVotes(partial[:2]...)
		require.Equal(t, wire.ShardVerification_STATE_VERIFIED, c.verifyShards(3).State)
		require.Less(t, c.replicas[3].GetHealth().Progress, float32(1))
		addVotes(partial[2])
		require.Equal(t, wire.ShardVerification_STATE_NEEDS_HOLDERS, c.verifyShards(3).State)
		c.stopReplicas(4, 5)
		require.Equal(t, wire.ShardVerification_STATE_REBUILDING, c.verifyShards(3).State, "no quorum answers")
	})
}

func TestVerificationReportsHighRateSegmentsUntilTheyAreDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCommittee(t, 7)
		c.disperseTexts(1, 0)
		require.False(t, c.verifyShards(1).HasHighRateSegments)
		c.storeHighRateTexts(0)
		c.stopReplicas(1)
		c.startReplicas(1)
		require.True(t, c.verifyShards(1).HasHighRateSegments)
		c.replicas[1].SetLedgerState(clusterview.LedgerState{RetentionHorizon: time.Unix(1, 0)})
		require.False(t, c.verifyShards(1).HasHighRateSegments)
	})
}

func TestVerificationNamesTheHoldersOfAnUnreplicatedRewrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, addVotes := startWithLiveVotes(t, 4)
		saved, _ := c.storeSharedSegment(0)
		require.NoError(t, c.replicas[2].store.ReplaceShard(c.replicas[2].view.GetCoder().EncodeRewritten(sharedSegmentID, [][]byte{saved[2].text}, 2)))
		addVotes(saved[2])
		require.Equal(t, uint64(replicaset.New(2)), c.verifyShards(3).UnreplicatedHolders)
		var stalled StalledErasureError
		require.ErrorAs(t, c.eraseReply(0, saved[0]), &stalled)
		require.Equal(t, repair.Unresolved{Authors: replicaset.New(1), UnreplicatedHolders: replicaset.New(2)}, stalled.Unresolved)
	})
}
