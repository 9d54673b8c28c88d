package voting_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/core/voting"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/record"
)

// expireWithoutOwnBallot leaves a commit that awaits the replicas 0 and 1.
func (f *fixture) expireWithoutOwnBallot(attempt *ledger.Attempt) voting.Requests {
	requests, err := f.ApplyEffects(f.executeExpiry(attempt), true)
	require.NoError(f.t, err)
	return requests
}

func (f *fixture) executeExpiry(attempt *ledger.Attempt) ledger.Effects {
	var blocks []*block.Block
	for author := 1; author < f.ledger.GetMembership().GetSize(); author++ {
		vote := newDenial(attempt, "SUSPECTED_FRAUD")
		var items [][]byte
		if author > 1 {
			items = append(items, wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: vote}}))
		}
		draft := block.Draft{Round: f.ledger.GetCommitIndex() + 1, Author: author, Watermark: f.ledger.GetAdmissionCount(), Items: items}
		blocks = append(blocks, block.Sign(draft, f.ledger.GetMembership(), clientKey))
	}
	effects, err := f.ledger.Execute(blocks)
	require.NoError(f.t, err)
	return effects
}

func (f *fixture) requestAllLateBallots() (attempts []*ledger.Attempt) {
	for range 20 {
		requests, err := f.RequestLateBallots()
		require.NoError(f.t, err)
		attempts = append(attempts, requests.Attempts...)
	}
	return attempts
}

func TestBallotOutlivesItsTally(t *testing.T) {
	for _, hasVotedInTime := range []bool{false, true} {
		f := newFixtureWithFamilies(t, rules.LatestVersion, "abcdefg")
		attempt := f.admitClaim()
		if hasVotedInTime {
			f.AddVote(newDenial(attempt, "SUSPECTED_FRAUD"))
		}
		require.Empty(t, f.expireWithoutOwnBallot(attempt).Closed)
		require.Empty(t, f.requestAllLateBallots(), "the model is asked once")
		f.AddVote(newDenial(attempt, "EXCLUDED_PERIL"))
		item := f.items[len(f.items)-1]
		late := f.decodeItem(item).GetVote()
		require.EqualValues(t, decision.LateOrdinal, late.Ordinal)
		require.Equal(t, hasVotedInTime, late.ReasonCodes[0] == "SUSPECTED_FRAUD")

		f.items = nil
		f.AddVote(newDenial(attempt, "POLICY_LAPSED"))
		f.RequeueVote(late, item)
		require.Equal(t, [][]byte{item}, f.items)
		require.EqualValues(t, 1, f.ledger.GetStatus().Waiting.Count)
		f.executeItem(0, item)
		require.Zero(t, f.ledger.GetStatus().Waiting.Count)
	}
}

func TestForeignRivalIsFoundInTheTallyAndInTheRecord(t *testing.T) {
	same := claim.Form{Verdict: claim.Deny, ReasonCodes: []string{"SUSPECTED_FRAUD"}}
	approval := claim.Form{Verdict: claim.Approve, PayoutCents: 100, ReasonCodes: []string{"COVERED_LOSS"}}
	for families, isForeign := range map[string]bool{"abcdefg": true, "aabcdef": false} {
		f := newFixtureWithFamilies(t, rules.LatestVersion, families)
		attempt := f.admitClaim()
		require.False(t, f.HasForeignRival(attempt.Subject, approval, false))
		f.executeItem(1, wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: newDenial(attempt, "SUSPECTED_FRAUD")}}))
		require.Equal(t, isForeign, f.HasForeignRival(attempt.Subject, approval, false))
		require.False(t, f.HasForeignRival(attempt.Subject, same, false))
		abstention := newDenial(attempt, "")
		abstention.Verdict, abstention.ReasonCodes, abstention.AbstentionReason = uint32(claim.NoVerdict), nil, "model_failed"
		f.executeItem(2, wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: abstention}}))
		require.True(t, f.HasForeignRival(attempt.Subject, same, true))
		require.False(t, f.HasForeignRival(attempt.Subject, same, false))
	}
	f := newFixtureWithFamilies(t, rules.LatestVersion, "abcdefg")
	attempt := f.admitClaim()
	f.expireWithoutOwnBallot(attempt)
	require.True(t, f.HasLateVote(attempt.Subject))
	require.True(t, f.HasForeignRival(attempt.Subject, approval, false))
	require.False(t, f.HasForeignRival(attempt.Subject, same, false))
}

