package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/record"
)

var depreciatedApproval = claim.Form{Verdict: claim.Approve, PayoutCents: approval.PayoutCents, ReasonCodes: []string{"COVERED_LOSS", "DEPRECIATION_APPLIED"}}

// scriptedAttempt holds the answer of each replica. A nil answer is never cast.
type scriptedAttempt [replicaCount]*claim.Form

// historyScript is a claim that is retried after each abort and amended after each commit.
type historyScript struct {
	attempts  [3]scriptedAttempt
	authority claim.Authority
}

// attemptEffect is what a decision means for the payer and for the review queue.
type attemptEffect struct {
	Outcome     claim.Outcome
	Verdict     claim.Verdict
	AbortReason claim.AbortReason
	Hold        claim.Hold
	Ballots     *claim.Ballots
}

// drawHistoryScript draws amounts within one tolerance, on both sides of the tier and of the payout limit.
func drawHistoryScript(random *rand.Rand) (script historyScript) {
	if random.IntN(4) == 0 {
		script.authority.MaxPayoutCents = new(approval.PayoutCents)
	}
	others := []*claim.Form{&denial, &denial, &lowerApproval, &abstention, &abstention, nil, &depreciatedApproval}
	for index := range script.attempts {
		otherPercent, higherPercent := 10+10*random.IntN(5), 50*random.IntN(3)
		for replica := range replicaCount {
			form := &approval
			if random.IntN(100) < otherPercent {
				form = others[random.IntN(len(others))]
			} else if random.IntN(100) < higherPercent {
				form = &higherApproval
			}
			script.attempts[index][replica] = form
		}
	}
	return script
}

// executeInRandomOrder casts the ballots of script one at a time, between reports that end the
// answer window and that make replicas unreachable. The attempt expires once the ledger needs no scripted ballot.
func (f *fixture) executeInRandomOrder(subject claim.Digest, script scriptedAttempt, random *rand.Rand) {
	for {
		voters := slices.DeleteFunc(listRange(0, replicaCount), func(replica int) bool {
			return !f.NeedsVote(subject, replica) || script[replica] == nil
		})
		if len(voters) == 0 {
			break
		}
		if random.IntN(12) == 0 {
			f.executeReports(nineReplicas, &wire.Report{
				RevoteWatermark: f.GetAdmissionCount(), WindowWatermark: f.GetAdmissionCount() * random.Uint64N(2), UnreachableMask: fourReplicasMask & random.Uint64(),
			})
			continue
		}
		voter := voters[random.IntN(len(voters))]
		require.Empty(f.t, f.executeRound([]int{voter}, f.encodePinnedVote(subject, *script[voter])).Revotes)
	}
	if f.IsOpen(subject) {
		f.executeWatermarks(nineReplicas, f.GetAdmissionCount())
	}
}

// executeHistoryScript also returns the payout of each decision.
func (f *fixture) executeHistoryScript(originalID string, script historyScript, random *rand.Rand) (effects []attemptEffect, payouts []int64) {
	next := newClaim(originalID, 1)
	for index, attempt := range script.attempts {
		submission := f.newSubmission(next)
		submission.TokenName = claim.FormatToken("intake", script.authority)
		f.executeInRandomOrder(f.executeSubmissions(submission).Admitted[0].Subject, attempt, random)
		state := f.getState(next.ID)
		require.Nil(f.t, state.LatestLateDissentRecordIndex, "the ledger has accepted a contesting ballot after the commit")
		decided := f.verifyAudit(*state.LatestRecordIndex).Result.Decision
		cents, _ := decided.GetProposedCents()
		effects, payouts = append(effects, attemptEffect{decided.Outcome, decided.Verdict, decided.AbortReason, decided.Hold, decided.Ballots}), append(payouts, cents)
		if next = newClaim(next.ID, next.Attempt+1); decided.IsCommit() {
			next = newClaim(fmt.Sprint(originalID, "~", index), 1)
		}
	}
	return effects, payouts
}

