package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

const fourApprove = "A...A..A..A.."

// decideWithoutTally is decidePattern until the tally has left memory. It returns the index of the decision.
func (f *fixture) decideWithoutTally(claimID, pattern string) uint64 {
	f.t.Helper()
	f.castBallots(f.admitClaim(claimID, len(f.getState(claimID).Attempts)+1), pattern)
	f.executeWatermarks(listRange(0, replicaCount), f.GetAdmissionCount())
	return f.getState(claimID).GetLatestRecordIndex()
}

func newLateVote(attempt *Attempt, recordIndex uint64, form claim.Form) *wire.Vote {
	vote := newVote(attempt.Subject, form)
	vote.RulesVersion = attempt.RulesVersion
	vote.Ordinal, vote.Context = decision.LateOrdinal, EncodeLateVoteContext(recordIndex, attempt.Facts)
	return vote
}

func (f *fixture) getLateAttempt(recordIndex uint64) *Attempt {
	attempts, _, err := f.ReadLateAttempts([]uint64{recordIndex})
	require.NoError(f.t, err)
	return attempts[0]
}

func (f *fixture) castLateBallots(recordIndex uint64, pattern string) {
	var blocks []*block.Block
	for replica, letter := range pattern {
		if form, isCast := formsByLetter[letter]; isCast {
			blocks = append(blocks, f.signBlock(replica, encodeVoteItem(newLateVote(f.getLateAttempt(recordIndex), recordIndex, form))))
		}
	}
	f.executeCommit(blocks...)
}

// setWaivers executes action for each of replicas, and then the reviews that follow.
func (f *fixture) setWaivers(action string, replicas ...int) {
	for _, replica := range replicas {
		f.executeCommand(record.AdminCommand{Action: action, Replica: replica})
	}
	for f.HasPendingReviews() {
		f.executeCommit()
	}
}

func (f *fixture) setReleaseTimeout(value string) {
	f.executeCommand(record.AdminCommand{Action: record.ActionSetPolicy, Policy: editDefaultPolicy(`"tiers":`, `"release_timeout_ms":`+value+`,"tiers":`)})
}

// advanceOrderingTime executes one commit for each second of duration.
func (f *fixture) advanceOrderingTime(duration time.Duration) {
	if f.GetTime().IsZero() {
		f.reportClocks(listRange(0, replicaCount), startTime)
	}
	for range duration / time.Second {
		f.reportClocks(listRange(0, replicaCount), f.GetTime().Add(time.Second))
	}
}

func (f *fixture) getFinalization(claimID string) *record.Finalization {
	row, err := f.index.ReadRow(claimID)
	require.NoError(f.t, err)
	finalized, err := f.newHistoryReader().ReadFinalization(row)
	require.NoError(f.t, err)
	return finalized
}

func (f *fixture) requireWaitingCount(expected int) {
	f.t.Helper()
	listed, err := f.GetView().ListReviewQueue(&wire.QueueRequest{LogSize: f.GetLogSize(), Causes: []string{string(claim.AwaitingBallots)}})
	require.NoError(f.t, err)
	require.Equal(f.t, []int{expected, expected}, []int{int(listed.Total), int(f.GetStatus().Waiting.Count)})
}

