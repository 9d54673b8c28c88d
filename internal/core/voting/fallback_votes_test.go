package voting_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func TestFallbackVoteIsReleasedOnlyAsADissentNearTheExpiry(t *testing.T) {
	const ownCode, otherCode, releaseAge = "EXCLUDED_PERIL", "SUSPECTED_FRAUD", expiry * 7 / 8
	for name, test := range map[string]struct {
		peerCodes                       []string
		age                             time.Duration
		isAbstention, isReleaseExpected bool
	}{
		"dissent":            {peerCodes: []string{otherCode, otherCode}, age: releaseAge, isReleaseExpected: true},
		"before the release": {peerCodes: []string{otherCode, otherCode}, age: releaseAge - tick},
		"possible supporter": {peerCodes: []string{ownCode, otherCode}, age: expiry},
		"abstention":         {peerCodes: []string{otherCode, otherCode}, age: expiry, isAbstention: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureWithRules(t, rules.LatestVersion)
			attempt := f.admitClaim()
			for index, code := range test.peerCodes {
				f.executeItem(index+1, wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: newDenial(attempt, code)}}))
			}
			vote := newDenial(attempt, ownCode)
			if test.isAbstention {
				vote.Verdict, vote.ReasonCodes = uint32(claim.NoVerdict), nil
			}
			f.AddFallbackVote(proto.CloneOf(vote))
			f.advanceTime(test.age)
			f.adoptBesideLiar(f.BuildTimerAges())
			vote.RationaleSegment = 7
			f.AddVote(vote)
			f.adoptBesideLiar(maximalAges)
			require.Len(t, f.items, 1, "a second vote would be evidence")
			require.Equal(t, test.isReleaseExpected, f.decodeItem(f.items[0]).GetVote().RationaleSegment == 0)
		})
	}
}

func TestNewestFallbackVoteIsCastAndSupersedesTheBallot(t *testing.T) {
	f := newFixtureWithRules(t, rules.LatestVersion)
	attempt := f.admitClaim()
	peerVote := wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: newDenial(attempt, "SUSPECTED_FRAUD")}})
	for peer := 1; peer <= 2; peer++ {
		f.executeItem(peer, peerVote)
	}
	for _, segment := range []uint64{0, 7} {
		vote := newDenial(attempt, "EXCLUDED_PERIL")
		if segment > 0 {
			vote.RationaleSegment, vote.RationaleDigest = segment, make([]byte, len(claim.Digest{}))
		}
		f.AddFallbackVote(vote)
	}
	f.adoptBesideLiar(maximalAges)
	require.Len(t, f.items, 1)
	require.EqualValues(t, 7, f.decodeItem(f.items[0]).GetVote().RationaleSegment)
	requests := f.executeItem(0, f.items[0])
	requests.AddRequests(f.executeItem(3, peerVote))
	require.Equal(t, []claim.Digest{attempt.Subject}, requests.Superseded)
	require.Empty(t, requests.Closed)
}

// Replica 2 claims a hold, and replica 3 has one for a quarter of the expiry. The reported ages omit that time.
func TestHoldsOfPeersDoNotDelayAFallbackVote(t *testing.T) {
	f := newFixtureWithRules(t, rules.LatestVersion)
	attempt := f.admitClaim()
	for peer := 1; peer <= 2; peer++ {
		f.executeItem(peer, wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: newDenial(attempt, "SUSPECTED_FRAUD")}}))
	}
	f.AddFallbackVote(newDenial(attempt, "EXCLUDED_PERIL"))
	f.AdoptTimerAges([]*wire.TimerAges{2: holdingAges, 3: holdingAges})
	f.advanceTime(expiry / 4)
	f.AdoptTimerAges([]*wire.TimerAges{2: {}, 3: {}})
	f.advanceTime(expiry / 2)
	f.adoptBesideLiar(f.BuildTimerAges())
	require.Empty(t, f.items)
	f.advanceTime(expiry / 8)
	f.adoptBesideLiar(f.BuildTimerAges())
	require.Len(t, f.items, 1)
}

// The reply arrives during a partition, which the replica detects after 2 s. The peers' last ages are beyond the release.
func TestPartitionReleasesNoFallbackVoteWithoutARationale(t *testing.T) {
	f := newFixtureWithRules(t, rules.LatestVersion)
	attempt := f.admitClaim()
	for peer := 1; peer <= 2; peer++ {
		f.executeItem(peer, wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: newDenial(attempt, "SUSPECTED_FRAUD")}}))
	}
	f.advanceTime(expiry * 7 / 8)
	f.AddFallbackVote(newDenial(attempt, "EXCLUDED_PERIL"))
	for index, phase := range []struct {
		isRoundStalled, canOrder bool
		expectedVoteCount        int
	}{{true, true, 0}, {true, false, 0}, {true, false, 0}, {false, true, 0}, {false, true, 1}} {
		f.isRoundStalled, f.state.CanOrder = phase.isRoundStalled, phase.canOrder
		f.advanceTime(2 * time.Second)
		f.adoptBesideLiar(maximalAges)
		require.Len(t, f.items, phase.expectedVoteCount, "phase %d", index)
	}
}
