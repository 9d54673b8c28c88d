package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The archive entries of rules version 3 do not say which claims were open.
func TestClaimThatIsDecidedAfterTheHorizonExpiresWithItsSubmission(t *testing.T) {
	f, all := newFixtureWithRules(t, 3), listRange(0, replicaCount)
	f.options.SnapshotInterval = 1
	f.reportClocks(all, startTime)
	subject := f.admitClaim("A", 1)
	f.reportClocks(all, startTime.Add(2*time.Second))
	f.executeRound(all, f.encodePinnedVote(subject, abstention))
	horizon := startTime.Add(time.Millisecond)
	findExpired := func(horizon time.Time) *uint64 {
		found, err := f.GetView().FindSubmittedBefore([]uint64{0}, horizon.UnixMilli())
		require.NoError(t, err)
		return found
	}
	require.Nil(t, findExpired(startTime))
	require.Equal(t, new(uint64(0)), findExpired(horizon))

	require.Empty(t, f.setHorizon(horizon))
	require.NoError(t, f.PruneSnapshots(f.GetCommitIndex()))
	require.Equal(t, new(uint64(0)), findExpired(horizon))
	// An export marks the claim as dropped after this error, and retries after any other.
	require.NoError(t, f.GetView().CheckRetention(0))
	_, err := f.ReadAudit(0)
	require.ErrorIs(t, err, ErrDropped)
}

// Ordering stalls for 4 s, and the claim is sent after 3 s of them. Its commit precedes the next reports of the clocks.
func TestRetentionKeepsAClaimThatWasSentAfterAHorizonWithinAStall(t *testing.T) {
	f, all := newFixture(t, Options{SnapshotInterval: 1}), listRange(0, replicaCount)
	f.reportClocks(all, startTime)
	f.decideNarratedClaim("old", false)
	subject := f.admitClaim("A", 1)
	f.reportClocks(all, startTime.Add(time.Second/2))
	f.executeRound(all[:2], encodeVote(subject, approval))
	f.restartFromSnapshot()
	f.reportClocks(all, startTime.Add(4*time.Second))
	f.executeRound(all[2:], encodeVote(subject, approval))
	require.Empty(t, f.setHorizon(startTime.Add(time.Second)))
	require.NoError(t, f.PruneSnapshots(f.GetCommitIndex()))

	nodes := []*fixture{f}
	for _, maxEntryCount := range []int{1, 100} {
		joined := newFixture(t, f.options)
		joined.transferState(f, f.GetCommitIndex())
		for request := joined.NextArchiveRequest(); request != nil; request = joined.NextArchiveRequest() {
			response, err := f.ServeArchive(request)
			require.NoError(t, err)
			response.Entries = response.Entries[:min(len(response.Entries), maxEntryCount)]
			isAccepted, err := joined.ImportArchive(response)
			require.NoError(t, err)
			require.True(t, isAccepted)
			require.NoError(t, joined.PruneSnapshots(joined.GetCommitIndex()))
		}
		nodes = append(nodes, joined)
	}
	for _, node := range nodes {
		require.Len(t, node.verifyAudit(1).Votes, replicaCount)
		require.False(t, node.holdsNarrative("old"))
		require.Equal(t, f.manifest.FirstRetainedIndex, node.manifest.FirstRetainedIndex)
	}
}