func checkBallotOrders(t *testing.T, firstSeed, endSeed uint64) {
	for seed := firstSeed; seed < endSeed; seed++ {
		random := rand.New(rand.NewPCG(seed, 0))
		script, tierSupporters := drawHistoryScript(random), 9+random.IntN(5)
		var effects [2][]attemptEffect
		var payouts [2][]int64
		for order := range effects {
			f := newFixtureWithRules(t, 4)
			f.setTier(approval.PayoutCents, tierSupporters)
			effects[order], payouts[order] = f.executeHistoryScript("A", script, random)
		}
		require.Equal(t, effects[0], effects[1], "seed %d", seed)
		require.Equal(t, payouts[0], payouts[1], "seed %d", seed)
	}
}

func (f *fixture) setTier(aboveCents int64, supporterCount int) {
	tiers := fmt.Sprintf(`"tiers":[{"above_cents":%d,"supporters":%d}]`, aboveCents, supporterCount)
	f.executeCommand(record.AdminCommand{Action: record.ActionSetPolicy, Policy: editDefaultPolicy(`"tiers":[]`, tiers)})
	require.Len(f.t, f.GetPolicy().GetTiers(), 1)
}

func TestBallotOrderDoesNotChangeTheEffectOfADecision(t *testing.T) {
	checkBallotOrders(t, 0, 15)
}

func TestBallotOrderDoesNotChangeTheEffectOfADecisionOnManySeeds(t *testing.T) {
	selection.SkipUnlessSelected(t)
	const partSize = 250
	for part := range uint64(4) {
		t.Run(fmt.Sprint(part), func(t *testing.T) {
			t.Parallel()
			checkBallotOrders(t, part*partSize, (part+1)*partSize)
		})
	}
}

// Each test casts the ballots of early, ends the answer window with four replicas unreachable, and casts those of late.
func TestLastBallotsCount(t *testing.T) {
	for name, test := range map[string]struct{ early, late, expectedCause string }{
		"contest":                     {nineApprove, fourDeny, "contested"},
		"split verdict":               {"DD-AD-A.AA.AA", ".......D..D", "split_verdict"},
		"denials after failed checks": {".---.--.--.--", fourDeny, "insufficient_votes"},
		"median above a tier":         {"AAAAAHHHH.H..", ".........D.HD", "verdict_commit"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureWithRules(t, 4)
			f.setTier(approval.PayoutCents, 12)
			subject := f.admitClaim("A", 1)
			f.castBallots(subject, test.early)
			f.executeReports(nineReplicas, &wire.Report{WindowWatermark: 1, UnreachableMask: fourReplicasMask})
			require.Equal(t, 1, f.GetUndecidedCount())
			f.restartFromSnapshot()
			f.castBallots(subject, test.late)
			f.executeWatermarks(nineReplicas, 1)
			f.requireHistory("A", 0, test.expectedCause)
			if !f.getState("A").Attempts[0].Committed {
				f.decidePattern("A", allApprove)
				f.requireHistory("A", 0, "earlier_dissent")
			}
		})
	}
}

func TestRetryAwaitsTheBallotsThatKeepTheDissentOpen(t *testing.T) {
	f := newFixtureWithRules(t, 4)
	f.decidePattern("A", "DAAA-AA-AA-A-")
	subject := f.admitClaim("A", 2)
	f.castBallots(subject, "AAAA.AA.AA.AA")
	f.executeReports(nineReplicas, &wire.Report{WindowWatermark: 2})
	f.castBallots(subject, "....D..D..D")
	f.requireHistory("A", 0, "earlier_dissent")
}

