package ledger

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// Both groups span all four families.
var nineReplicas, fourReplicas = []int{1, 2, 3, 5, 6, 8, 9, 11, 12}, []int{0, 4, 7, 10}

const fourReplicasMask = 1<<0 | 1<<4 | 1<<7 | 1<<10

func (f *fixture) executeReports(authors []int, report *wire.Report) Effects {
	return f.executeRound(authors, encodeReportItem(report))
}

// restartFromSnapshot continues on a ledger that has only the encoded state.
func (f *fixture) restartFromSnapshot() {
	_, err := f.SaveSnapshot(nil)
	require.NoError(f.t, err)
	f.restartLedger()
}

func TestDecisionWaitsForAQuorumOfWindowReports(t *testing.T) {
	f := newFixtureWithRules(t, 3)
	f.executeReports(listRange(0, replicaCount), &wire.Report{WindowWatermark: 1 << 60})
	subject := f.admitClaim("A", 1)
	f.executeRound(nineReplicas, f.encodePinnedVote(subject, approval))
	f.round += 100_000
	f.executeReports(nineReplicas[:8], &wire.Report{WindowWatermark: 1, UnreachableMask: fourReplicasMask})
	require.Zero(t, f.GetLogSize(), "neither rounds, nor eight reports, nor a report before the admission end the wait")

	f.restartFromSnapshot()
	f.executeReports(nineReplicas[:8], &wire.Report{})
	require.Equal(t, []claim.Digest{subject}, f.executeReports(nineReplicas[8:], &wire.Report{WindowWatermark: 1}).Decided)
	require.Equal(t, nineReplicas, f.verifyAudit(0).Result.Decision.Supporters)
	require.True(t, f.NeedsVote(subject, 0), "calibration still takes the late votes")
}

// Nine finished ballots leave four replicas, which may all be Byzantine. Five include an honest one.
func TestWaitAfterTheWindowNeedsMoreThanFaultLimitOutstandingBallots(t *testing.T) {
	f := newFixtureWithRules(t, 3)
	slow, uncommittable, withheld := f.admitClaim("A", 1), f.admitClaim("B", 1), f.admitClaim("C", 1)
	f.executeRound(nineReplicas[:4], f.encodePinnedVote(slow, abstention), f.encodePinnedVote(uncommittable, denial), f.encodePinnedVote(withheld, approval))
	f.executeRound(nineReplicas[4:8], f.encodePinnedVote(slow, approval), f.encodePinnedVote(withheld, approval))
	f.executeRound(nineReplicas[4:], f.encodePinnedVote(uncommittable, abstention))
	f.executeRound(nineReplicas[8:], f.encodePinnedVote(withheld, abstention))
	f.executeReports(nineReplicas, &wire.Report{RevoteWatermark: 3})
	require.Equal(t, []claim.Digest{uncommittable}, f.executeReports(nineReplicas, &wire.Report{WindowWatermark: 3}).Decided)
	require.Equal(t, []claim.Digest{withheld}, f.executeRound(nineReplicas[8:], f.encodeSecondBallot(withheld, nineReplicas[8], abstention)).Decided)
	f.executeRound(append([]int{nineReplicas[8]}, fourReplicas...), f.encodePinnedVote(slow, approval))
	require.Equal(t, claim.SemanticCommit, f.verifyAudit(2).Result.Decision.Outcome)
}

// One family's endpoint is down, eight replicas approve, and the last call outlasts the window.
func TestModelOutageDoesNotEndTheWaitForASlowReplica(t *testing.T) {
	f := newFixtureWithRules(t, 3)
	subject := f.admitClaim("A", 1)
	unavailable := newVote(subject, abstention)
	unavailable.AbstentionReason, unavailable.RulesVersion = decision.ReasonModelUnavailable, 3
	f.executeRound(fourReplicas, encodeVoteItem(unavailable))
	f.executeRound(nineReplicas[:8], f.encodePinnedVote(subject, approval))
	f.executeReports(nineReplicas, &wire.Report{RevoteWatermark: 1})
	for _, replica := range fourReplicas {
		f.executeRound([]int{replica}, f.encodeSecondBallot(subject, replica, abstention))
	}
	f.restartFromSnapshot()
	require.Empty(t, f.executeReports(nineReplicas, &wire.Report{WindowWatermark: 1}).Decided)
	f.executeRound(nineReplicas[8:], f.encodePinnedVote(subject, approval))
	require.Equal(t, claim.SemanticCommit, f.verifyAudit(0).Result.Decision.Outcome)
}

