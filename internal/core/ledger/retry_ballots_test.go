package ledger

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

const noBallots = "............."

// requireOpenRowCount counts the rows of the open commits and aborts, also after they are rebuilt from the log.
func (f *fixture) requireOpenRowCount(expected int) {
	f.t.Helper()
	for range 2 {
		indexes, err := f.index.ListOpenCommits(0, expected+1)
		require.NoError(f.t, err)
		require.Len(f.t, indexes, expected)
		f.restartFromSnapshot()
		require.NoError(f.t, f.RebuildRows())
	}
}

// verifyDecisionAudits verifies the bundle of every decision, with the newest finalization of a commit.
func (f *fixture) verifyDecisionAudits() {
	f.t.Helper()
	for index, entry := range f.listEntries() {
		if entry.Decision != nil {
			f.verifyAudit(uint64(index))
		}
	}
}

func TestRetryIsJudgedByTheBallotsOfAllAttempts(t *testing.T) {
	for name, test := range map[string]struct {
		// Each attempt is a pattern of timely ballots, and optionally one of late ballots.
		attempts      []string
		expectedCents int64
		expectedCause string
	}{
		"outage":                            {[]string{noBallots + " " + allApprove, allApprove}, 400_000, ""},
		"outage of one family":              {[]string{"....DAAAAAAAA AAAA", allApprove}, 400_000, ""},
		"one family never returns":          {[]string{"....AAAAAAAA. ............A", allApprove}, 400_000, ""},
		"ballots that are still owed":       {[]string{"AAAA..A..A.AA", allApprove}, 0, "expired"},
		"slow denials":                      {[]string{"AAAA..A..A.AA ....DD.DD.D", allApprove}, 0, "earlier_dissent"},
		"slow denials without other answer": {[]string{noBallots + " " + allDeny, allApprove}, 0, "earlier_dissent"},
		"slow rival amounts":                {[]string{"AAAA..A..A.AA ....LA.LA.A", allApprove}, 0, "earlier_dissent"},
		"slow rivals that differ":           {[]string{"AAAA..A..A.AA ....LA.DA.A", allApprove}, 400_000, ""},
		"slow abstentions":                  {[]string{"AAAA..A..A.AA ....-A.-A.A", allApprove}, 0, "abstentions"},
		"abstentions of one family":         {[]string{"----AAAAAAAA. ............A", allApprove}, 400_000, ""},
		"an abstention and a later rival":   {[]string{"-...AAAAAAAA. .AAA........A", "AAAADAAAAAAAA"}, 0, "abstentions"},
		"lone denial":                       {[]string{"D............ .AAAAAAAAAAAA", "AAAADAAAAAAAA"}, 0, "earlier_dissent"},
		"lone denial beside owed ballots":   {[]string{"D............", "AAAADAAAAAAAA"}, 0, "earlier_dissent"},
		"denials in two aborts":             {[]string{"DAAA.....AAAA ....AAAAA", "AAAADAAA..... ........AAAAA", allApprove}, 0, "earlier_dissent"},
		"rivals that exchange answers":      {[]string{"LAAAD.......A .....AAAAAAA", "DAAALAAAAAAAA"}, 0, "earlier_dissent"},
		"approvals against a denial":        {[]string{"DDDD..D..D.DD ....AD.LD.D", allDeny}, 0, "earlier_dissent"},
		"rivals that owe another ballot":    {[]string{"DDDDL.....AAA .....AAAAA", "........AAAAA", allApprove}, 0, "earlier_dissent"},
	} {
		for _, followsRetry := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", late ballots follow the retry: ", followsRetry), func(t *testing.T) {
				f, latePatterns := newFixture(t, Options{}), map[uint64]string{}
				for _, attempt := range test.attempts {
					timely, late, _ := strings.Cut(attempt, " ")
					if index := f.decideWithoutTally("A", timely); followsRetry {
						latePatterns[index] = late
					} else {
						f.castLateBallots(index, late)
					}
					f.restartFromSnapshot()
				}
				for index := range f.GetLogSize() {
					f.castLateBallots(index, latePatterns[index])
				}
				f.requireHistory("A", test.expectedCents, test.expectedCause)
				f.verifyDecisionAudits()
			})
		}
	}
}

func TestDenialsBetweenAnAbortAndItsExpiryHoldTheRetry(t *testing.T) {
	f := newFixture(t, Options{})
	aborted := f.decidePattern("A", "DAAA..A.AA.AA")
	require.Equal(t, claim.Expired, aborted.AbortReason)
	f.castBallots(aborted.Ballots.Subject, "....DA.D..D")
	require.Equal(t, claim.EarlierDissent, f.decidePattern("A", allApprove).Hold)
	f.requireOpenRowCount(0)
}

