package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// Replica 0 proposes in round 1 at time 0, and the quorum of that round completes at quorumTime.
func TestProposalTime(t *testing.T) {
	const quorumTime = 30 * time.Millisecond
	config := NewConfig(4, 0)
	for name, test := range map[string]struct {
		accepted replicaset.Set
		prepare  func(*fixture)
		hasWork  bool
		expected time.Duration
	}{
		"idle":                {0b1111, func(*fixture) {}, false, quorumTime + config.HeartbeatInterval},
		"own work":            {0b0111, func(*fixture) {}, true, config.MinRoundInterval},
		"votes of a burst":    {0b0111, func(f *fixture) { f.SetVoteRate(batchingVoteRate) }, true, config.MinRoundInterval},
		"votes near capacity": {0b0111, func(f *fixture) { f.SetVoteRate(3 * batchingVoteRate) }, true, 5 * config.MinRoundInterval},
		"work of a peer":      {0b0111, func(f *fixture) { f.addCertified(f.signBlock(1, 3, nil, nil, nil)) }, false, config.MinRoundInterval},
		"report of a peer":    {0b0111, func(f *fixture) { f.addCertified(f.signBlock(1, 3, nil, nil)) }, false, quorumTime + config.HeartbeatInterval},
		"a peer has proposed": {0b1111, func(f *fixture) { f.offerPayload(2, 3) }, false, config.MinRoundInterval},
		"uncertified block":   {0b0111, func(f *fixture) { f.AddBlock(0, 3, f.signBlock(1, 3, nil)) }, true, quorumTime + gracePeriod},
		"missing leader":      {0b1101, func(*fixture) {}, true, config.MinRoundInterval},
	} {
		f := newFixture(4, nil)
		f.NextProposal(0, false)
		f.pacemaker.previousProposalTime = -config.MinRoundInterval
		f.now = quorumTime
		f.addRound(1, test.accepted)
		test.prepare(f)
		_, found := f.NextProposal(test.expected-1, test.hasWork)
		require.False(t, found, name)
		require.Equal(t, test.expected, f.GetDeadline(quorumTime), name)
		_, found = f.NextProposal(test.expected, test.hasWork)
		require.True(t, found, name)
	}
}

// Half of round 2 omits replica 2, so the leader of round 3, replica 3, is the anchor of that slot.
// Replica 0 proposes in round 3 at time 0, and that round completes without its leader at quorumTime.
func TestOnlyAnAnchorIsAwaited(t *testing.T) {
	const quorumTime = 30 * time.Millisecond
	config := NewConfig(4, 0)
	omitLeader := func(authors ...int) func(*fixture) {
		return func(f *fixture) {
			for _, author := range authors {
				f.AddBlock(f.now, author, f.signBlock(4, author, []replicaset.Set{0b0111}))
			}
		}
	}
	for name, test := range map[string]struct {
		prepare  func(*fixture)
		expected time.Duration
	}{
		"missing leader":      {func(*fixture) {}, quorumTime + config.MinLeaderTimeout},
		"f omit the leader":   {omitLeader(1), quorumTime + config.MinLeaderTimeout},
		"f+1 omit the leader": {omitLeader(1, 2), 0},
		"disconnected leader": {func(f *fixture) { f.SetConnected(3, false) }, config.MinRoundInterval},
		"excluded leader":     {func(f *fixture) { f.SetExcluded(3, true) }, config.MinRoundInterval},
		"lagging leader":      {func(f *fixture) { f.config.GarbageDepth, f.authorProgress[3] = 2, authorProgress{round: 1} }, config.MinRoundInterval},
		"failed anchor": {func(f *fixture) {
			f.RestrictSigning(4, 0)
			f.addRound(4, 0b0111, 0b0111)
			f.offerPayload(4, 3)
		}, config.MinRoundInterval / 2},
	} {
		f := newFixture(4, nil)
		f.NextProposal(0, false)
		f.pacemaker.previousProposalTime = -config.MinRoundInterval
		f.RestrictSigning(3, 0)
		f.now = quorumTime
		f.addRound(1, f.all)
		f.addRound(2, 0b0011, f.all)
		f.addRound(2, 0b1100, 0b1011)
		f.addRound(3, 0b0111, f.all)
		test.prepare(f)
		_, found := f.NextProposal(test.expected-1, false)
		require.False(t, found, name)
		_, found = f.NextProposal(test.expected, false)
		require.True(t, found, name)
	}
}

func TestRoundsRunInPairs(t *testing.T) {
	const roundDelay = 5 * time.Millisecond
	f := newFixture(4, nil)
	f.now = time.Second
	var milliseconds []int64
	for len(milliseconds) < 5 {
		proposal, found := f.NextProposal(f.now, true)
		if !found {
			f.now = f.GetDeadline(f.now)
			continue
		}
		milliseconds = append(milliseconds, f.now.Milliseconds())
		f.now += roundDelay
		f.addRound(proposal.Round, f.all, proposal.Parents...)
	}
	require.Equal(t, []int64{1000, 1005, 1080, 1085, 1160}, milliseconds)
}