func TestUnreachableReplicasDelayOnlyWeakerOutcomes(t *testing.T) {
	for name, finalReport := range map[string]*wire.Report{
		"window": {UnreachableMask: fourReplicasMask, WindowWatermark: 2},
		"absent": {UnreachableMask: fourReplicasMask, AbsentMask: fourReplicasMask},
	} {
		f := newFixtureWithRules(t, 3)
		unanimous, split := f.admitClaim("A", 1), f.admitClaim("B", 1)
		f.executeRound(nineReplicas[:4], f.encodePinnedVote(unanimous, approval), f.encodePinnedVote(split, denial))
		f.executeRound(nineReplicas[4:], f.encodePinnedVote(unanimous, approval), f.encodePinnedVote(split, approval))
		require.Equal(t, []claim.Digest{unanimous}, f.executeReports(nineReplicas, &wire.Report{UnreachableMask: fourReplicasMask}).Decided, name)
		require.Equal(t, record.FaultBudget{Limit: 4, Unresponsive: 4}, f.GetStatus().FaultBudget, name)
		require.True(t, f.IsOpen(unanimous), name)
		require.Equal(t, []claim.Digest{split}, f.executeReports(nineReplicas, finalReport).Decided, name)
		require.Equal(t, claim.SplitVerdict, f.verifyAudit(1).Result.Decision.AbortReason, name)
		require.Equal(t, f.IsOpen(unanimous), f.IsOpen(split), "calibration sees the tallies with and without dissent together")

		f.executeReports(nineReplicas[:1], &wire.Report{})
		require.Empty(t, f.listUnresponsive(), name)
		require.Empty(t, f.executeRound(nineReplicas, f.encodePinnedVote(f.admitClaim("C", 1), approval)).Decided, name)
	}
}

func TestStatusShowsTheNewestReport(t *testing.T) {
	f := newFixture(t, Options{})
	f.round = 5
	f.executeReports([]int{1}, &wire.Report{ModelUnavailable: true, SoftwareVersion: "v2\xff" + strings.Repeat("0", 1000), MaxRulesVersion: 2})
	f.executeReports([]int{2}, &wire.Report{CertificationStalled: true})
	f.executeCommit(f.signDraft(block.Draft{Round: 4, Author: 1, Items: [][]byte{encodeReportItem(&wire.Report{})}}))
	f.restartFromSnapshot()
	status := f.GetStatus()
	require.Equal(t, record.FaultBudget{Limit: 4, Stalled: 1, Unavailable: 1, Remaining: 2}, status.FaultBudget)
	require.Equal(t, "v2"+strings.Repeat("0", f.GetRules().Voting.MaxSoftwareVersionBytes-3), status.Replicas[1].Version)
}

func TestWeakerOutcomesExplainThemselves(t *testing.T) {
	f := newFixture(t, Options{})
	f.executeCommand(record.AdminCommand{
		Action: record.ActionSetPolicy, Policy: editDefaultPolicy(`"tiers":[]`, `"tiers":[{"above_cents":300000,"supporters":13}]`),
	})
	smallApproval := claim.Form{Verdict: claim.Approve, PayoutCents: 100_000, ReasonCodes: approval.ReasonCodes}
	forms := map[byte]claim.Form{'A': approval, 'a': smallApproval, 'D': denial, 'd': {Verdict: claim.Deny, ReasonCodes: []string{"EXCLUDED_PERIL"}}}
	listDissents := func(form claim.Form) (dissents []claim.Dissent) {
		for _, replica := range listRange(9, replicaCount) {
			dissents = append(dissents, claim.Dissent{Replica: replica, Answer: form})
		}
		return dissents
	}
	for ballots, expected := range map[string]claim.Explanation{
		"AAAAAAAAAAAA-": {
			Obstacle: claim.MissedTier, LargestAgreement: 12, Approvals: 12, Missing: 1, Tier: &claim.TierRequirement{AboveCents: 300_000, Supporters: 13},
		},
		"DDDDDDDDDdddd": {
			Obstacle: claim.RivalAnswer, LargestAgreement: 9, Denials: 13, LeadingAnswer: denial, Dissents: listDissents(forms['d']),
			DenialCodes: []claim.VoteCount{{Name: "SUSPECTED_FRAUD", Count: 9}, {Name: "EXCLUDED_PERIL", Count: 4}},
		},
		"aaaaaaaaaDDDD": {
			Obstacle: claim.RivalAnswer, Disagreement: true, LargestAgreement: 9, Approvals: 9, Denials: 4, LeadingAnswer: smallApproval, Dissents: listDissents(denial),
			DenialCodes: []claim.VoteCount{{Name: "SUSPECTED_FRAUD", Count: 4}},
		},
		"aaxxxxxxxxx--": {
			Obstacle: claim.BelowThreshold, LargestAgreement: 2, Approvals: 2, Abstentions: 9, Missing: 2,
			AbstentionReasons: []claim.VoteCount{{Name: "failed_check", Count: 9}},
			FailedRules:       []claim.RuleFailure{{Rule: "ratio", Error: strings.Repeat("e", 256), Count: 9}},
		},
	} {
		subject := f.admitClaim(ballots, 1)
		for replica := range replicaCount {
			vote := newVote(subject, forms[ballots[replica]])
			if ballots[replica] == 'x' {
				vote.AbstentionReason, vote.FailedRule, vote.FailedRuleError = "failed_check", "ratio\xff", strings.Repeat("e", 1000)
			}
			if ballots[replica] != '-' {
				f.executeRound([]int{replica}, encodeVoteItem(vote))
			}
		}
		f.restartFromSnapshot()
		f.executeWatermarks(nineReplicas, f.GetAdmissionCount())
		expected.Threshold = 9
		require.Equal(t, &expected, f.verifyAudit(f.GetLogSize()-1).Result.Decision.Explanation, ballots)
	}
}