func TestLateBallotsEndAWait(t *testing.T) {
	for name, test := range map[string]struct {
		timely, late  string
		expectedCents int64
		expectedCause string
		waitingCount  int
	}{
		"confirmation":                    {nineApprove, fourApprove, 400_000, "", 0},
		"one family still missing":        {nineApprove, "A...A..A.....", 400_000, "", 0},
		"two families still missing":      {nineApprove, "A...A........", 0, "", 1},
		"a missing ballot beside a rival": {nineApprove, "A...A..D.....", 0, "", 1},
		"abstentions":                     {nineApprove, "-...-..-..-..", 0, "abstentions", 0},
		"abstentions of one family":       {"AAAA...AAA.AA", "....---...A", 400_000, "", 0},
		"an abstention beside a rival":    {nineApprove, "A...-..D..A..", 0, "abstentions", 0},
		"an abstention and a missing one": {nineApprove, "A...-..A.....", 0, "", 1},
		"one late rival":                  {nineApprove, "A...A..A..D..", 400_000, "", 0},
		"late rivals that differ":         {nineApprove, "A...A..L..D..", 400_000, "", 0},
		"a moved median":                  {".AAA.AA.HH.HH", "H...H..H..H..", 400_000, "", 0},
		"late denials":                    {nineApprove, "D...E........", 0, "late_dissent", 0},
		"late rival amounts":              {nineApprove, "L...L........", 0, "late_dissent", 0},
		"a copy of a timely rival":        {"DAAA.AAAAAAAA", "....D", 0, "late_dissent", 0},
		"other reasons for a denial":      {".DDD.DD.DD.DD", "E...E..E..E..", 0, "", 0},
		"approvals against a denial":      {".DDD.DD.DD.DD", "A...L", 0, "late_dissent", 0},
		"a completed verdict commit":      {".AAA.AA.AA.AL", fourApprove, 400_000, "", 0},
		"an inconclusive completion":      {".AAA.AA.AA.AL", "A", 0, "", 1},
		"an incomplete verdict commit":    {"AAAA...AAA.LL", "....---...A", 0, "verdict_commit", 0},
		"a contested amount":              {".AAA.AA.AA.AL", "L...A..A..A..", 0, "verdict_commit", 0},
		"a contested verdict commit":      {".AAA.AA.AA.AL", "D...D", 0, "late_dissent", 0},
	} {
		for _, isInMemory := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", in memory: ", isInMemory), func(t *testing.T) {
				f := newFixture(t, Options{})
				decided := f.decidePattern("A", test.timely)
				require.Equal(t, claim.AwaitingBallots, decided.Hold)
				f.requireHistory("A", 0, "")
				f.requireWaitingCount(1)
				if f.restartFromSnapshot(); isInMemory {
					f.castBallots(decided.Ballots.Subject, test.late)
				} else {
					f.executeWatermarks(nineReplicas, 1)
					f.castLateBallots(0, test.late)
				}
				f.requireHistory("A", test.expectedCents, test.expectedCause)
				f.requireWaitingCount(test.waitingCount)
				require.Greater(t, len(f.verifyAudit(0).Votes), len(decided.Ballots.Answers))
			})
		}
	}
}

func TestTimeOfADecision(t *testing.T) {
	for name, test := range map[string]struct {
		pattern         string
		report          *wire.Report
		reporters       []int
		expectedOutcome claim.Outcome
	}{
		"conclusive":                      {"....AAAAAAAAA", nil, nil, claim.SemanticCommit},
		"inconclusive":                    {".AAA.AAAAAAAA", nil, nil, ""},
		"certain abort":                   {".DAADAAAAAAAA", nil, nil, ""},
		"window":                          {".AAA.AA.AA.AD", &wire.Report{WindowWatermark: 1}, nineReplicas, claim.Abort},
		"window with eight ballots":       {".AAA.AA.AA.A.", &wire.Report{WindowWatermark: 1}, nineReplicas, ""},
		"unreachable":                     {".DAADAAAAAAAA", &wire.Report{UnreachableMask: 1}, listRange(1, 10), claim.Abort},
		"behind":                          {".AAA.AAAAAAAA", &wire.Report{Behind: true}, []int{0, 4}, claim.SemanticCommit},
		"without a model":                 {".AAA.AAAAAAAA", &wire.Report{ModelUnavailable: true}, []int{0, 4}, claim.SemanticCommit},
		"more than f replicas are behind": {".AAA.AAAAAAAA", &wire.Report{Behind: true}, listRange(0, 5), ""},
	} {
		f := newFixture(t, Options{})
		f.castBallots(f.admitClaim("A", 1), test.pattern)
		f.executeReports(test.reporters, test.report)
		var outcome claim.Outcome
		if f.GetLogSize() > 0 {
			outcome = f.listEntries()[0].Decision.Outcome
		}
		require.Equal(t, test.expectedOutcome, outcome, name)
		require.Equal(t, name == "behind", f.GetStatus().Replicas[0].Slow, name)
	}
}

