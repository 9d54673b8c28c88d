package ledger

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

func (f *fixture) listUnresponsive() (replicas []int) {
	for _, replica := range f.GetStatus().Replicas {
		if !replica.Responsive {
			replicas = append(replicas, replica.Index)
		}
	}
	return replicas
}

// skipRounds executes one commit with a block of each author, roundCount rounds later.
func (f *fixture) skipRounds(roundCount uint64, authors []int) Effects {
	f.round += roundCount
	return f.executeRound(authors)
}

func TestExpiryNeedsAQuorumOfWatermarks(t *testing.T) {
	f := newFixture(t, Options{})
	f.executeWatermarks(listRange(0, replicaCount), 1<<60)
	require.Zero(t, f.state.Replicas[0].Watermark, "a watermark cannot pass a future admission")

	first, second := f.admitClaim("A", 1), f.admitClaim("B", 1)
	f.executeRound(listRange(0, 5), encodeVote(first, approval))
	f.executeWatermarks(listRange(0, 8), 1)
	require.Zero(t, f.GetLogSize())
	f.executeWatermarks(listRange(0, 8), 0)
	require.Equal(t, []claim.Digest{first}, f.executeWatermarks([]int{8}, 2).Closed)
	require.Equal(t, claim.Expired, f.getLastEntry().Decision.AbortReason)
	require.True(t, f.IsOpen(second))
	oldestIndex, _ := f.GetOldestOpenIndex()
	require.Equal(t, uint64(1), oldestIndex)
	require.True(t, f.verifyAudit(0).Inputs.Expired)
}

func TestVotePrecedesTheWatermarkOfItsBlock(t *testing.T) {
	f := newFixture(t, Options{})
	vote := encodeVote(f.admitClaim("A", 1), approval)
	for author := range 9 {
		f.executeCommit(f.signDraft(block.Draft{Round: f.round, Author: author, Watermark: 1, Items: [][]byte{vote}}))
	}
	require.Equal(t, claim.SemanticCommit, f.getLastEntry().Decision.Outcome)
}

func TestSilentReplicasStopDelayingDecisions(t *testing.T) {
	f := newFixture(t, Options{})
	live := []int{1, 2, 3, 5, 6, 8, 9, 11, 12}
	unanimous, split := f.admitClaim("A", 1), f.admitClaim("B", 1)
	f.executeRound(live[:1], encodeVote(unanimous, approval), encodeVote(split, denial))
	f.executeRound(live[1:], encodeVote(unanimous, approval), encodeVote(split, approval))
	f.skipRounds(maxLagRounds/2, live)
	require.Empty(t, f.listUnresponsive())
	require.Zero(t, f.GetLogSize(), "the outstanding votes could still contest")

	f.skipRounds(maxLagRounds, live)
	require.Equal(t, live, f.verifyAudit(0).Result.Decision.Supporters)
	require.Equal(t, record.FaultBudget{Limit: 4, Unresponsive: 4}, f.GetStatus().FaultBudget)
	require.Equal(t, uint64(1), f.GetLogSize(), "an abort waits for maxSilentRounds")

	require.Equal(t, []claim.Digest{unanimous, split}, f.skipRounds(maxSilentRounds-maxLagRounds, live).Closed)
	require.Equal(t, claim.Abort, f.getLastEntry().Decision.Outcome)

	f.executeCommit(f.signDraft(block.Draft{Round: f.state.HighestRound - maxLagRounds, Author: 0}))
	require.Equal(t, []int{4, 7, 10}, f.listUnresponsive(), "a late block also counts")
}

func TestLaggingReplicasDelayOnlyClaimsThatNeedThem(t *testing.T) {
	f := newFixture(t, Options{})
	live, lagging := []int{1, 2, 3, 5, 6, 8, 9, 11, 12}, []int{0, 4, 7, 10}
	executeLateBlocks := func(age uint64, items ...[]byte) {
		round := f.state.HighestRound - age
		for _, author := range lagging {
			f.executeCommit(f.signDraft(block.Draft{Round: round, Author: author, Items: items}))
		}
	}
	f.skipRounds(2*maxSilentRounds, live)
	executeLateBlocks(maxLagRounds + 1)
	unanimous := f.admitClaim("A", 1)
	f.executeRound(live, encodeVote(unanimous, approval))
	require.Equal(t, live, f.verifyAudit(0).Result.Decision.Supporters)

	split := f.admitClaim("B", 1)
	f.executeRound(live[:1], encodeVote(split, denial))
	f.executeRound(live[1:], encodeVote(split, approval))
	require.Equal(t, uint64(1), f.GetLogSize(), "the lagging votes can prevent an abort")
	executeLateBlocks(maxLagRounds+1, encodeVote(split, approval))
	require.Equal(t, claim.SemanticCommit, f.getLastEntry().Decision.Outcome)

	executeLateBlocks(1)
	f.executeRound(live, encodeVote(f.admitClaim("C", 1), approval))
	require.Equal(t, uint64(2), f.GetLogSize(), "replicas that have caught up could contest")
}