func TestOnlyAnUncountedLateVoteHasAStaleSegment(t *testing.T) {
	f := newFixtureWithFamilies(t, rules.LatestVersion, "abcdefg")
	var lateItems [][]byte
	for _, segment := range []uint64{0, 100, 200} {
		attempt := f.admitClaim()
		vote := newDenial(attempt, "SUSPECTED_FRAUD")
		if vote.RationaleSegment = segment; segment != 0 {
			vote.RationaleDigest = attempt.Subject[:]
		}
		f.AddVote(vote)
		require.False(t, f.HasLateVoteBefore(100))
		require.Equal(t, segment == 200, f.HasLateVoteBefore(300), "a vote on an open tally does not count")
		f.expireWithoutOwnBallot(attempt)
		lateItems = append(lateItems, f.items[len(f.items)-1])
	}
	require.True(t, f.HasLateVoteBefore(101))
	f.executeItem(0, lateItems[1])
	require.False(t, f.HasLateVoteBefore(200))
	require.True(t, f.HasLateVoteBefore(201))
	f.executeItem(0, lateItems[2])
	require.False(t, f.HasLateVoteBefore(300))
}

func TestReplicaVotesOnEveryWaitingCommitAndHoldsABoundedNumber(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	const claimCount = 1500
	for _, isRestarted := range []bool{false, true} {
		f := newFixtureWithFamilies(t, rules.LatestVersion, "abcdefg")
		var owed []*ledger.Attempt
		for range claimCount {
			attempt := f.admitNarrative(strings.Repeat("x", 60_000))
			requests := f.expireWithoutOwnBallot(attempt)
			require.Empty(t, requests.Closed, "a full window cancels no call")
			if f.AddHostResults(voting.HostResults{Released: requests.Surplus}); len(requests.Surplus) == 0 {
				owed = append(owed, attempt)
			}
		}
		if isRestarted {
			f.startIncarnation()
			_, err := f.Resume()
			require.NoError(t, err)
			owed = f.requestAllLateBallots()
		}
		require.Less(t, len(owed), claimCount)
		for index := 0; index < len(owed); index++ {
			require.EqualValues(t, index, owed[index].AdmissionIndex)
			f.AddVote(newDenial(owed[index], "SUSPECTED_FRAUD"))
			f.executeItem(0, f.items[len(f.items)-1])
			owed = append(owed, f.requestAllLateBallots()...)
		}
		require.Len(t, owed, claimCount)
		require.Zero(t, f.ledger.GetStatus().Waiting.Count)
	}
}

func TestSnapshotKeepsTheFirstAnswerOfABallotThatIsStillOwed(t *testing.T) {
	for _, hasVoted := range []bool{false, true} {
		f := newFixtureWithFamilies(t, rules.LatestVersion, "abcdefg")
		attempt := f.admitClaim()
		if hasVoted {
			f.AddVote(newDenial(attempt, "SUSPECTED_FRAUD"))
		}
		f.executeExpiry(attempt)
		requests, err := f.AdoptSnapshot()
		require.NoError(t, err)
		require.Empty(t, requests.Closed)
		_, err = f.Resume()
		require.NoError(t, err)
		require.Empty(t, f.requestAllLateBallots(), "the model is asked once")
		f.AddVote(newDenial(attempt, "SUSPECTED_FRAUD"))
		f.executeItem(0, f.items[len(f.items)-1])
		require.Zero(t, f.ledger.GetStatus().Waiting.Count)
	}
}

func TestReplayRequestsOnlyTheUndecidedClaimsAsLive(t *testing.T) {
	f := newFixtureWithFamilies(t, rules.LatestVersion, "abcdefg")
	f.state.IsReplaying = true
	require.True(t, f.advanceTime(tick).Behind)
	require.Empty(t, f.submitNarrative("Hail.").Attempts)
	unvoted, err := f.ledger.ListUnvoted(0)
	require.NoError(t, err)
	f.expireWithoutOwnBallot(unvoted[0])
	require.Empty(t, f.submitNarrative("Flood.").Attempts)
	require.Empty(t, f.requestAllLateBallots())

	f.state.IsReplaying = false
	require.False(t, f.advanceTime(tick).Behind)
	attempts := f.requestAllLateBallots()
	require.Len(t, attempts, 2)
	require.Equal(t, []any{"Flood.", false, "Hail.", true}, []any{attempts[0].Claim.Narrative, attempts[0].IsDecided, attempts[1].Claim.Narrative, attempts[1].IsDecided})
}

// gapLedger has openCount open commits, and lacks the claims of those below firstStoredIndex.
type gapLedger struct {
	*ledger.Ledger
	openCount, firstStoredIndex uint64
	readCount                   int
}

func (l *gapLedger) ListOwedBallots(_ int, firstIndex uint64, maxCount int) (recordIndexes []uint64, nextIndex *uint64, _ error) {
	for index := firstIndex; index < l.openCount; index++ {
		if len(recordIndexes) == maxCount {
			return recordIndexes, &index, nil
		}
		recordIndexes = append(recordIndexes, index)
	}
	return recordIndexes, nil, nil
}

