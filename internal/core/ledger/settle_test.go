package ledger

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/rules"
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

func TestMuteReplicaIsDetectedAtALowRate(t *testing.T) {
	f := newFixture(t, Options{})
	for index := range maxMissedExpiries {
		require.Empty(t, f.listUnresponsive())
		f.executeRound(listRange(0, 12), encodeVote(f.admitClaim(fmt.Sprint("A", index), 1), approval))
		f.executeWatermarks(listRange(0, replicaCount), f.GetAdmissionCount())
	}
	require.Equal(t, []int{12}, f.listUnresponsive())

	f.executeCommit(f.signDraft(block.Draft{Round: f.round, Author: 12, Incarnation: 1, Items: [][]byte{encodeReportItem(&wire.Report{})}}))
	require.Empty(t, f.listUnresponsive(), "a restarted replica is responsive before its first vote")
}

func TestChangeOfReplicaStatusEndsTheWaitForAContest(t *testing.T) {
	f := newFixtureWithRules(t, 3)
	supporters, liars := []int{1, 2, 3, 5, 6, 7, 8, 9, 10}, []int{0, 4}
	contested := f.admitClaim("contested", 1)
	f.executeRound(supporters, f.encodePinnedVote(contested, approval))
	f.executeRound([]int{11, 12}, f.encodePinnedVote(contested, abstention))
	f.executeRound(liars[:1], f.encodePinnedVote(contested, denial))
	for index := 0; f.GetStatus().FaultBudget.Abstaining < len(liars); index++ {
		require.Less(t, index, 30)
		require.Nil(t, f.getState("contested").Attempts[0].RecordIndex)
		subject := f.admitClaim(fmt.Sprint("A", index), 1)
		f.executeRound(append([]int{11, 12}, supporters...), f.encodePinnedVote(subject, approval))
		f.executeRound(liars, f.encodePinnedVote(subject, denial))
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
		return wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: &wire.Vote{Subject: subject[:], PromptVersion: promptVersion, Ordinal: 1, RulesVersion: rules.LatestVersion}}})
	}
	f.executeRound([]int{0}, encodeAbstention(strings.Repeat("v", f.GetRules().Voting.MaxVoteBytes)))
	require.True(t, f.NeedsVote(subject, 0))
	f.executeRound([]int{0}, encodeAbstention(strings.Repeat("v\xff", 1000)))
	require.Equal(t, strings.Repeat("v?", f.GetRules().Calibration.MaxPromptVersionBytes/2), f.tallies.FindBySubject(subject).CountedVotes[0].Labels.PromptVersion)
	f.executeRound(listRange(1, replicaCount), encodeVote(subject, approval))
	f.verifyAudit(0)
}