func TestModelsThatAreSlowerThanTheWindowCauseNoAbort(t *testing.T) {
	f := newFixture(t, Options{})
	subject := f.admitClaim("A", 1)
	f.executeReports(nineReplicas, &wire.Report{WindowWatermark: 1})
	f.restartFromSnapshot()
	f.castBallots(subject, ".AAA.AA.AA.AD")
	require.Zero(t, f.GetLogSize())
	f.castBallots(subject, "A")
	f.requireWaitingCount(1)
	f.castBallots(subject, "....A..A")
	f.requireHistory("A", 400_000, "")
}

func TestBulkClaimAbortsOnlyOnceEveryReachableReplicaHasVoted(t *testing.T) {
	f := newFixture(t, Options{})
	subject := f.admitClaim("A", 1)
	f.tallies.FindBySubject(subject).IsBulk = true
	f.executeReports([]int{0, 4, 7, 10}, &wire.Report{Behind: true})
	f.castBallots(subject, ".AAA.AA.AA.AD")
	f.executeReports([]int{1, 2, 3, 5, 6, 8, 9, 11, 12}, &wire.Report{WindowWatermark: 1})
	require.Zero(t, f.GetLogSize())
	f.castBallots(subject, "A")
	f.requireWaitingCount(1)
}

func TestLateVoteIsCheckedLikeATimelyOne(t *testing.T) {
	f := newFixture(t, Options{})
	index, otherIndex := f.decideWithoutTally("A", "DAAA.AAAAAAAA"), f.decideWithoutTally("B", nineApprove)
	attempt := f.getLateAttempt(index)
	forgedFacts := *attempt.Facts
	forgedFacts.ClaimedCents, forgedFacts.Coverage.LimitCents = 10_000_000, 10_000_000
	logSize := f.GetLogSize()
	for _, edit := range []func(*wire.Vote){
		func(vote *wire.Vote) { vote.Context = nil },
		func(vote *wire.Vote) { vote.Context = []byte{0xff} },
		func(vote *wire.Vote) { vote.Context = EncodeLateVoteContext(index, &forgedFacts) },
		func(vote *wire.Vote) { vote.Context = EncodeLateVoteContext(otherIndex, attempt.Facts) },
		func(vote *wire.Vote) { vote.Context = EncodeLateVoteContext(1<<40, attempt.Facts) },
		func(vote *wire.Vote) { vote.RulesVersion-- },
	} {
		vote := newLateVote(attempt, index, denial)
		edit(vote)
		f.executeRound([]int{4}, encodeVoteItem(vote))
	}
	f.castLateBallots(index, ".....D")
	require.Equal(t, logSize, f.GetLogSize())

	f.executeRound([]int{4}, encodeVoteItem(newLateVote(attempt, index, overpayment)))
	require.True(t, f.IsExcluded(4))
	f.requireHistory("A", 400_000, "")
	require.Equal(t, []claim.Waiver{{Replica: 4, Cause: claim.WaivedByExclusion}}, f.getFinalization("A").Waived)
}

func TestOnlyTheFirstLateVoteOfAReplicaCounts(t *testing.T) {
	f := newFixture(t, Options{})
	index := f.decideWithoutTally("A", "DAAA.AAAAAAAA")
	attempt := f.getLateAttempt(index)
	f.executeRound([]int{4}, encodeVoteItem(newLateVote(attempt, index, denial)), encodeVoteItem(newLateVote(attempt, index, approval)))
	f.castLateBallots(index, "....A")
	f.requireHistory("A", 0, "late_dissent")
}

