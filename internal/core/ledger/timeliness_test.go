package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Both versions report slow replicas, but only version 3 decides without them.
var slowReplicaVersions = []uint32{3, 4}

// admitApprovedClaim admits a new claim, on which voters approve, and reports whether that decides it.
func (f *fixture) admitApprovedClaim(voters []int) (subject claim.Digest, isDecided bool) {
	subject = f.admitClaim(fmt.Sprint("claim-", f.GetAdmissionCount()), 1)
	return subject, len(f.executeRound(voters, f.encodePinnedVote(subject, approval)).Decided) > 0
}

func (f *fixture) expireUndecidedClaims() {
	if f.GetUndecidedCount() > 0 {
		f.executeWatermarks(nineReplicas, f.GetAdmissionCount())
	}
}

// endWindows ends windowCount windows in which only voters have voted. In a burst, all of them are half
// over when the first one ends.
func (f *fixture) endWindows(voters []int, windowCount uint64, isBurst bool) (lastSubject claim.Digest) {
	for range windowCount {
		lastSubject, _ = f.admitApprovedClaim(voters)
	}
	if isBurst {
		f.executeReports(nineReplicas, &wire.Report{RevoteWatermark: windowCount})
	}
	for index := range windowCount {
		f.executeReports(nineReplicas, &wire.Report{WindowWatermark: index + 1})
	}
	return lastSubject
}

func TestReplicaIsSlowOnlyAfterManyMissesOverSeveralSeconds(t *testing.T) {
	for _, version := range slowReplicaVersions {
		for _, test := range []struct {
			voters        []int
			windowCount   uint64
			isBurst       bool
			expectedCount int
		}{{nineReplicas, 8, false, 4}, {nineReplicas, 7, false, 0}, {nineReplicas, 30, true, 0}, {nineReplicas[:8], 8, false, 0}} {
			f := newFixtureWithRules(t, version)
			f.executeReports(nineReplicas, &wire.Report{})
			f.endWindows(test.voters, test.windowCount, test.isBurst)
			f.restartFromSnapshot()
			budget := f.GetStatus().FaultBudget
			require.Equal(t, []int{test.expectedCount, 4 - test.expectedCount}, []int{budget.Slow, budget.Remaining}, "%+v", test)
			_, isDecided := f.admitApprovedClaim(nineReplicas)
			require.Equal(t, test.expectedCount > 0 && version == 3, isDecided, "%+v", test)
		}
	}
}

func newFixtureWithSlowReplicas(t *testing.T, version uint32) (f *fixture, missedSubject claim.Digest) {
	f = newFixtureWithRules(t, version)
	return f, f.endWindows(nineReplicas, 10, false)
}

func TestSlowReplicaKeepsVotingAndIsAwaitedFromItsFirstTimelyVote(t *testing.T) {
	for _, version := range slowReplicaVersions {
		f, missed := newFixtureWithSlowReplicas(t, version)
		f.executeRound(fourReplicas, f.encodePinnedVote(missed, approval))
		subject, isDecided := f.admitApprovedClaim(nineReplicas)
		require.Equal(t, version == 3, isDecided, "a vote after its window changes nothing")
		require.True(t, f.NeedsVote(subject, fourReplicas[0]))

		f.executeRound(fourReplicas, f.encodePinnedVote(subject, approval))
		require.Equal(t, 4, f.GetStatus().FaultBudget.Remaining)
		_, isDecided = f.admitApprovedClaim(nineReplicas)
		require.False(t, isDecided)
	}
}

func TestSlowReplicasAreAwaitedOnceTheOthersAreNoQuorum(t *testing.T) {
	for _, version := range slowReplicaVersions {
		for name, addFault := range map[string]func(*fixture){
			"absent": func(f *fixture) {
				f.executeReports(listRange(0, 12), &wire.Report{UnreachableMask: 1 << 12, AbsentMask: 1 << 12})
			},
			"without a model": func(f *fixture) { f.executeReports([]int{12}, &wire.Report{ModelUnavailable: true}) },
		} {
			f, _ := newFixtureWithSlowReplicas(t, version)
			addFault(f)
			subject, isDecided := f.admitApprovedClaim(nineReplicas[:8])
			require.False(t, isDecided, name)
			require.Equal(t, -1, f.GetStatus().FaultBudget.Remaining, name)
			f.executeRound(fourReplicas, f.encodePinnedVote(subject, approval))
			require.Equal(t, claim.SemanticCommit, f.getLastEntry().Decision.Outcome, name)
		}
	}
}

