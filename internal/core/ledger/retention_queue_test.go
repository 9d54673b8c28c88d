package ledger

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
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

	for _, node := range f.listWithJoinedNodes() {
		require.Len(t, node.verifyAudit(1).Votes, replicaCount)
		require.False(t, node.holdsNarrative("old"))
	}
}

// listWithJoinedNodes returns f and two nodes that have fetched its archive, and requires that they retain the same entries.
func (f *fixture) listWithJoinedNodes() []*fixture {
	t, nodes := f.t, []*fixture{f}
	for _, maxEntryCount := range []int{1, 100} {
		joined := newFixture(t, f.options)
		joined.transferState(f, f.GetCommitIndex())
		// A replica prunes after a state transfer, which closes the gap if the whole archive has expired.
		require.NoError(t, joined.PruneSnapshots(joined.GetCommitIndex()))
		for request := joined.NextArchiveRequest(); request != nil; request = joined.NextArchiveRequest() {
			response, err := f.ServeArchive(request)
			require.NoError(t, err)
			response.Entries = response.Entries[:min(len(response.Entries), maxEntryCount)]
			isAccepted, err := joined.ImportArchive(response)
			require.NoError(t, err)
			require.True(t, isAccepted)
			require.NoError(t, joined.PruneSnapshots(joined.GetCommitIndex()))
		}
		require.Equal(t, f.manifest.FirstRetainedIndex, joined.manifest.FirstRetainedIndex)
		nodes = append(nodes, joined)
	}
	return nodes
}

func (f *fixture) pruneBefore(horizon time.Time) {
	require.Empty(f.t, f.setHorizon(horizon))
	f.restartFromSnapshot()
	require.NoError(f.t, f.PruneSnapshots(f.GetCommitIndex()))
}

func TestJoinedNodeKeepsAClaimThatWasOpenAcrossTheActivation(t *testing.T) {
	f, all := newFixtureWithRules(t, 3), listRange(0, replicaCount)
	f.reportClocks(all, startTime)
	f.executeRound(all, f.encodePinnedVote(f.admitClaim("old", 1), approval))
	subject := f.admitClaim("A", 1)
	f.executeRound(all[:2], f.encodePinnedVote(subject, approval))
	f.activateLatestRules()
	f.reportClocks(all, startTime.Add(2*time.Second))
	f.executeRound(all[2:], f.encodePinnedVote(subject, approval))
	f.pruneBefore(startTime.Add(time.Second))
	require.NotZero(t, f.manifest.FirstRetainedIndex)
	for _, node := range f.listWithJoinedNodes() {
		require.Len(t, node.verifyAudit(f.getState("A").GetLatestRecordIndex()).Votes, replicaCount)
	}
}

// The claim is sent 3 s into a stall of 4 s. Rules version 4 is active before the horizon is set.
func TestRetentionKeepsAClaimOfRulesVersion3ThatWasSentWithinAStall(t *testing.T) {
	f, all := newFixtureWithRules(t, 3), listRange(0, replicaCount)
	f.reportClocks(all, startTime)
	subject := f.admitClaim("A", 1)
	f.reportClocks(all, startTime.Add(4*time.Second))
	f.executeRound(all, f.encodePinnedVote(subject, approval))
	f.activateLatestRules()
	f.verifyAudit(0)
	f.pruneBefore(startTime.Add(time.Second))
	_, err := f.ReadAudit(0)
	knownissue.ExpectFailure(t, "bug-retention-horizon-within-a-stall.md", func(t testing.TB) { require.NoError(t, err) })
}

// The overturn is sent 3 s after the time of its record.
func TestRetentionKeepsAnOverturnThatWasSentAfterTheHorizon(t *testing.T) {
	f, all := newFixture(t, Options{}), listRange(0, replicaCount)
	f.reportClocks(all, startTime)
	f.decideNarratedClaim("A", false)
	require.Equal(t, "ADMITTED", getStatusName(t, f.executeSubmissions(f.newResolution("A~1", 1, lowerApproval, newClaim("A~1", 1)))))
	for _, elapsed := range []time.Duration{3 * time.Second, 5 * time.Second} {
		f.reportClocks(all, startTime.Add(elapsed))
		f.pruneBefore(startTime.Add(2 * time.Second))
		require.NoError(t, f.GetView().CheckRetention(1))
	}
	for _, node := range f.listWithJoinedNodes() {
		carried, err := node.GetView().ReadOverturnClaim(1)
		require.NoError(t, err)
		require.Equal(t, "A~1", carried.ID)
		require.False(t, node.holdsNarrative("A"))
	}

	f.reportClocks(all, startTime.Add(6*time.Second))
	f.pruneBefore(startTime.Add(6 * time.Second))
	require.ErrorIs(t, f.GetView().CheckRetention(1), ErrDropped)
	require.Equal(t, f.state.ArchiveSize, f.manifest.FirstRetainedIndex)
}

// The certified time jumps by 20 s after the overturn. Claim B, if any, is decided by the commit with that jump.
func TestRetentionDeletesAnOverturnBeforeAStallExactlyIfItIsReportedAsDropped(t *testing.T) {
	for horizon, isDropExpected := range map[time.Duration]bool{4000 * time.Millisecond: false, 4001 * time.Millisecond: true, 15 * time.Second: true} {
		for _, hasOpenClaim := range []bool{false, true} {
			f, all := newFixture(t, Options{}), listRange(0, replicaCount)
			f.reportClocks(all, startTime)
			f.decideNarratedClaim("A", false)
			overturnIndex := f.state.ArchiveSize
			require.Equal(t, "ADMITTED", getStatusName(t, f.executeSubmissions(f.newResolution("A~1", 1, lowerApproval, newClaim("A~1", 1)))))
			items := [][]byte{encodeClockReport(startTime.Add(20*time.Second), rules.LatestVersion)}
			if hasOpenClaim {
				items = append(items, f.encodePinnedVote(f.admitClaim("B", 1), approval))
			}
			f.executeRound(all, items...)
			f.pruneBefore(startTime.Add(horizon))
			for _, node := range f.listWithJoinedNodes() {
				require.Equal(t, isDropExpected, errors.Is(node.GetView().CheckRetention(1), ErrDropped), horizon)
				require.Equal(t, isDropExpected, node.manifest.FirstRetainedIndex > overturnIndex, "horizon %s, hasOpenClaim %t", horizon, hasOpenClaim)
				if hasOpenClaim {
					require.Len(t, node.verifyAudit(2).Votes, replicaCount)
				}
			}
		}
	}
}

// Claim A is open at the horizon. Claim B is ordered after A, and decided before the horizon.
func TestRetentionDeletesEveryClaimThatIsReportedAsDropped(t *testing.T) {
	f, all := newFixture(t, Options{}), listRange(0, replicaCount)
	f.reportClocks(all, startTime)
	subject := f.admitClaim("A", 1)
	f.decideNarratedClaim("B", false)
	f.reportClocks(all, startTime.Add(2*time.Second))
	f.executeRound(all, f.encodePinnedVote(subject, approval))
	f.pruneBefore(startTime.Add(time.Second))
	require.ErrorIs(t, f.GetView().CheckRetention(0), ErrDropped)
	isStored := f.holdsNarrative("B")
	knownissue.ExpectFailure(t, "bug-dropped-claim-stays-on-disk.md", func(t testing.TB) { require.False(t, isStored) })
}