func TestExclusionTakesBackNoSupport(t *testing.T) {
	for latePattern, expected := range map[string]struct {
		cents int64
		cause string
	}{"-...-..-..-..": {400_000, ""}, "D...D..-..-..": {0, "late_dissent"}} {
		f := newFixture(t, Options{})
		index := f.decideWithoutTally("A", nineApprove)
		f.executeRound([]int{0}, encodeAccusation(f.newBlockEquivocation(1, f.round, 0)))
		require.True(t, f.IsExcluded(1))
		f.castLateBallots(index, latePattern)
		f.setWaivers(record.ActionAddWaiver, 0, 4, 7, 10)
		f.requireHistory("A", expected.cents, expected.cause)
	}
}

func TestAuditHasTheLateVoteOfAReinstatedReplica(t *testing.T) {
	f := newFixture(t, Options{})
	subject := f.admitClaim("A", 1)
	f.castBallots(subject, "....D")
	f.executeRound([]int{0}, encodeAccusation(f.newBlockEquivocation(4, f.round, 0)))
	f.executeCommand(record.AdminCommand{Action: record.ActionReinstateReplica, Replica: 4})
	f.castBallots(subject, "DAAA.AAAAAAAA")
	index := f.getState("A").GetLatestRecordIndex()
	item := encodeVoteItem(newLateVote(f.getLateAttempt(index), index, approval))
	f.executeRound([]int{4}, item)
	f.requireHistory("A", 400_000, "")
	require.EqualValues(t, item, f.verifyAudit(index).Votes[4].Proof.Item)
}

// The restart discards a commit, as an accepted loss does.
func TestAuditOmitsAVoidLateVote(t *testing.T) {
	f := newFixture(t, Options{})
	index := f.decideWithoutTally("A", nineApprove)
	f.restartFromSnapshot()
	f.castLateBallots(index, "A")
	f.restartLedger()
	require.Len(t, f.verifyAudit(index).Votes, 9)
	f.castLateBallots(index, "....A..A..A")
	require.Len(t, f.verifyAudit(index).Votes, 12)
}

func TestLookupOfALateVoteDoesNotDecodeTheOthersOfItsCommit(t *testing.T) {
	const claimCount = 400
	f := newFixture(t, Options{})
	f.decideNumberedClaims(claimCount, remainingVoters)
	votes, _ := f.listLateVotes(0, 0, claimCount)
	f.executeRound(absentVoters, votes...)
	recordIndex := f.getState("C7").GetLatestRecordIndex()
	require.Len(t, f.verifyAudit(recordIndex).Votes, replicaCount)
	require.Less(t, testing.AllocsPerRun(10, func() {
		_, err := f.GetView().DescribeEvidence(recordIndex)
		require.NoError(t, err)
	}), float64(claimCount))
}

func TestOpenCommitKeepsItsPolicy(t *testing.T) {
	for substring, replacement := range map[string]string{`"minimum_cents":100`: `"minimum_cents":1000000`, "payout_cents > 0": "payout_cents < 5"} {
		f := newFixture(t, Options{})
		index := f.decideWithoutTally("A", nineApprove)
		f.executeCommand(record.AdminCommand{Action: record.ActionSetPolicy, Policy: editDefaultPolicy(substring, replacement)})
		require.True(t, f.getLastEntry().Admin.Applied)
		f.castLateBallots(index, "L...L..A..A..")
		f.requireHistory("A", 0, "late_dissent")
	}
}

func TestRetryUnderAnotherPolicyDoesNotCloseTheDissent(t *testing.T) {
	f := newFixture(t, Options{})
	f.decideWithoutTally("A", ".AAA.AA.AA.AD")
	f.setReleaseTimeout("10000")
	require.Equal(t, claim.EarlierDissent, f.decidePattern("A", allApprove).Hold)
}

func TestLateOrdinalGivesNoSecondVoteOnATallyInMemory(t *testing.T) {
	f := newFixture(t, Options{})
	subject := f.decidePattern("A", "DAAA.AAAAAAAA").Ballots.Subject
	late := newLateVote(f.tallies.FindBySubject(subject).BuildAttempt(nil), 0, approval)
	f.executeRound([]int{4}, encodeVote(subject, denial), encodeVoteItem(late))
	f.requireHistory("A", 0, "late_dissent")
}