func TestAbortOwesItsBallotsWhileARetryCanNeedThem(t *testing.T) {
	for name, closeAbort := range map[string]func(f *fixture){
		"resolution": func(f *fixture) { f.requireResolution("ADMITTED", newAnswer("A", denial)) },
		"amendment":  func(f *fixture) { require.Equal(f.t, claim.EarlierDissent, f.decidePattern("A~1", allApprove).Hold) },
		"other policy": func(f *fixture) {
			f.setReleaseTimeout("10000")
			require.Equal(f.t, claim.EarlierDissent, f.decidePattern("A", allApprove).Hold)
		},
		"resolved retry": func(f *fixture) {
			f.decidePattern("A", allApprove)
			f.requireResolution("ADMITTED", record.ResolutionRequest{ClaimID: "A", Action: record.AcceptDecision})
		},
		"finalized retry": func(f *fixture) {
			f.decidePattern("A", allApprove)
			f.castLateBallots(0, "....AAAAAAAAA")
			f.castLateBallots(1, "....AAAAAAAAA")
			f.requireHistory("A", 400_000, "")
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, Options{})
			f.decideWithoutTally("A", noBallots)
			f.decideWithoutTally("A", noBallots)
			f.requireOpenRowCount(2)
			owed, _, err := f.ListOwedBallots(0, 0, 10)
			require.NoError(t, err)
			require.Equal(t, []uint64{0, 1}, owed)
			closeAbort(f)
			f.requireOpenRowCount(0)
		})
	}
}

func TestRetryThatAwaitsItsAbortNamesTheReplicasAndTheirWaivers(t *testing.T) {
	f := newFixture(t, Options{})
	f.decideWithoutTally("A", "AAAA..A..A.AA")
	retryIndex := f.decideWithoutTally("A", allApprove)
	f.castLateBallots(0, ".....A..A.A")
	missing, err := f.GetView().ReadMissingReplicas(retryIndex)
	require.NoError(t, err)
	require.Equal(t, []int{4, 7}, missing.ListReplicas())
	require.Equal(t, []int64{1, 0}, []int64{f.GetStatus().Replicas[4].Awaited.Count, f.GetStatus().Replicas[5].Awaited.Count})

	f.setWaivers(record.ActionAddWaiver, 4)
	f.requireHistory("A", 400_000, "")
	require.Equal(t, []claim.Waiver{{Replica: 4, Cause: claim.WaivedByAdmin}}, f.getFinalization("A").Waived)
	f.verifyDecisionAudits()
}

func TestReleaseTimeoutReplacesNoAnswer(t *testing.T) {
	for name, test := range map[string]struct {
		attempts      []string
		expectedCents int64
		expectedCause string
	}{
		"abstentions of two families":        {[]string{"AAAA-AA-AAAAA"}, 0, "abstentions"},
		"an abstention and a missing ballot": {[]string{"AAAA-AA.AAAAA"}, 0, "missing_ballots"},
		"an abort that lacks supporters":     {[]string{"AAAA..A..A.AA", allApprove}, 0, "missing_ballots"},
		"an abort with a rival":              {[]string{"AAAA.AA.AD.A.", allApprove}, 0, "missing_ballots"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, Options{})
			f.advanceOrderingTime(0)
			f.setReleaseTimeout("2000")
			for _, pattern := range test.attempts {
				f.decideWithoutTally("A", pattern)
			}
			f.advanceOrderingTime(3 * time.Second)
			f.requireHistory("A", test.expectedCents, test.expectedCause)
			f.verifyDecisionAudits()
		})
	}
}

func TestWaiverReleasesTheCommitsThatAbstentionsHold(t *testing.T) {
	f := newFixture(t, Options{})
	claimCount := f.GetRules().Histories.MaxReviewsPerCommit + 2
	f.decideWithoutTally("C0", "AAAA-AA-AAAA.")
	f.castLateBallots(f.decideWithoutTally("C1", "AAAA.AA.AAAAA"), "....-..-")
	f.castLateBallots(f.decideWithoutTally("C2", "AAAA-..-..A.A"), ".....AA.AA.A")
	f.decideWithoutTally("C2", allApprove)
	for index := 3; index < claimCount; index++ {
		f.decideWithoutTally(fmt.Sprint("C", index), "AAAA-AA-AAAAA")
	}
	f.restartFromSnapshot()
	require.Zero(t, f.sumAwardedCents(claimCount))
	expected := record.CommitTotal{Count: int64(claimCount), Cents: int64(claimCount) * 400_000}
	require.Equal(t, []record.CommitTotal{expected, {}}, []record.CommitTotal{f.GetStatus().Replicas[7].Abstained, f.GetStatus().Replicas[8].Abstained})

	f.setWaivers(record.ActionAddWaiver, 4, 7)
	require.Equal(t, expected.Cents, f.sumAwardedCents(claimCount))
	require.Zero(t, f.GetStatus().Replicas[7].Abstained)
	require.Contains(t, f.getFinalization("C2").Waived, claim.Waiver{Replica: 4, Cause: claim.WaivedByAdmin})
	require.Empty(t, f.decidePattern("waived", "AAAA-AA-AAAAA").Hold)
	f.verifyDecisionAudits()
}