func TestLeaderTimeoutDoublesOnlyBeyondTheDelayOfFaultyLeaders(t *testing.T) {
	f := newFixture(4, nil)
	f.addRound(1, f.all)
	var multiples []int
	for round := uint64(2); round <= 10; round++ {
		// Half of each round omits the previous leader, so no leader slot is decided.
		f.addRound(round, 0b0011, f.all)
		f.addRound(round, 0b1100, f.all&^(1<<f.config.GetLeader(round-1)))
		multiples = append(multiples, int(f.computeLeaderTimeout()/f.config.MinLeaderTimeout))
	}
	require.Empty(t, f.takeCommits())
	require.Equal(t, []int{1, 1, 1, 1, 1, 2, 2, 4, 4}, multiples)

	f.addRound(11, f.all, f.all)
	f.addRound(12, f.all, f.all)
	require.Len(t, f.takeCommits(), 11)
	require.Equal(t, f.config.MinLeaderTimeout, f.computeLeaderTimeout())
}

func TestLateBlockIsReferencedAndDelivered(t *testing.T) {
	const fast replicaset.Set = 0b0111
	f := newFixture(4, nil)
	f.addRound(1, fast)
	for round := uint64(2); round <= 5; round++ {
		f.addRound(round, fast, fast)
	}
	f.takeCommits()
	late := f.signBlock(2, 3, []replicaset.Set{fast})
	f.addCertified(late)
	proposal, _ := f.NextProposal(0, false)
	require.Equal(t, []replicaset.Set{fast, 0, 0, 0b1000}, proposal.Parents)

	f.addRound(6, 0b0001, proposal.Parents...)
	f.addRound(6, 0b0110, fast)
	f.addRound(7, fast, fast)
	require.Same(t, late, f.takeCommits()[1].Blocks[0])
}

// A peer that has collected round 1 accepts a block whose parent in that round does not exist.
func TestBlockWithACollectedParentIsAccepted(t *testing.T) {
	const honest replicaset.Set = 0b0111
	f := newFixture(4, nil)
	f.config.GarbageDepth = 2
	f.addRound(1, honest)
	f.addRound(2, honest, honest)
	f.addRound(3, honest, honest)
	f.addRound(3, 0b1000, honest, 0b1000)
	f.takeCommits()
	require.Equal(t, honest, f.GetAcceptedAuthors(3))
	f.addRound(4, honest, honest)
	f.takeCommits()
	require.Equal(t, f.all, f.GetAcceptedAuthors(3))
}

func TestOnlyTheAuthorOfABlockedBlockIsAsked(t *testing.T) {
	f := newFixture(4, nil)
	f.addRound(1, 0b0111)
	f.offerPayload(2, 2)
	round, deadline := f.FindBlockedRound(0, 2)
	require.Zero(t, round)
	require.Equal(t, timing.FetchDelay, deadline)
	for author, expectedRound := range []uint64{0, 0, 2, 0} {
		round, _ := f.FindBlockedRound(timing.FetchDelay, author)
		require.Equal(t, expectedRound, round)
	}
}

func TestLeaderTimeoutFollowsTheMedianRoundAndIgnoresAnOutage(t *testing.T) {
	const slowDelay = 900 * time.Millisecond
	f := newFixture(4, nil)
	completeRounds := func(roundCount int, delay time.Duration) (leaderTimeout time.Duration) {
		for range roundCount {
			f.now += f.config.MinRoundInterval
			proposal, found := f.NextProposal(f.now, true)
			require.True(t, found)
			f.now += delay
			f.addRound(proposal.Round, f.all, proposal.Parents...)
			f.takeCommits()
		}
		return f.computeLeaderTimeout()
	}
	require.Equal(t, slowDelay+leaderTimeoutSlack, completeRounds(roundDelaySampleCount, slowDelay))
	require.Equal(t, f.config.MinLeaderTimeout, completeRounds(roundDelaySampleCount, time.Millisecond))
	require.Equal(t, f.config.MinLeaderTimeout, completeRounds(1, time.Hour))
}

// A leader slot may need the support of every honest replica, so a late replica skips no uncommitted round.
func TestLateReplicaProposesInEveryUncommittedRound(t *testing.T) {
	const peers replicaset.Set = 0b1110
	f := newFixture(4, nil)
	f.addRound(1, peers)
	f.addRound(2, peers, peers)
	f.addRound(3, peers, peers)
	for round := uint64(1); round <= 3; round++ {
		proposal, _ := f.NextProposal(0, false)
		require.Equal(t, round, proposal.Round)
		require.Equal(t, round < 3, proposal.IsBackfill)
	}
}

func TestItemsOfALateReplicaGoIntoTheRoundAfterItsLastBlock(t *testing.T) {
	const peers replicaset.Set = 0b1110
	f := newFixture(4, nil)
	f.NextProposal(0, true)
	f.addRound(1, f.all)
	for round := uint64(2); round <= 6; round++ {
		f.addRound(round, peers, peers)
	}
	f.takeCommits()
	for _, expectedRound := range []uint64{2, 6} {
		proposal, _ := f.NextProposal(time.Second, true)
		require.Equal(t, expectedRound, proposal.Round)
		require.False(t, proposal.IsBackfill)
	}
}