func TestReturningReplicaDelaysNoClaimUntilItVotesOrTheCommitteeIsIdle(t *testing.T) {
	for _, version := range slowReplicaVersions {
		f := newFixtureWithRules(t, version)
		f.executeReports(nineReplicas, &wire.Report{UnreachableMask: fourReplicasMask, AbsentMask: fourReplicasMask})
		inFlight := f.admitClaim("A", 1)
		f.executeReports(nineReplicas, &wire.Report{})
		newest, isDecided := f.admitApprovedClaim(nineReplicas)
		require.Equal(t, version == 3, isDecided)
		require.Equal(t, map[uint32][]claim.Digest{3: {inFlight}}[version], f.executeRound(nineReplicas, f.encodePinnedVote(inFlight, approval)).Decided)
		require.Equal(t, 4, f.GetStatus().FaultBudget.Slow)
		if version == 4 {
			// The newest claim comes first, so that no vote follows a replica's first one.
			for _, subject := range []claim.Digest{newest, inFlight} {
				require.Equal(t, 4, f.GetStatus().FaultBudget.Slow)
				f.executeRound(fourReplicas, f.encodePinnedVote(subject, approval))
			}
		}
		f.executeReports(nineReplicas, &wire.Report{})
		require.Equal(t, 4, f.GetStatus().FaultBudget.Remaining)
	}
}

func TestRestartEndsTheSlownessOfAReplicaInAnIdleCommittee(t *testing.T) {
	for _, version := range slowReplicaVersions {
		f, _ := newFixtureWithSlowReplicas(t, version)
		f.expireUndecidedClaims()
		require.Equal(t, 4, f.GetStatus().FaultBudget.Slow)
		f.executeCommit(f.signDraft(block.Draft{Round: f.round, Author: fourReplicas[0], Incarnation: 1, Items: [][]byte{encodeReportItem(&wire.Report{})}}))
		require.Equal(t, 3, f.GetStatus().FaultBudget.Slow)
	}
}

func TestReturningReplicaIsAwaitedFromItsVoteOnAClaimThatFollowsItsFirstVote(t *testing.T) {
	f := newFixtureWithRules(t, 4)
	f.executeReports(nineReplicas, &wire.Report{UnreachableMask: fourReplicasMask, AbsentMask: fourReplicasMask})
	first, second := f.admitClaim("A", 1), f.admitClaim("B", 1)
	f.executeReports(nineReplicas, &wire.Report{})
	f.executeRound(fourReplicas, f.encodePinnedVote(second, approval))
	later := f.admitClaim("C", 1)
	f.executeRound(fourReplicas, f.encodePinnedVote(first, approval))
	require.Equal(t, 4, f.GetStatus().FaultBudget.Slow)
	f.executeRound(fourReplicas, f.encodePinnedVote(later, approval))
	require.Zero(t, f.GetStatus().FaultBudget.Slow)
}

// Each window ends ten admissions after its own, and is half over after five.
func TestReplicaThatMissesMostWindowsStaysSlowUntilItVotesInMost(t *testing.T) {
	f := newFixtureWithRules(t, 4)
	for _, phase := range []struct {
		timelyCountInFive uint64
		expectedCount     int
	}{{3, 0}, {2, 4}, {1, 4}, {4, 0}} {
		for step := range 90 {
			voters := nineReplicas
			if f.GetAdmissionCount()%5 < phase.timelyCountInFive {
				voters = listRange(0, 13)
			}
			f.admitApprovedClaim(voters)
			count := max(f.GetAdmissionCount(), 10)
			f.executeReports(nineReplicas, &wire.Report{WindowWatermark: count - 10, RevoteWatermark: count - 5})
			if step >= 60 {
				require.Equal(t, phase.expectedCount, f.GetStatus().FaultBudget.Slow, "%+v, step %d", phase, step)
			}
		}
	}
}

func TestIdleCommitteeAwaitsOnlyTheSlowReplicasThatHadATimelyBallot(t *testing.T) {
	f := newFixtureWithRules(t, 4)
	f.endWindows(nineReplicas, 3, false)
	f.admitApprovedClaim(slices.Concat(nineReplicas, fourReplicas[:1]))
	f.endWindows(nineReplicas, 12, false)
	require.Equal(t, 4, f.GetStatus().FaultBudget.Slow)
	f.executeReports(nineReplicas, &wire.Report{WindowWatermark: f.GetAdmissionCount()})
	for _, open := range slices.Collect(f.tallies.Iterate) {
		f.executeRound(fourReplicas, f.encodePinnedVote(open.Subject, approval))
	}
	f.executeReports(nineReplicas, &wire.Report{})
	require.Equal(t, 3, f.GetStatus().FaultBudget.Slow)
}

func TestUnderLoadOneTimelyBallotEndsNoSlowness(t *testing.T) {
	f := newFixtureWithRules(t, 4)
	f.endWindows(nineReplicas, 20, false)
	subjects := []claim.Digest{f.admitClaim("A", 1), f.admitClaim("B", 1), f.admitClaim("C", 1)}
	for index, expectedCount := range []int{4, 0} {
		f.executeRound(fourReplicas, f.encodePinnedVote(subjects[index], approval))
		require.Equal(t, expectedCount, f.GetStatus().FaultBudget.Slow)
	}
}