func TestIdleCommitteeSuspectsNobody(t *testing.T) {
	f := newFixture(t, Options{})
	f.admitClaim("A", 1)
	f.skipRounds(100*maxMuteRounds, listRange(0, replicaCount))
	f.admitClaim("B", 1)
	f.executeWatermarks(listRange(0, replicaCount), 2)
	require.Equal(t, uint64(2), f.GetLogSize())
	require.Empty(t, f.listUnresponsive())
}

func TestDecisionWaitsForAQuorumEvenIfMoreAreSuspected(t *testing.T) {
	f := newFixture(t, Options{})
	f.skipRounds(2*maxSilentRounds, listRange(0, 6))
	require.Len(t, f.listUnresponsive(), 7)
	subject := f.admitClaim("A", 1)
	f.executeRound(listRange(0, 6), encodeVote(subject, approval))
	require.Zero(t, f.GetLogSize())
	f.executeRound(listRange(6, replicaCount), encodeVote(subject, approval))
	require.Equal(t, claim.SemanticCommit, f.getLastEntry().Decision.Outcome)
}

func TestMuteReplicaStopsDelayingClosingAndCanReturn(t *testing.T) {
	f := newFixture(t, Options{})
	var submissions []*wire.Submission
	for index := range maxMissedQuorums {
		submissions = append(submissions, f.newSubmission(newClaim(fmt.Sprint("A", index), 1)))
	}
	admitted := f.executeSubmissions(submissions...).Admitted
	var votes [][]byte
	for _, attempt := range admitted {
		votes = append(votes, encodeVote(attempt.Subject, approval))
	}
	all := listRange(0, replicaCount)
	f.executeRound(listRange(0, 12), votes...)
	f.skipRounds(maxMuteRounds/2, all)
	require.Empty(t, f.listUnresponsive(), "a slow model in a burst is not a fault")
	require.Equal(t, maxMissedQuorums, f.GetOpenCount())

	f.skipRounds(maxMuteRounds/2, all)
	require.Equal(t, []int{12}, f.listUnresponsive())
	unvoted, err := f.ListUnvoted(12)
	require.NoError(t, err)
	require.Len(t, unvoted, maxMissedQuorums/probeInterval)
	require.Equal(t, admitted[probeInterval], unvoted[1])

	f.executeRound([]int{12}, encodeVote(unvoted[1].Subject, approval))
	require.Empty(t, f.listUnresponsive())
}

func TestMuteReplicaIsDetectedAtALowRate(t *testing.T) {
	f := newFixture(t, Options{})
	for index := range maxMissedExpiries {
		require.Empty(t, f.listUnresponsive())
		f.executeRound(listRange(0, 12), encodeVote(f.admitClaim(fmt.Sprint("A", index), 1), approval))
		f.executeWatermarks(listRange(0, replicaCount), f.GetAdmissionCount())
	}
	require.Equal(t, []int{12}, f.listUnresponsive())
}

func TestChangeOfStandingDecidesAContestedTally(t *testing.T) {
	f := newFixture(t, Options{})
	supporters, liars := []int{1, 2, 3, 5, 6, 7, 8, 9, 10}, []int{0, 4}
	contested := f.admitClaim("contested", 1)
	f.executeRound(supporters, encodeVote(contested, approval))
	f.executeRound(liars, encodeVote(contested, denial))
	for index := 0; f.GetStatus().FaultBudget.Abstaining < len(liars); index++ {
		require.Less(t, index, 30)
		require.Nil(t, f.getState("contested").Attempts[0].RecordIndex)
		subject := f.admitClaim(fmt.Sprint("A", index), 1)
		f.executeRound(append([]int{11, 12}, supporters...), encodeVote(subject, approval))
		f.executeRound(liars, encodeVote(subject, denial))
	}
	bundle := f.verifyAudit(f.getState("contested").Attempts[0].GetRecordIndex())
	require.Equal(t, "contested", bundle.Claim.ID)
	require.Equal(t, supporters, bundle.Result.Decision.Supporters)
	require.Equal(t, record.Abstaining, bundle.Inputs.Standings[4])
}

func TestVoteFieldsAreBounded(t *testing.T) {
	f := newFixture(t, Options{})
	subject := f.admitClaim("A", 1)
	encodeAbstention := func(promptVersion string) []byte {
		return wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: &wire.Vote{Subject: subject[:], PromptVersion: promptVersion}}})
	}
	f.executeRound([]int{0}, encodeAbstention(strings.Repeat("v", MaxVoteBytes)))
	require.True(t, f.NeedsVote(subject, 0))
	f.executeRound([]int{0}, encodeAbstention(strings.Repeat("v\xff", 1000)))
	require.Equal(t, strings.Repeat("v?", maxPromptVersionBytes/2), f.talliesBySubject[subject].votes[0].labels.promptVersion)
	f.executeRound(listRange(1, replicaCount), encodeVote(subject, approval))
	f.verifyAudit(0)
}