func (l *gapLedger) ReadLateAttempts(recordIndexes []uint64) (attempts []*ledger.Attempt, isAwaitingClaims bool, _ error) {
	attempts, l.readCount = make([]*ledger.Attempt, len(recordIndexes)), l.readCount+len(recordIndexes)
	for position, index := range recordIndexes {
		if index >= l.firstStoredIndex {
			attempts[position] = &ledger.Attempt{Subject: sha256.Sum256(fmt.Append(nil, index)), Claim: &claim.Claim{}}
		}
	}
	return attempts, slices.Contains(attempts, nil), nil
}

func TestLateBallotsFollowTheBackfillWithoutRepeatingTheSearch(t *testing.T) {
	const openCount, lostCount, entriesPerResponse = 8000, 100, 100
	state := &gapLedger{Ledger: newFixture(t).ledger, openCount: openCount, firstStoredIndex: openCount}
	participant := voting.NewParticipant(voting.Config{Expiry: expiry, GetSilenceDuration: func(int) time.Duration { return 0 }}, state)
	var requests voting.Requests
	runSearch := func(isBackfilling bool) {
		participant.AdvanceTimers(0, voting.State{HostState: voting.HostState{HasArchive: true}, IsBackfilling: isBackfilling})
		for hasStep := true; hasStep; hasStep = participant.HasSearchStep() {
			added, err := participant.RequestLateBallots()
			require.NoError(t, err)
			requests.AddRequests(added)
		}
	}
	_, err := participant.Resume()
	require.NoError(t, err)
	for runSearch(true); state.firstStoredIndex > lostCount; runSearch(true) {
		require.Len(t, requests.Attempts, int(openCount-state.firstStoredIndex))
		state.firstStoredIndex -= entriesPerResponse
		_, err := participant.RetryMissingClaims()
		require.NoError(t, err)
	}
	require.Empty(t, requests.MissingClaims)
	require.Less(t, state.readCount, 5*openCount)
	runSearch(false)
	require.Len(t, requests.Attempts, openCount-lostCount)
	require.Len(t, requests.MissingClaims, lostCount, "the archive supplies what no peer has")
}

func TestReleasedBallotIsRequestedAgainAfterAnInterval(t *testing.T) {
	f := newFixtureWithFamilies(t, rules.LatestVersion, "abcdefg")
	attempt := f.admitClaim()
	f.expireWithoutOwnBallot(attempt)
	for range 2 {
		f.AddHostResults(voting.HostResults{Released: []claim.Digest{attempt.Subject}})
		f.advanceTime(time.Minute)
		require.Empty(t, f.requestAllLateBallots())
		f.advanceTime(time.Minute + tick)
		require.Len(t, f.requestAllLateBallots(), 1)
	}
	f.AddVote(newDenial(attempt, "SUSPECTED_FRAUD"))
	f.executeItem(0, f.items[len(f.items)-1])
	require.Zero(t, f.ledger.GetStatus().Waiting.Count)
}

func TestReinstatedReplicaRepeatsItsIgnoredLateVote(t *testing.T) {
	f := newFixtureWithFamilies(t, rules.LatestVersion, "abcdefghij")
	attempt := f.admitClaim()
	for author := 3; author < 10; author++ {
		f.executeItem(author, wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: newDenial(attempt, "SUSPECTED_FRAUD")}}))
	}
	f.expireWithoutOwnBallot(f.admitClaim())
	f.executeItem(0, wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: newDenial(f.admitClaim(), "UNKNOWN")}}))
	require.True(t, f.ledger.IsExcluded(0))
	f.AddVote(newDenial(attempt, "SUSPECTED_FRAUD"))
	item := f.items[len(f.items)-1]
	f.executeItem(0, item)
	require.Empty(t, f.requestAllLateBallots())
	f.items = nil
	encoded, err := json.Marshal(record.AdminCommand{Sequence: 1, Action: record.ActionReinstateReplica})
	require.NoError(t, err)
	signature := signing.Sign(clientKey, signing.DomainAdmin, f.ledger.GetMembership().Origin, sha256.Sum256(encoded))
	f.executeItem(3, wire.Encode(&wire.Item{Kind: &wire.Item_Admin{Admin: &wire.SignedAdminCommand{Command: encoded, Signature: signature}}}))
	require.False(t, f.ledger.IsExcluded(0))
	require.EqualValues(t, 1, f.ledger.GetStatus().Replicas[0].Awaited.Count)
	require.Empty(t, f.requestAllLateBallots())
	require.Equal(t, [][]byte{item}, f.items)
}
