package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/testutil/knownissue"
)

func TestClaimThatIsDecidedAfterTheHorizonExpiresWithItsSubmission(t *testing.T) {
	f, all := newFixture(t, Options{SnapshotInterval: 1}), listRange(0, replicaCount)
	f.reportClocks(all, startTime)
	subject := f.admitClaim("A", 1)
	f.reportClocks(all, startTime.Add(2*time.Second))
	f.executeRound(all, encodeVote(subject, abstention))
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
	subject := f.admitClaim("A", 1)
	f.reportClocks(all, startTime.Add(4*time.Second))
	f.executeRound(all, encodeVote(subject, approval))
	require.Empty(t, f.setHorizon(startTime.Add(time.Second)))
	require.NoError(t, f.PruneSnapshots(f.GetCommitIndex()))
	knownissue.ExpectFailure(t, "bug-retention-horizon-within-a-stall.md", func(t testing.TB) {
		_, err := f.ReadAudit(0)
		require.NotErrorIs(t, err, ErrDropped)
	})
}
