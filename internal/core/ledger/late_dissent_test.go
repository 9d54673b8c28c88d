package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// Only rules version 3 accepts a contesting ballot after a commit.

const nineApprove, fourDeny = ".AAA.AA.AA.AA", "D...D..D..D.."

func (f *fixture) decideWithoutSlowReplicas(claimID, pattern string) (subject claim.Digest) {
	_, subject = f.decideSubmission(f.newSubmission(newClaim(claimID, 1)), pattern)
	return subject
}

func TestLateBallotsOpenDissentOnlyIfTheyContestTheCommit(t *testing.T) {
	for _, test := range []struct {
		timely, late  string
		expectedCents int64
		expectedCause string
	}{
		{nineApprove, fourDeny, 400_000, "late_dissent"},
		{nineApprove, "D...D", 400_000, "late_dissent"},
		{nineApprove, "L...L", 400_000, "late_dissent"},
		{nineApprove, "D...L", 400_000, ""},
		{nineApprove, "D...D..A..A", 400_000, ""},
		{"....AAAAAAAAA", "DDDD", 400_000, ""},
		{".DDD.DD.DD.DD", "A...A", 0, "late_dissent"},
		{".DDD.DD.DD.DD", "E...E", 0, ""},
		{".ADA.DA.DA.DA", fourDeny, 0, "split_verdict"},
	} {
		t.Run(test.timely+" "+test.late, func(t *testing.T) {
			f := newFixtureWithRules(t, 3)
			f.castBallots(f.decideWithoutSlowReplicas("A", test.timely), test.late)
			f.restartFromSnapshot()
			f.executeWatermarks(listRange(0, replicaCount), 1)
			f.requireHistory("A", test.expectedCents, test.expectedCause)
		})
	}
}

func TestAuditProvesLateDissent(t *testing.T) {
	f := newFixtureWithRules(t, 3)
	f.castBallots(f.decideWithoutSlowReplicas("A", nineApprove), fourDeny)
	require.Equal(t, fourReplicas, f.getLastEntry().LateDissent.LateVoters)
	bundle := f.verifyAudit(0)
	bundle.Result.LateDissent = &verify.Event{Record: f.getLastEntry(), Certificate: f.certifyRecord(*f.getState("A").LateDissentRecordIndex, f.GetMembership())}
	verifier, err := verify.New(f.state.Config)
	require.NoError(t, err)
	require.NoError(t, verifier.VerifyAudit(bundle))
	bundle.Votes = bundle.Votes[1:]
	require.ErrorContains(t, verifier.VerifyAudit(bundle), "lacks a late vote")

	f.requireResolution("INVALID_RESOLUTION", record.ResolutionRequest{ClaimID: "A", Action: record.AcceptDecision})
	require.Equal(t, "ADMITTED", getStatusName(t, f.executeSubmissions(f.newResolution("A", 2, denial, nil))))
	f.requireHistory("A", 0, "")
}

func TestLateDissentDoesNotFollowAResolution(t *testing.T) {
	f := newFixtureWithRules(t, 3)
	subject := f.decideWithoutSlowReplicas("A", nineApprove)
	f.executeSubmissions(f.newResolution("A~1", 1, lowerApproval, newClaim("A~1", 1)))
	f.castBallots(subject, fourDeny)
	f.requireHistory("A", 30_000, "")
}

func TestLateDissentBetweenTheAttemptsOfAnAmendment(t *testing.T) {
	f := newFixtureWithRules(t, 3)
	first, second := f.decideWithoutSlowReplicas("A", nineApprove), f.decideWithoutSlowReplicas("A~1", nineApprove)
	amendment := newClaim("A~2", 1)
	amendment.ClaimedCents++
	f.decideSubmission(f.newSubmission(amendment), allAbstain)
	f.castBallots(first, fourDeny)
	dissent := f.getLastEntry().LateDissent
	require.Equal(t, []any{"A~2", uint64(4), "A", uint64(1)}, []any{dissent.ClaimID, dissent.Sequence, dissent.ContestedClaimID, dissent.ContestedSequence})

	amendment.Attempt++
	retry := f.executeSubmissions(f.newSubmission(amendment)).Admitted[0]
	require.Equal(t, newClaim("A~1", 1).GetSummary(), retry.Claim.History.Previous)
	pendingHead := f.getState("A").HeadDigest
	f.castBallots(second, fourDeny)
	f.castBallots(retry.Subject, allApprove)
	f.requireHistory("A", 400_000, "earlier_dissent")
	expected := f.getState("A~1")
	require.Equal(t, pendingHead, expected.HeadDigest)

	require.NoError(t, f.RebuildRows())
	require.Equal(t, expected, f.getState("A~1"))
	indexes, err := f.GetView().ListHistory("A", 1, 10)
	require.NoError(t, err)
	require.Equal(t, []uint64{0, 1, 2, 3, 4, 5}, indexes)
	f.requireHistory("A", 400_000, "earlier_dissent")
}

func TestLateDissentOfRulesVersion3HoldsEveryLaterCommit(t *testing.T) {
	f := newFixtureWithRules(t, 3)
	contested := f.decideWithoutSlowReplicas("A", nineApprove)
	f.activateLatestRules()
	f.decidePattern("A~1", allApprove)
	waiting := f.decidePattern("A~2", ".HHH.HH.HH.HH")
	require.Equal(t, claim.AwaitingBallots, waiting.Hold)
	f.castBallots(contested, fourDeny)
	f.requireHistory("A", 400_000, "late_dissent")
	f.castBallots(waiting.Ballots.Subject, "H...H..H..H..")
	f.requireHistory("A", 400_000, "earlier_dissent")
}
