package ledger

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/core/ledger/resolution"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// Claim B is ordered after A and decided before the horizon, which proves that A was sent before it.
func TestClaimThatIsDecidedAfterTheHorizonExpiresWithItsSubmission(t *testing.T) {
	f, all := newFixtureWithRules(t, 3), listRange(0, replicaCount)
	f.options.SnapshotInterval = 1
	f.reportClocks(all, startTime)
	subject := f.admitClaim("A", 1)
	f.executeRound(all, f.encodePinnedVote(f.admitClaim("B", 1), approval))
	f.reportClocks(all, startTime.Add(2*time.Second))
	f.executeRound(all, f.encodePinnedVote(subject, abstention))
	horizon := startTime.Add(time.Millisecond)
	findExpired := func(horizon time.Time) *uint64 {
		found, err := f.GetView().FindSubmittedBefore([]uint64{1}, horizon.UnixMilli())
		require.NoError(t, err)
		return found
	}
	require.Equal(t, uint64(1), f.getState("A").GetLatestRecordIndex())
	require.Nil(t, findExpired(startTime))
	require.Equal(t, new(uint64(1)), findExpired(horizon))

	require.Empty(t, f.setHorizon(horizon))
	require.NoError(t, f.PruneSnapshots(f.GetCommitIndex()))
	require.Equal(t, new(uint64(1)), findExpired(horizon))
	// An export marks the claim as dropped after this error, and retries after any other.
	require.NoError(t, f.GetView().CheckRetention(1))
	_, err := f.ReadAudit(1)
	require.ErrorIs(t, err, auditlog.ErrDropped)
}