func TestWaivers(t *testing.T) {
	f := newFixture(t, Options{})
	f.decideWithoutTally("A", nineApprove)
	f.setWaivers(record.ActionAddWaiver, 0, 4)
	f.requireWaitingCount(1)
	require.Equal(t, record.CommitTotal{Count: 1, Cents: 400_000}, f.GetStatus().Replicas[7].Awaited)
	f.setWaivers(record.ActionAddWaiver, 7)
	f.requireHistory("A", 400_000, "")
	waived := []claim.Waiver{{Replica: 0, Cause: claim.WaivedByAdmin}, {Replica: 4, Cause: claim.WaivedByAdmin}, {Replica: 7, Cause: claim.WaivedByAdmin}}
	require.Equal(t, waived, f.getFinalization("A").Waived)

	index := f.decideWithoutTally("B", nineApprove)
	f.requireHistory("B", 400_000, "")
	require.Equal(t, waived, f.verifyAudit(index).Result.Decision.Waived)

	subject := f.admitClaim("C", 1)
	f.castBallots(subject, nineApprove)
	f.castBallots(subject, "D...D..A..A..")
	f.requireHistory("C", 0, "contested")
	f.decideWithoutTally("D", ".AAA.AA.AA.A.")
	f.requireHistory("D", 0, "expired")

	f.setWaivers(record.ActionAddWaiver, 10, 11)
	require.Contains(t, f.getLastEntry().Admin.Error, "fault limit")
	f.setWaivers(record.ActionRemoveWaiver, 0, 4, 11)
	require.Contains(t, f.getLastEntry().Admin.Error, "no waiver")
	f.decideWithoutTally("E", nineApprove)
	f.requireWaitingCount(1)
}

func TestEndOfAWaiverQueuesTheCommitThatNoMissingBallotCanRelease(t *testing.T) {
	f := newFixture(t, Options{})
	f.setWaivers(record.ActionAddDissentWaiver, 0)
	f.decideWithoutTally("A", "DAAA-AA.AAAAA")
	f.requireWaitingCount(1)
	f.setWaivers(record.ActionRemoveWaiver, 0)
	f.requireWaitingCount(0)
	f.requireHistory("A", 0, "abstentions")
}

func TestRulesVersion4HasNoWaiverOrReleaseTimeout(t *testing.T) {
	f := newFixtureWithRules(t, 4)
	f.setWaivers(record.ActionAddWaiver, 0)
	require.Equal(t, "action is unknown", f.getLastEntry().Admin.Error)
	f.setReleaseTimeout(`"never"`)
	require.Equal(t, "policy is not a valid policy document", f.getLastEntry().Admin.Error)
}

func TestReleaseTimeoutCountsOrderingTimeAndNeedsUnanimity(t *testing.T) {
	f := newFixture(t, Options{})
	f.advanceOrderingTime(0)
	f.setReleaseTimeout(`"never"`)
	f.decideWithoutTally("never", nineApprove)
	f.setReleaseTimeout("10000")
	f.decideWithoutTally("unanimous", nineApprove)
	index := f.decideWithoutTally("divided", "LAAA.AAAAAAAA")
	f.reportClocks(listRange(0, replicaCount), f.GetTime().Add(24*time.Hour))
	f.advanceOrderingTime(5 * time.Second)
	f.requireWaitingCount(3)
	f.restartFromSnapshot()
	f.advanceOrderingTime(time.Second)
	f.requireWaitingCount(1)
	f.requireHistory("unanimous", 400_000, "")
	require.Equal(t, claim.Waiver{Replica: 0, Cause: claim.WaivedByTimeout}, f.getFinalization("unanimous").Waived[0])
	f.requireHistory("divided", 0, "missing_ballots")
	f.castLateBallots(index, "....A")
	f.requireHistory("divided", 400_000, "")
}