func TestAmendmentBehindAnUndecidedClaimCountsTheBallotsOfReplicasThatWereAbsent(t *testing.T) {
	f := newFixtureWithRules(t, 4)
	f.executeReports(nineReplicas, &wire.Report{UnreachableMask: fourReplicasMask, AbsentMask: fourReplicasMask})
	original, amendment := f.admitClaim("A", 1), f.admitClaim("A~1", 1)
	f.castBallots(amendment, nineApprove)
	f.executeReports(nineReplicas, &wire.Report{})
	require.True(t, f.NeedsVote(amendment, fourReplicas[0]))
	f.castBallots(amendment, fourDeny)
	f.castBallots(original, allApprove)
	require.Equal(t, claim.Contested, f.verifyAudit(1).Result.Decision.AbortReason)
	require.Zero(t, f.GetOpenCount())
}

func TestExpiryWithTwoAnswersIsNoDisagreement(t *testing.T) {
	for version, expected := range map[uint32]claim.AbortReason{2: claim.SplitVerdict, 3: claim.SplitVerdict, 4: claim.InsufficientVotes} {
		f := newFixtureWithRules(t, version)
		f.castBallots(f.admitClaim("A", 1), "AD----")
		f.executeWatermarks(nineReplicas, 1)
		require.Equal(t, expected, f.verifyAudit(0).Result.Decision.AbortReason, version)
	}
}

func TestDenialsForDifferentReasonsContestAnApproval(t *testing.T) {
	for version, expected := range map[uint32]claim.Outcome{3: claim.SemanticCommit, 4: claim.Abort} {
		f := newFixtureWithRules(t, version)
		f.decidePattern("A", "DAAAEAA-AA-AA")
		require.Equal(t, expected, f.verifyAudit(0).Result.Decision.Outcome, version)
	}
}

func TestBallotOrderDoesNotDecideHowManyDisputedClaimsArePaid(t *testing.T) {
	const approvals, denials, claimCount = ".AAA.AA.AAAAA", "D...D..D", 20
	for name, patterns := range map[string][]string{
		"denials first": {denials, approvals}, "denials last": {approvals, denials}, "one expiry for all": {approvals, "D...D"},
	} {
		f := newFixtureWithRules(t, 4)
		var subjects []claim.Digest
		for index := range claimCount {
			subjects = append(subjects, f.admitClaim(fmt.Sprint("C", index), 1))
			f.castBallots(subjects[index], patterns[0])
		}
		f.restartFromSnapshot()
		for _, subject := range subjects {
			f.castBallots(subject, patterns[1])
		}
		f.executeWatermarks(nineReplicas, claimCount)
		counts := map[claim.Outcome]int{}
		for _, entry := range f.listEntries() {
			if entry.Decision != nil {
				counts[entry.Decision.Outcome]++
			}
		}
		require.Equal(t, map[claim.Outcome]int{claim.SemanticCommit: 11, claim.Abort: claimCount - 11}, counts, name)
	}
}

func TestBallotOrderDoesNotDecideWhetherAnAmendmentIsHeld(t *testing.T) {
	for early, late := range map[string]string{"...AAAAHHHHHH": "AAA", "AAAAAAAHHH": "..........HHH"} {
		f := newFixtureWithRules(t, 4)
		subject := f.admitClaim("A", 1)
		f.castBallots(subject, early)
		require.Equal(t, late == "AAA", f.GetUndecidedCount() == 1, "only seven equal amounts fix the median")
		f.castBallots(subject, late)
		f.decidePattern("A~1", "AAAAAAAHHHHHH")
		f.requireHistory("A", approval.PayoutCents, "")
	}
}

func TestApprovalsForOtherReasonsDoNotFixThePayout(t *testing.T) {
	f := newFixtureWithRules(t, 4)
	f.setTier(approval.PayoutCents, 12)
	subject := f.admitClaim("A", 1)
	f.executeRound([]int{11, 12}, f.encodePinnedVote(subject, depreciatedApproval))
	f.castBallots(subject, "AAAAAHHHHH")
	require.Equal(t, 1, f.GetUndecidedCount())
	f.castBallots(subject, "..........H")
	f.requireHistory("A", 0, "verdict_commit")
}