func TestWaiverThatReleasesNoCommitEndsTheCauseAbstentions(t *testing.T) {
	for name, test := range map[string]struct {
		attempts      []string
		expectedCause string
	}{
		"no amount":       {[]string{"AAAL-LL-AHHHA"}, "verdict_commit"},
		"contested abort": {[]string{"AAAADAAAAADAA", "AAAA-AA-AAAAA"}, "earlier_dissent"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, Options{})
			for _, pattern := range test.attempts {
				f.decideWithoutTally("A", pattern)
			}
			f.requireHistory("A", 0, "abstentions")
			f.setWaivers(record.ActionAddWaiver, 4, 7)
			f.requireHistory("A", 0, test.expectedCause)
			require.Zero(t, f.GetStatus().Replicas[7].Abstained)
			f.verifyDecisionAudits()
		})
	}
}

func TestAttemptKeepsTheVotersOfItsAdmission(t *testing.T) {
	swap := append(newChanges(cluster.PromoteLearner, 13), newChanges(cluster.RemoveReplica, 4)...)
	for name, test := range map[string]struct {
		before, after  string
		changes        []cluster.Change
		expectedCause  string
		expectedWaived []claim.Waiver
	}{
		"counted denial":    {"....D..D", "AAAA.AA.AAAAA", swap, "contested", nil},
		"denial and a move": {"....D..D", "AAAA.AA.AAAAA", []cluster.Change{{Action: cluster.SetFamily, Replica: 7, Family: "b"}}, "contested", nil},
		"counted approval":  {"....A..D", "AAAA.AA.AAAAA", swap, "", nil},
		"missing ballot":    {".......D", "AAAA.AA.AAAAA", swap, "", []claim.Waiver{{Replica: 4, Cause: claim.WaivedByRemoval}}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newMembershipFixture(t)
			subject := f.admitClaim("A", 1)
			f.castBallots(subject, test.before)
			f.applyChanges(test.changes...)
			f.applyChanges(newChanges(cluster.PromoteLearner, 14)...)
			require.False(t, f.NeedsVote(subject, 14))
			f.castBallots(subject, test.after)
			bundle := f.verifyAudit(f.getState("A").GetLatestRecordIndex(), f.epochs...)
			decided := &bundle.Result.Decision
			require.Equal(t, []any{test.expectedCause, test.expectedWaived, uint32(1), replicaCount - len(test.expectedWaived)},
				[]any{record.Entry{Decision: decided}.GetQueueCause(), decided.Waived, decided.MembershipEpoch, len(bundle.Votes)})
		})
	}
}

func TestRetryNamesTheWaiverOfARemovedReplica(t *testing.T) {
	for abortPattern, expected := range map[string]claim.WaiverCause{"AAAADAADAAAAA": claim.WaivedWithDissent, "AAAA...DAAA..": claim.WaivedByRemoval} {
		f := newMembershipFixture(t)
		f.castLateBallots(f.decideWithoutTally("A", abortPattern), ".....AA....AA")
		if expected == claim.WaivedWithDissent {
			f.setWaivers(record.ActionAddDissentWaiver, 4)
		}
		f.applyChanges(newChanges(cluster.RemoveReplica, 4)...)
		decided := f.verifyAudit(f.decideWithoutTally("A", "AAAA.AAAAAAAA"), f.epochs...).Result.Decision
		f.requireHistory("A", 400_000, "")
		require.Equal(t, []claim.Waiver{{Replica: 4, Cause: expected}}, decided.Waived)
	}
}