func TestCommitsOfAHistoryTakeEffectInOrder(t *testing.T) {
	for name, test := range map[string]struct {
		amendment, late string
		causeMeanwhile  string
		expectedCents   int64
		expectedCause   string
	}{
		"increase":          {"HHHHHHHHHHHHH", fourApprove, "", 404_000, ""},
		"decrease":          {allLower, fourApprove, "", 400_000, "payout_decrease"},
		"disputed original": {allApprove, fourDeny, "", 0, "earlier_dissent"},
		"aborted amendment": {evenSplit, fourApprove, "split_verdict", 400_000, "split_verdict"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, Options{})
			index := f.decideWithoutTally("A", nineApprove)
			f.decideWithoutTally("A~1", test.amendment)
			f.requireHistory("A", 0, test.causeMeanwhile)
			f.castLateBallots(index, test.late)
			f.requireHistory("A", test.expectedCents, test.expectedCause)
			require.Equal(t, "A~1", f.getLastEntry().GetNewestClaimID())
			f.requireWaitingCount(0)
			if test.expectedCause != "" {
				require.Equal(t, claim.EarlierDissent, f.decidePattern("A~2", "HHHHHHHHHHHHH").Hold)
			}
		})
	}
}

func TestQueuedCommitsAreConfirmedInEitherOrderOfTheirBallots(t *testing.T) {
	for _, order := range [][]int{{0, 1}, {1, 0}} {
		f := newFixture(t, Options{})
		f.advanceOrderingTime(0)
		f.setReleaseTimeout("1000")
		indexes := []uint64{f.decideWithoutTally("A", "LAAA.AAAAAAAA"), f.decideWithoutTally("A~1", "LHHH.HHHHHHHH")}
		f.advanceOrderingTime(2 * time.Second)
		for _, position := range order {
			f.castLateBallots(indexes[position], "....A")
		}
		f.requireHistory("A", 404_000, "")
	}
}

func TestWaitingCommitKeepsItsHistoryInTheQueue(t *testing.T) {
	f := newFixture(t, Options{})
	f.decideWithoutTally("A", evenSplit)
	index := f.decideWithoutTally("A~1", nineApprove)
	f.requireHistory("A", 0, "split_verdict")
	f.castLateBallots(index, fourApprove)
	f.requireHistory("A", 0, "earlier_dissent")
}

func TestFinalizationObservesThePayoutLimitOfTheSubmitter(t *testing.T) {
	f := newFixture(t, Options{})
	submission := f.newSubmission(newClaim("A", 1))
	submission.TokenName = claim.FormatToken("intake", claim.Authority{MaxPayoutCents: new(int64(100_000))})
	_, subject := f.decideSubmission(submission, ".AAA.AA.AA.AL")
	f.castBallots(subject, fourApprove)
	f.requireHistory("A", 0, "payout_limit")
	f.requireResolution("ADMITTED", record.ResolutionRequest{ClaimID: "A", Action: record.AcceptDecision})
	f.requireHistory("A", 400_000, "")
}

func TestResolutionEndsEveryWaitOfItsHistory(t *testing.T) {
	f := newFixture(t, Options{})
	indexes := []uint64{f.decideWithoutTally("A", nineApprove), f.decideWithoutTally("A~1", nineApprove)}
	f.requireResolution("ADMITTED", newAnswer("A~1", approval))
	f.requireWaitingCount(0)
	for _, index := range indexes {
		f.castLateBallots(index, fourApprove)
	}
	require.NotNil(t, f.getLastEntry().Resolution)

	f.castLateBallots(f.decideWithoutTally("B", nineApprove), fourApprove)
	f.requireResolution("STALE_SEQUENCE", newAnswer("B", denial))
}