// No later claim is decided before the horizon, so claim A stays readable although set-retention warns of it.
func TestRetentionMayKeepAQueuedClaimThatItReportsAsExpired(t *testing.T) {
	for _, rulesVersion := range []uint32{3, 4} {
		f, all := newFixtureWithRules(t, rulesVersion), listRange(0, replicaCount)
		f.options.SnapshotInterval = 1
		f.reportClocks(all, startTime)
		subject := f.admitClaim("A", 1)
		f.reportClocks(all, startTime.Add(2*time.Second))
		f.executeRound(all, f.encodePinnedVote(subject, abstention))
		horizon := startTime.Add(time.Millisecond)
		f.pruneBefore(horizon)
		found, err := f.GetView().FindSubmittedBefore([]uint64{0}, horizon.UnixMilli())
		require.NoError(t, err)
		require.Equal(t, new(uint64(0)), found)
		require.Equal(t, "A", f.verifyAudit(0).Claim.ID)
	}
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

// listWithJoinedNodes returns f and two nodes that have fetched its audit log, and requires that they retain the same entries.
func (f *fixture) listWithJoinedNodes() []*fixture {
	t, nodes := f.t, []*fixture{f}
	for _, maxEntryCount := range []int{1, 100} {
		joined := newFixture(t, f.options)
		joined.transferState(f, f.GetCommitIndex())
		// A replica prunes after a state transfer, which closes the gap if the whole audit log has expired.
		require.NoError(t, joined.PruneSnapshots(joined.GetCommitIndex()))
		for request := joined.auditLog.GetNextRequest(); request != nil; request = joined.auditLog.GetNextRequest() {
			response, err := f.auditLog.ServeEntries(request)
			require.NoError(t, err)
			response.Entries = response.Entries[:min(len(response.Entries), maxEntryCount)]
			isAccepted, err := joined.auditLog.ImportEntries(response)
			require.NoError(t, err)
			require.True(t, isAccepted)
			require.NoError(t, joined.PruneSnapshots(joined.GetCommitIndex()))
		}
		require.Equal(t, f.rows.Manifest.FirstRetainedIndex, joined.rows.Manifest.FirstRetainedIndex)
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
	require.NotZero(t, f.rows.Manifest.FirstRetainedIndex)
	for _, node := range f.listWithJoinedNodes() {
		require.Len(t, node.verifyAudit(f.getState("A").GetLatestRecordIndex()).Votes, replicaCount)
	}
}

// newStalledFixture decides claim "old", and then claim A, which is sent 3 s into a stall of 4 s under rules version 3.
func newStalledFixture(t *testing.T) (f *fixture, claimIndex uint64) {
	f, all := newFixtureWithRules(t, 3), listRange(0, replicaCount)
	f.reportClocks(all, startTime)
	f.executeRound(all, f.encodePinnedVote(f.admitClaim("old", 1), approval))
	claimIndex = f.state.ArchiveSize
	subject := f.admitClaim("A", 1)
	f.reportClocks(all, startTime.Add(4*time.Second))
	f.executeRound(all, f.encodePinnedVote(subject, approval))
	return f, claimIndex
}

func TestRetentionKeepsAClaimOfRulesVersion3ThatWasSentWithinAStall(t *testing.T) {
	for _, isActivated := range []bool{false, true} {
		f, _ := newStalledFixture(t)
		if isActivated {
			f.activateLatestRules()
		}
		f.pruneBefore(startTime.Add(time.Second))
		for _, node := range f.listWithJoinedNodes() {
			require.Equal(t, "A", node.verifyAudit(1).Claim.ID)
			_, err := node.ReadAudit(0)
			require.ErrorIs(t, err, auditlog.ErrDropped)
		}
	}
}

func TestJoinedNodeSkipsOnlyExpiredEntriesThatAnEarlierReleaseHasDeleted(t *testing.T) {
	f, claimIndex := newStalledFixture(t)
	f.pruneBefore(startTime.Add(time.Second))
	joined := newFixture(t, f.options)
	joined.transferState(f, f.GetCommitIndex())
	for endIndex := f.state.ArchiveSize; endIndex > claimIndex+1; endIndex-- {
		require.NoError(t, joined.auditLog.SkipDeletedEntries(endIndex))
		require.Zero(t, joined.rows.Manifest.FirstRetainedIndex)
		response, err := f.auditLog.ServeEntries(joined.auditLog.GetNextRequest())
		require.NoError(t, err)
		response.Entries = response.Entries[:1]
		_, err = joined.auditLog.ImportEntries(response)
		require.NoError(t, err)
	}
	require.NotNil(t, joined.auditLog.GetNextRequest())
	require.NoError(t, joined.auditLog.SkipDeletedEntries(claimIndex+1))
	require.Nil(t, joined.auditLog.GetNextRequest())
}

// The overturn is sent 3 s into a stall of 4 s. Claim B is decided after the stall.
func TestRetentionKeepsAnOverturnOfRulesVersion3ThatWasSentWithinAStall(t *testing.T) {
	f, all := newFixtureWithRules(t, 3), listRange(0, replicaCount)
	f.reportClocks(all, startTime)
	f.executeRound(all, f.encodePinnedVote(f.admitClaim("A", 1), approval))
	overturnIndex := f.state.ArchiveSize
	require.Equal(t, "ADMITTED", getStatusName(t, f.executeSubmissions(f.newResolution("A~1", 1, lowerApproval, newClaim("A~1", 1)))))
	f.reportClocks(all, startTime.Add(4*time.Second))
	f.executeRound(all, f.encodePinnedVote(f.admitClaim("B", 1), approval))
	f.reportClocks(all, startTime.Add(5*time.Second))
	for _, horizon := range []time.Duration{time.Second, 5 * time.Second} {
		require.Empty(t, f.setHorizon(startTime.Add(horizon)))
		isDropExpected := horizon > 4*time.Second
		require.Equal(t, isDropExpected, errors.Is(f.GetView().CheckRetention(1), auditlog.ErrDropped), horizon)
		f.pruneBefore(startTime.Add(horizon))
		for _, node := range f.listWithJoinedNodes() {
			require.Equal(t, isDropExpected, errors.Is(node.GetView().CheckRetention(1), auditlog.ErrDropped), horizon)
			require.Equal(t, isDropExpected, node.rows.Manifest.FirstRetainedIndex > overturnIndex, horizon)
		}
	}
}

// Claims are sent and decided in a random order. The certified time stands still until a decision or a report of the clocks.
func TestRetentionOfRandomHistoriesKeepsLaterClaimsAndDeletesDroppedOnes(t *testing.T) {
	selection.SkipUnlessSelected(t)
	type sentClaim struct {
		id           string
		vote         []byte
		sendTime     time.Time
		archiveIndex uint64
	}
	for seed := range uint64(30) {
		f, all, random, now := newFixtureWithRules(t, 3), listRange(0, replicaCount), rand.New(rand.NewPCG(seed, 0)), startTime
		f.reportClocks(all, now)
		var sent, open []sentClaim
		for step, activationStep := 0, random.IntN(40); step < 30 || len(open) > 0; step++ {
			now = now.Add(time.Second)
			switch action := random.IntN(5); {
			case step == activationStep:
				f.activateLatestRules()
			case action < 2 && step < 30:
				next := sentClaim{id: fmt.Sprint("C", step), sendTime: now, archiveIndex: f.state.ArchiveSize}
				next.vote = f.encodePinnedVote(f.admitClaim(next.id, 1), approval)
				sent, open = append(sent, next), append(open, next)
			case action < 4 && len(open) > 0:
				index := random.IntN(len(open))
				f.executeRound(all, encodeClockReport(now, rules.LatestVersion), open[index].vote)
				open = slices.Delete(open, index, index+1)
			default:
				f.reportClocks(all, now)
			}
		}
		f.reportClocks(all, now)
		for horizon := startTime; !horizon.After(now); horizon = horizon.Add(time.Duration(1+random.IntN(6)) * time.Second) {
			f.pruneBefore(horizon)
			for _, node := range f.listWithJoinedNodes() {
				for _, checked := range sent {
					recordIndex := f.getState(checked.id).GetLatestRecordIndex()
					if _, err := node.ReadAudit(recordIndex); !checked.sendTime.Before(horizon) {
						require.NoError(t, err, "seed %d, claim %s", seed, checked.id)
					} else if node.GetView().CheckRetention(recordIndex) != nil {
						require.Less(t, checked.archiveIndex, node.rows.Manifest.FirstRetainedIndex, "seed %d, claim %s", seed, checked.id)
					} else if err != nil {
						require.ErrorIs(t, err, auditlog.ErrDropped, "seed %d, claim %s", seed, checked.id)
					}
				}
			}
		}
	}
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
	require.ErrorIs(t, f.GetView().CheckRetention(1), auditlog.ErrDropped)
	require.Equal(t, f.state.ArchiveSize, f.rows.Manifest.FirstRetainedIndex)
}

// A faulty entry node orders the overturn 40 s into a stall. The next round was proposed 5 s into that stall.
func TestRetentionKeepsABackdatedOverturn(t *testing.T) {
	f, all := newFixture(t, Options{}), listRange(0, replicaCount)
	f.reportClocks(all, startTime)
	f.decideNarratedClaim("A", false)
	require.Equal(t, "ADMITTED", getStatusName(t, f.executeSubmissions(f.newResolution("A~1", 1, lowerApproval, newClaim("A~1", 1)))))
	for _, elapsed := range []time.Duration{5 * time.Second, 41 * time.Second, 42 * time.Second} {
		f.reportClocks(all, startTime.Add(elapsed))
	}
	f.pruneBefore(startTime.Add(30 * time.Second))
	for _, node := range f.listWithJoinedNodes() {
		require.NoError(t, node.GetView().CheckRetention(1))
		_, err := node.GetView().ReadOverturnClaim(1)
		require.NoError(t, err)
	}
	f.pruneBefore(startTime.Add(42 * time.Second))
	require.ErrorIs(t, f.GetView().CheckRetention(1), auditlog.ErrDropped)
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
			for range resolution.DescendantRoundDistance {
				f.reportClocks(all, startTime)
			}
			items := [][]byte{encodeClockReport(startTime.Add(20*time.Second), rules.LatestVersion)}
			if hasOpenClaim {
				items = append(items, f.encodePinnedVote(f.admitClaim("B", 1), approval))
			}
			f.executeRound(all, items...)
			f.pruneBefore(startTime.Add(horizon))
			for _, node := range f.listWithJoinedNodes() {
				require.Equal(t, isDropExpected, errors.Is(node.GetView().CheckRetention(1), auditlog.ErrDropped), horizon)
				require.Equal(t, isDropExpected, node.rows.Manifest.FirstRetainedIndex > overturnIndex, "horizon %s, hasOpenClaim %t", horizon, hasOpenClaim)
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
	require.ErrorIs(t, f.GetView().CheckRetention(0), auditlog.ErrDropped)
	for _, node := range f.listWithJoinedNodes() {
		require.False(t, node.holdsNarrative("B"))
	}
}

// The commit that decides the claim advances the certified time by 4 s. The last ballot closes the tally 2 s later.
func TestRetentionDeletesAnEarlyCommitExactlyIfItIsReportedAsDropped(t *testing.T) {
	for horizon, isDropExpected := range map[time.Duration]bool{time.Second: false, 4000 * time.Millisecond: false, 4001 * time.Millisecond: true} {
		f, all := newFixture(t, Options{}), listRange(0, replicaCount)
		f.reportClocks(all, startTime)
		claimIndex := f.state.ArchiveSize
		vote := f.encodePinnedVote(f.admitClaim("A", 1), approval)
		f.executeRound(all[1:], encodeClockReport(startTime.Add(4*time.Second), rules.LatestVersion), vote)
		require.EqualValues(t, 1, f.GetView().GetLogSize())
		f.reportClocks(all, startTime.Add(6*time.Second))
		f.executeRound(all[:1], vote)
		f.pruneBefore(startTime.Add(horizon))
		for _, node := range f.listWithJoinedNodes() {
			require.Equal(t, isDropExpected, errors.Is(node.GetView().CheckRetention(0), auditlog.ErrDropped), horizon)
			require.Equal(t, isDropExpected, node.rows.Manifest.FirstRetainedIndex > claimIndex, horizon)
		}
	}
}

// Claim B is ordered before the overturn, and decided 8 s after it.
func TestRetentionReportsNoOverturnAsDroppedThatAnUndecidedClaimKeeps(t *testing.T) {
	f, all := newFixture(t, Options{}), listRange(0, replicaCount)
	f.reportClocks(all, startTime)
	f.decideNarratedClaim("A", false)
	subject := f.admitClaim("B", 1)
	overturnIndex := f.state.ArchiveSize
	require.Equal(t, "ADMITTED", getStatusName(t, f.executeSubmissions(f.newResolution("A~1", 1, lowerApproval, newClaim("A~1", 1)))))
	f.reportClocks(all, startTime.Add(time.Second))
	f.reportClocks(all, startTime.Add(8*time.Second))
	f.executeRound(all, f.encodePinnedVote(subject, approval))
	f.reportClocks(all, startTime.Add(9*time.Second))
	for _, horizon := range []time.Duration{5 * time.Second, 8 * time.Second, 9 * time.Second} {
		f.pruneBefore(startTime.Add(horizon))
		for _, node := range f.listWithJoinedNodes() {
			isDropExpected := horizon > 8*time.Second
			require.Equal(t, isDropExpected, errors.Is(node.GetView().CheckRetention(1), auditlog.ErrDropped), horizon)
			require.Equal(t, isDropExpected, node.rows.Manifest.FirstRetainedIndex > overturnIndex, horizon)
		}
	}
}