func TestActivationForgetsNoDissentOfRulesVersion5(t *testing.T) {
	f := newFixtureWithRules(t, 5)
	f.advanceOrderingTime(0)
	f.decideWithoutTally("paid", "AAAA-AA-AAAAA")
	waitingIndexes := []uint64{f.decideWithoutTally("confirmed", "AAAA.AA.AAAAA"), f.decideWithoutTally("abstained", "AAAA.AA.AAAAA")}
	for claimID, pattern := range map[string]string{"expired": "AAAA..A..A.AA", "lone": "D............", "garbled": "AAAA--A--A-AA", "amended": "AAAA..A..A.AA"} {
		f.decideWithoutTally(claimID, pattern)
	}
	f.decideWithoutTally("combined", "DAAA.....AAAA")
	f.decideWithoutTally("combined", "AAAADAAA.....")
	waitingIndexes = append(waitingIndexes, f.decideWithoutTally("combined", "AAAAAAA.AA.AA"))
	_, subject := f.decideSubmission(f.newSubmission(newClaim("window", 1)), "DAAA..A.AA.AA")
	f.castBallots(subject, "....DA.D..D")

	f.activateLatestRules()
	f.restartFromSnapshot()
	f.requireWaitingCount(len(waitingIndexes))
	for index, pattern := range []string{"....A..A", "....-..-", ".......A..A"} {
		f.castLateBallots(waitingIndexes[index], pattern)
	}
	for _, claimID := range []string{"expired", "garbled", "window", "amended~1"} {
		f.decidePattern(claimID, allApprove)
	}
	f.decidePattern("lone", "AAAADAAAAAAAA")
	f.requireHistory("paid", 400_000, "")
	f.requireHistory("confirmed", 400_000, "")
	f.requireHistory("expired", 400_000, "")
	for _, claimID := range []string{"abstained", "lone", "garbled", "window"} {
		f.requireHistory(claimID, 0, "abstentions")
	}
	f.requireHistory("combined", 0, "earlier_dissent")
	f.requireHistory("amended", 0, "earlier_dissent")
	require.EqualValues(t, rules.LatestVersion, f.getFinalization("abstained").RulesVersion)
	f.verifyDecisionAudits()
}

// The record of such an abort has the verdict of its only answer, but not the author.
func TestWaiverOfAbstentionsKeepsTheLoneRivalOfRulesVersion5(t *testing.T) {
	for name, test := range map[string]struct {
		aborted, retried, action, expectedCause string
		expectedCents                           int64
	}{
		"lone denial":                {"D............", "AAAADAAAAAAAA", record.ActionAddWaiver, "earlier_dissent", 0},
		"beside an abstention":       {"D-...........", "AAAADAAAAAAAA", record.ActionAddWaiver, "earlier_dissent", 0},
		"lone approval of a denial":  {"A............", "DDDDADDDDDDDD", record.ActionAddWaiver, "earlier_dissent", 0},
		"lone answer that agrees":    {"A............", "AAAADAAAAAAAA", record.ActionAddWaiver, "", 400_000},
		"no answer":                  {"-............", "AAAADAAAAAAAA", record.ActionAddWaiver, "", 400_000},
		"waiver that covers dissent": {"D............", "AAAADAAAAAAAA", record.ActionAddDissentWaiver, "", 400_000},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureWithRules(t, 5)
			f.advanceOrderingTime(0)
			f.decideWithoutTally("A", test.aborted)
			f.activateLatestRules()
			f.decidePattern("A", test.retried)
			f.requireHistory("A", 0, "abstentions")
			f.setWaivers(test.action, 0)
			f.requireHistory("A", test.expectedCents, test.expectedCause)
			f.verifyDecisionAudits()
		})
	}
}

func TestClosedAbortEndsItsOwedBallotsInTheSameCommit(t *testing.T) {
	f := newFixture(t, Options{})
	f.decideWithoutTally("A", noBallots)
	subject := f.admitClaim("A~1", 1)
	f.executeReports(listRange(0, replicaCount), &wire.Report{})
	require.Contains(t, f.executeRound(listRange(0, replicaCount), encodeVote(subject, approval)).ChangedCommits, uint64(0))
}

func TestAuditOfAnAmendmentWithoutVotesProvesItsHistoryContext(t *testing.T) {
	f := newFixture(t, Options{})
	f.decidePattern("A", allApprove)
	require.EqualValues(t, 400_000, f.verifyAudit(f.decideWithoutTally("A~1", noBallots)).History.OwedCents)
}

func TestExclusionOutlastsARemoval(t *testing.T) {
	f := newMembershipFixture(t)
	f.decideWithoutTally("retried", "AAAADAADAAAAA")
	subject := f.admitClaim("undecided", 1)
	f.castBallots(subject, "....D..D")
	f.executeRound([]int{0}, encodeAccusation(f.newBlockEquivocation(4, f.round, 0)))
	f.applyChanges(newChanges(cluster.RemoveReplica, 4)...)
	f.castBallots(subject, "AAAA.AA.AAAAA")
	f.castLateBallots(f.decideWithoutTally("retried", "AAAA.AAAAA.AA"), "..........A")
	expected := []claim.Waiver{{Replica: 4, Cause: claim.WaivedByExclusion}}
	for _, claimID := range []string{"undecided", "retried"} {
		f.requireHistory(claimID, 400_000, "")
		require.Equal(t, expected, f.verifyAudit(f.getState(claimID).GetLatestRecordIndex(), f.epochs...).Result.Decision.Waived)
	}
	require.Equal(t, expected, f.getFinalization("retried").Waived)
}