func TestRefusingASupplementDoesNotCancelAWaitingPayout(t *testing.T) {
	f := newFixture(t, Options{})
	f.decideWithoutTally("A", nineApprove)
	require.EqualValues(t, 400_000, f.verifyAudit(f.decideWithoutTally("A~1", evenSplit)).History.OwedCents)
	keep := record.ResolutionRequest{ClaimID: "A~1", Action: record.KeepTotal}
	f.requireResolution("PAYOUT_DECREASE", keep)
	f.requireResolution("PAYOUT_DECREASE", newAnswer("A~1", lowerApproval))
	keep.AllowDecrease = true
	f.requireAuthorizedResolution("FORBIDDEN", keep, nil, claim.Authority{MaxPayoutCents: new(int64(100_000))})
	f.requireResolution("ADMITTED", keep)
	f.requireWaitingCount(0)
}

// The missing ballots complete the verdict commit, so without the outage its payout would already be the total.
func TestRefusingASupplementDoesNotCancelAWaitingVerdictCommit(t *testing.T) {
	f := newFixture(t, Options{})
	index := f.decideWithoutTally("A", ".AAA.AA.AA.AL")
	supplement := f.verifyAudit(f.decideWithoutTally("A~1", evenSplit))
	keep := record.ResolutionRequest{ClaimID: "A~1", Action: record.KeepTotal}
	f.requireResolution("PAYOUT_DECREASE", keep)
	require.EqualValues(t, 400_000, supplement.History.OwedCents)
	f.castLateBallots(index, fourApprove)
	f.requireResolution("ADMITTED", keep)
	f.requireHistory("A", 400_000, "")
}

func TestWaitingDenialTakesNoOwnApproval(t *testing.T) {
	f := newFixture(t, Options{})
	f.decideWithoutTally("A", ".DDD.DD.DD.DD")
	f.requireResolution("FAILED_CHECK", newAnswer("A", approval))
}

func TestQueueShowsALateContestOfAQueuedCommit(t *testing.T) {
	f := newFixture(t, Options{})
	f.setReleaseTimeout("1000")
	index := f.decideWithoutTally("A", "DAAA.AAAAAAAA")
	f.advanceOrderingTime(time.Second)
	f.requireHistory("A", 0, "missing_ballots")
	f.castLateBallots(index, "....D")
	f.requireHistory("A", 0, "late_dissent")
}

func TestRetryWaitsForABallotThatCouldJoinTheDissentOfItsAbort(t *testing.T) {
	for late, expected := range map[string]struct {
		cents int64
		cause string
	}{"....A": {400_000, ""}, "....D": {0, "earlier_dissent"}} {
		f := newFixture(t, Options{})
		f.castLateBallots(f.decideWithoutTally("A", ".AAA.AA.AA.AD"), fourApprove)
		index := f.decideWithoutTally("A", "AAAA.AAAAAAAA")
		f.requireHistory("A", 0, "expired")
		f.castLateBallots(index, late)
		f.requireHistory("A", expected.cents, expected.cause)
	}
}

func TestDissentOfMarkedReplicasIsHeldUntilTheAdminWaivesIt(t *testing.T) {
	const claimCount = 400
	for name, dispute := range map[string]func(f *fixture, claimID string){
		"timely verdicts": func(f *fixture, claimID string) { f.decideWithoutTally(claimID, "AAAADAADAAAAA") },
		"timely amounts":  func(f *fixture, claimID string) { f.decideWithoutTally(claimID, "AAAALAALAAAAA") },
		"late verdicts": func(f *fixture, claimID string) {
			f.castLateBallots(f.decideWithoutTally(claimID, "AAAA.AA.AAAAA"), "....D..D")
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, Options{})
			var abortedIDs []string
			for index := range claimCount {
				claimID := fmt.Sprint("C", index)
				if dispute(f, claimID); !f.getState(claimID).Attempts[0].Committed {
					abortedIDs = append(abortedIDs, claimID)
				}
			}
			require.LessOrEqual(t, len(abortedIDs), 110)
			status := f.GetStatus().Replicas[4]
			require.True(t, status.IsMarked())
			require.EqualValues(t, claimCount-len(abortedIDs), status.Held.Count)
			require.Zero(t, f.sumAwardedCents(claimCount))

			f.requireResolution("ADMITTED", newAnswer(fmt.Sprint("C", claimCount-1), approval))
			status = f.GetStatus().Replicas[4]
			require.Equal(t, []uint64{1, 0}, []uint64{status.ResolvedContestCount, status.UpheldContestCount})

			logSize := f.GetLogSize()
			f.executeCommand(record.AdminCommand{Action: record.ActionAddDissentWaiver, Replica: 4})
			require.EqualValues(t, 1+f.GetRules().Histories.MaxReviewsPerCommit, f.GetLogSize()-logSize)
			f.setWaivers(record.ActionAddDissentWaiver, 7)
			for _, claimID := range abortedIDs {
				dispute(f, claimID)
			}
			require.EqualValues(t, claimCount*400_000, f.sumAwardedCents(claimCount))
			require.Zero(t, f.GetStatus().Replicas[4].Held)
		})
	}
}