// Each of the seven replicas is unheard by another five honest ones, and the Byzantine replicas 0 to 3
// report all seven. The remaining six replicas are no quorum.
func TestDecisionWaitsForAQuorumEvenIfMoreAreReportedUnreachable(t *testing.T) {
	const firstHonest, firstUnheard, honestCount = 4, 6, 9
	f := newFixture(t, Options{})
	for author := range replicaCount {
		var mask uint64
		for peer := firstUnheard; peer < replicaCount; peer++ {
			if author < firstHonest || (peer-author+honestCount)%honestCount >= 4 {
				mask |= 1 << peer
			}
		}
		f.executeReports([]int{author}, &wire.Report{UnreachableMask: mask, AbsentMask: mask})
	}
	require.Equal(t, listRange(firstUnheard, replicaCount), f.listUnresponsive())
	subject := f.admitClaim("A", 1)
	f.executeRound(listRange(0, firstHonest), encodeVote(subject, abstention))
	require.Empty(t, f.executeRound(listRange(firstHonest, firstUnheard), encodeVote(subject, approval)).Decided)
	f.executeRound(listRange(firstUnheard, replicaCount), encodeVote(subject, approval))
	require.Equal(t, claim.SemanticCommit, f.verifyAudit(0).Result.Decision.Outcome)
}

// The ballots arrive one at a time in a random order, and no timer runs out.
func TestEarlyDecisionMatchesTheRuleAppliedToAllBallots(t *testing.T) {
	smallApproval := claim.Form{Verdict: claim.Approve, PayoutCents: 100_000, ReasonCodes: approval.ReasonCodes}
	outcomeCounts, earlyCount, revoteCount := map[claim.Outcome]int{}, 0, 0
	for seed := range uint64(150) {
		f, random := newFixtureWithRules(t, 3), rand.New(rand.NewPCG(seed, 0))
		drawForm := func() claim.Form {
			return []claim.Form{denial, smallApproval, abstention, approval}[min(random.IntN(10), 3)]
		}
		subject := f.admitClaim("A", 1)
		open, ballots := f.tallies.FindBySubject(subject), make([]decision.Ballot, replicaCount)
		for replica := range ballots {
			ballots[replica] = decision.Ballot{Cast: true, Form: drawForm(), SecondCast: true, SecondForm: drawForm()}
		}
		for f.GetLogSize() == 0 {
			switch replica := random.IntN(replicaCount); f.GetNeededOrdinal(subject, replica) {
			case decision.FirstOrdinal:
				f.executeRound([]int{replica}, f.encodePinnedVote(subject, ballots[replica].Form))
			case decision.SecondOrdinal:
				f.executeRound([]int{replica}, f.encodeSecondBallot(subject, replica, ballots[replica].SecondForm))
				revoteCount++
			default:
				require.NotZero(t, open.GetOutstandingMask()&(1<<replicaCount-1), "seed %d: the tally has all ballots and no decision", seed)
			}
		}
		for replica := range ballots {
			if !replicaset.Set(open.RevoteMask).Contains(replica) {
				ballots[replica].SecondCast, ballots[replica].SecondForm = false, claim.Form{}
			}
		}
		expected, _ := f.newExecution().legacy.GetLegacyRule(open).Evaluate(decision.Input{Ballots: ballots}, open.Policy, &open.Facts)
		decided := f.listEntries()[0].Decision
		require.Equal(t, expected.Outcome, decided.Outcome, "seed %d", seed)
		require.Equal(t, expected.Form.Verdict, decided.Verdict, "seed %d", seed)
		outcomeCounts[decided.Outcome]++
		if f.IsOpen(subject) {
			earlyCount++
		}
	}
	require.Len(t, outcomeCounts, 3)
	require.Greater(t, earlyCount, 10)
	require.Greater(t, revoteCount, 10)
}
