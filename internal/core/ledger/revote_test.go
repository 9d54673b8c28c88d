package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// revoter is the replica whose denial leaves newRevoteFixture's claim one supporter short.
const revoter = 12

func newRevoteFixture(t *testing.T) (*fixture, claim.Digest) {
	f := newFixtureWithRules(t, 3)
	subject := f.admitClaim("A", 1)
	f.executeRound([]int{revoter}, f.encodePinnedVote(subject, denial))
	require.Empty(t, f.executeRound(nineReplicas[:8], f.encodePinnedVote(subject, approval)).Revotes, "the outstanding first ballots could suffice")
	f.executeRound([]int{revoter}, f.encodeSecondBallot(subject, revoter, overpayment))
	require.False(t, f.IsExcluded(revoter), "a second ballot that was not requested is ignored")
	require.Equal(t, []claim.Digest{subject}, f.executeReports(nineReplicas, &wire.Report{RevoteWatermark: 1}).Revotes)
	f.executeReports(nineReplicas, &wire.Report{UnreachableMask: fourReplicasMask, AbsentMask: fourReplicasMask})
	f.restartFromSnapshot()
	return f, subject
}

func TestRevoteStartsOnceTheLeadingFormIsKnown(t *testing.T) {
	f := newFixtureWithRules(t, 3)
	f.executeReports(nineReplicas, &wire.Report{UnreachableMask: fourReplicasMask, AbsentMask: fourReplicasMask})
	subject := f.admitClaim("A", 1)
	require.Empty(t, f.executeRound([]int{revoter}, f.encodePinnedVote(subject, abstention)).Decided)
	require.Empty(t, f.executeRound(nineReplicas[:4], f.encodePinnedVote(subject, approval)).Revotes, "f replicas cannot start a revote")
	require.Equal(t, []claim.Digest{subject}, f.executeRound(nineReplicas[4:5], f.encodePinnedVote(subject, approval)).Revotes)

	attempt, err := f.FindRevote(subject, revoter)
	require.NoError(t, err)
	require.Equal(t, newClaim("A", 1), attempt.Claim)
	require.EqualValues(t, decision.SecondOrdinal, attempt.Ordinal)
	unvoted, err := f.ListUnvoted(revoter)
	require.NoError(t, err)
	require.Equal(t, []*Attempt{attempt}, unvoted)
	require.Zero(t, f.GetNeededOrdinal(subject, nineReplicas[0]))
}

func TestSecondBallotCompletesACommitAndIsAudited(t *testing.T) {
	f, subject := newRevoteFixture(t)
	item := f.encodeSecondBallot(subject, revoter, approval)
	f.executeRound([]int{revoter}, item)
	bundle := f.verifyAudit(0)
	require.Equal(t, nineReplicas, bundle.Result.Decision.Supporters)
	require.Equal(t, "deny", bundle.Votes[8].Answer.Verdict)
	require.Equal(t, "approve", bundle.SecondVotes[0].Answer.Verdict)

	restarted := f.signDraft(block.Draft{Round: f.round, Author: revoter, Incarnation: 1, Items: [][]byte{item}})
	restartedVote, err := evidence.NewAuditVote(evidence.NewVoteProof(restarted.Header, restarted.Items, 0), false)
	require.NoError(t, err)
	verifier, err := verify.New(f.state.Config)
	require.NoError(t, err)
	for _, testCase := range []struct {
		falsify  func(*verify.AuditBundle)
		expected string
	}{
		{func(b *verify.AuditBundle) { b.SecondVotes = nil }, "certified votes_digest"},
		{func(b *verify.AuditBundle) { b.SecondVotes[0].Late = true }, "certified votes_digest"},
		{func(b *verify.AuditBundle) { b.Votes[8], b.SecondVotes = b.SecondVotes[0], nil }, "not a first ballot"},
		{func(b *verify.AuditBundle) { b.Votes = b.Votes[:8] }, "follows the first ballot of replica 12"},
		{func(b *verify.AuditBundle) { b.SecondVotes[0] = restartedVote }, "follows the first ballot of replica 12"},
		{func(b *verify.AuditBundle) { b.History.OwedCents = 1 }, "on another claim"},
	} {
		falsified := f.verifyAudit(0)
		testCase.falsify(falsified)
		require.ErrorContains(t, verifier.VerifyAudit(falsified), testCase.expected)
	}
}