func TestHonestReplicaWhoseDissentLiarsShareIsNotMarked(t *testing.T) {
	f := newFixture(t, Options{})
	for index := range 600 {
		pattern := []string{"AAAADAADAAAAA", allApprove}[index%2]
		if index%60 == 0 {
			pattern = "DAAADAADAAAAA"
		}
		f.decideWithoutTally(fmt.Sprint("C", index), pattern)
	}
	replicas := f.GetStatus().Replicas
	require.NotEmpty(t, replicas[0].CorrelatedWith)
	for index, replica := range replicas {
		require.Equal(t, index == 4 || index == 7, replica.IsMarked(), index)
	}
}

// sumAwardedCents covers the histories C0 to C<claimCount-1>.
func (f *fixture) sumAwardedCents(claimCount int) (cents int64) {
	for index := range claimCount {
		row, err := f.index.ReadRow(fmt.Sprint("C", index))
		require.NoError(f.t, err)
		cents += row.AwardedCents
	}
	return cents
}

func TestResolutionCountsTheContestsThatItUpholds(t *testing.T) {
	f := newFixture(t, Options{})
	f.decideWithoutTally("A", "AAAADAAEAAAAA")
	f.castLateBallots(f.decideWithoutTally("B", nineApprove), "....L.....L")
	f.requireResolution("ADMITTED", newAnswer("A", denial))
	f.requireResolution("ADMITTED", newAnswer("B", lowerApproval))
	for replica, expected := range map[int]uint64{0: 0, 4: 2, 7: 1, 10: 1} {
		require.Equal(t, expected, f.GetStatus().Replicas[replica].UpheldContestCount, replica)
	}
}

func TestLongHistoryIsFinalizedInBoundedSteps(t *testing.T) {
	const amendmentCount = 400
	f := newFixture(t, Options{})
	index := f.decideWithoutTally("C0", nineApprove)
	for amendment := range amendmentCount {
		f.decideWithoutTally(fmt.Sprint("C0~", amendment), allApprove)
	}
	f.castLateBallots(index, fourApprove)
	f.requireWaitingCount(amendmentCount - f.GetRules().Histories.MaxReviewsPerCommit)
	f.restartFromSnapshot()
	f.setWaivers("")
	f.requireWaitingCount(0)
}

func TestRetentionKeepsTheClaimsThatLateVotersNeed(t *testing.T) {
	f := newFixture(t, Options{})
	f.advanceOrderingTime(time.Second)
	dropped, waiting := f.decideWithoutTally("dropped", allApprove), f.decideWithoutTally("waiting", nineApprove)
	f.decideWithoutTally("later", allApprove)
	f.advanceOrderingTime(time.Second)
	f.decideWithoutTally("retained", allApprove)
	f.pruneBefore(f.GetTime())
	_, err := f.ReadAudit(dropped)
	require.ErrorIs(t, err, auditlog.ErrDropped)
	for _, node := range f.listWithJoinedNodes() {
		require.NotNil(t, node.getLateAttempt(waiting))
	}
	f.castLateBallots(waiting, fourApprove)
	f.restartFromSnapshot()
	require.NoError(t, f.PruneSnapshots(f.GetCommitIndex()))
	require.Nil(t, f.getLateAttempt(waiting))
}