func TestSecondBallotThatDoesNotCountEndsTheWait(t *testing.T) {
	for name, editBallot := range map[string]func(*wire.Vote, *block.Draft){
		"abstention":          func(vote *wire.Vote, _ *block.Draft) { vote.Verdict = 0 },
		"another first":       func(vote *wire.Vote, _ *block.Draft) { vote.Context = make([]byte, 32) },
		"another incarnation": func(_ *wire.Vote, draft *block.Draft) { draft.Incarnation = 1 },
	} {
		f, subject := newRevoteFixture(t)
		var item wire.Item
		require.NoError(t, item.UnmarshalVT(f.encodeSecondBallot(subject, revoter, approval)))
		draft := block.Draft{Round: f.round, Author: revoter}
		editBallot(item.GetVote(), &draft)
		draft.Items = [][]byte{wire.Encode(&item)}
		f.executeCommit(f.signDraft(draft))
		decided := f.verifyAudit(0).Result.Decision
		require.Equal(t, claim.SplitVerdict, decided.AbortReason, name)
		require.Equal(t, 1, decided.Explanation.Denials, name)
	}
}

func TestRevoteNeverErasesDissent(t *testing.T) {
	f, subject := newRevoteFixture(t)
	f.executeReports(nineReplicas, &wire.Report{UnreachableMask: 1<<7 | 1<<10, AbsentMask: 1<<7 | 1<<10})
	f.executeRound([]int{0, 4}, f.encodePinnedVote(subject, abstention))
	f.executeCommit(
		f.signBlock(0, f.encodeSecondBallot(subject, 0, denial)),
		f.signBlock(4, f.encodeSecondBallot(subject, 4, approval)),
		f.signBlock(revoter, f.encodeSecondBallot(subject, revoter, approval)),
	)
	decided := f.verifyAudit(0).Result.Decision
	require.Equal(t, claim.Contested, decided.AbortReason)
	require.Equal(t, 10, decided.Explanation.Approvals, "the tenth supporter does not settle the contest with a second ballot")
}

func TestSecondBallotsYieldEvidence(t *testing.T) {
	f, subject := newRevoteFixture(t)
	f.executeRound([]int{revoter}, f.encodeSecondBallot(subject, revoter, overpayment))
	require.True(t, f.IsExcluded(revoter))

	f, subject = newRevoteFixture(t)
	effects := f.executeRound([]int{revoter}, f.encodeSecondBallot(subject, revoter, approval), f.encodeSecondBallot(subject, revoter, denial))
	require.Len(t, effects.Accusations, 1)
	accusation, err := record.DecodeEvidence(effects.Accusations[0])
	require.NoError(t, err)
	f.executeAccusation(accusation)
	f.requireExclusion(revoter, record.EvidenceVoteEquivocation)
}

func TestVoteNeedsAKnownOrdinalAndThePinnedRulesVersion(t *testing.T) {
	f := newFixture(t, Options{})
	subject := f.admitClaim("A", 1)
	for _, fields := range [][2]uint32{{0, rules.LatestVersion}, {3, rules.LatestVersion}, {1, 0}, {1, rules.LatestVersion - 1}, {1, nextRulesVersion}} {
		vote := newVote(subject, approval)
		vote.Ordinal, vote.RulesVersion = fields[0], fields[1]
		f.executeRound([]int{0}, encodeVoteItem(vote))
		require.True(t, f.NeedsVote(subject, 0), fields)
	}
}
