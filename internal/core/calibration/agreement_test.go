package calibration_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/calibration"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/decision/legacy"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const agreementSeedCount = 10_000

// drawBallots returns 13 ballots, of which those in agreeing fit in one window. Up to four liars choose amounts at the edge of
// an agreeing ballot's tolerance, a denial or an abstention. The remaining replicas abstain or give a distant amount.
func drawBallots(random *rand.Rand, agreeingCount int) (ballots []decision.Ballot, agreeing replicaset.Set) {
	ballots = make([]decision.Ballot, 13)
	var lies []claim.Form
	order, hasRevote := random.Perm(len(ballots)), random.IntN(3) == 0
	for position, replica := range order {
		if position == agreeingCount {
			for range 1 + random.IntN(3) {
				cents := ballots[order[random.IntN(agreeingCount)]].Form.PayoutCents
				above, below := newApproval(cents*51/50), newApproval(cents*50/51+1)
				lies = append(lies, []claim.Form{above, above, below, below, fraudDenial, {}}[random.IntN(6)])
			}
		}
		drawForm := func() claim.Form {
			switch {
			case position < agreeingCount:
				return newApproval(399_000 + random.Int64N(7981))
			case position < agreeingCount+4:
				return lies[random.IntN(len(lies))]
			}
			return []claim.Form{{}, newApproval(100_000)}[random.IntN(2)]
		}
		ballots[replica] = decision.Ballot{Cast: true, Form: drawForm()}
		if hasRevote && random.IntN(3) == 0 {
			ballots[replica].SecondCast, ballots[replica].SecondForm = true, drawForm()
		}
		agreeing.SetMember(replica, position < agreeingCount)
	}
	return ballots, agreeing
}

// scoreBallots decides ballots without those of lateReplicas, and observes all of them in a state with a random support margin and
// frequent blockers, whose sums are 0. From rules version 5, it removes the second ballots.
// charged holds the replicas that any score then counts, as a member of a pair too.
func (c *committee) scoreBallots(t *testing.T, random *rand.Rand, ballots []decision.Ballot, policy *checker.Policy, lateReplicas ...int) (result decision.Result, charged replicaset.Set) {
	before, after := &wire.CalibrationState{}, &wire.CalibrationState{}
	require.NoError(t, before.UnmarshalVT(c.Encode()))
	before.Codivergent = random.IntN(2) == 0
	blockerShare := float64(random.IntN(3)) / 2
	var votes []calibration.Observation
	for replica := range ballots {
		ballot := &ballots[replica]
		if c.rulesVersion >= 5 {
			ballot.SecondCast, ballot.SecondForm = false, claim.Form{}
		}
		before.Replicas[replica].FrequentBlocker = random.Float64() < blockerShare
		votes = append(votes, calibration.Observation{Cast: true, Form: ballot.Form, SecondForm: ballot.SecondForm})
	}
	state := c.restoreState(t, wire.Encode(before))
	rule, err := decision.NewRule(c.membership.GetFamilyIndexes())
	require.NoError(t, err)
	timely := slices.Clone(ballots)
	for _, replica := range lateReplicas {
		timely[replica] = decision.Ballot{}
	}
	result, _ = legacy.SelectRule(rule, c.rulesVersion).Evaluate(decision.Input{Ballots: timely, SupportMargin: state.GetSupportMargin()}, policy, &claim.Facts{Terms: claim.Terms{
		LossDate: "2027-01-03", ClaimedCents: 500_000,
		Coverage: claim.Coverage{LimitCents: 500_000, EffectiveFrom: "2027-01-01", EffectiveTo: "2027-12-31"},
	}})
	for replica := range votes {
		votes[replica].AgreesWithCommit = result.Outcome == claim.SemanticCommit && decision.Agree(&votes[replica].Form, &result.Form, policy)
	}

	state.Observe(votes, policy, unvotedTallies(0))
	require.NoError(t, after.UnmarshalVT(state.Encode()))
	for index, replica := range after.Replicas {
		if replica.DivergentCount > 0 || slices.Max(replica.DetectorSums) > 0 {
			charged.Add(index)
		}
		for partner, sum := range replica.PartnerSums {
			if sum > 0 {
				charged = charged.With(index).With(partner)
			}
		}
	}
	return result, charged
}

func TestNoScoreCountsAReplicaThatAgreesWithTheCommit(t *testing.T) {
	c, policy, nonSupporterCount := newCommittee(t, "{seed: 1}"), checker.GetDefaultPolicy(), 0
	for seed := range uint64(agreementSeedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		ballots, _ := drawBallots(random, 7+random.IntN(5))
		// The property also holds if the honest amounts exceed one window.
		for range random.IntN(2) * 8 {
			ballots[random.IntN(len(ballots))].Form = newApproval(394_000 + random.Int64N(18_000))
		}
		result, charged := c.scoreBallots(t, random, ballots, policy)
		for replica, ballot := range ballots {
			if result.Outcome == claim.SemanticCommit && decision.Agree(&ballot.Form, &result.Form, policy) && decision.Agree(ballot.GetLastForm(), &result.Form, policy) {
				require.False(t, charged.Contains(replica), "seed %d, replica %d", seed, replica)
				if !slices.Contains(result.Supporters, replica) {
					nonSupporterCount++
				}
			}
		}
	}
	require.Positive(t, nonSupporterCount)
}

func TestNoScoreCountsHonestReplicasThatAgreeWithEachOther(t *testing.T) {
	c, outcomes := newCommittee(t, "{seed: 1}"), map[claim.Outcome]bool{}
	for seed := range uint64(agreementSeedCount) {
		random := rand.New(rand.NewPCG(seed, 1))
		ballots, agreeing := drawBallots(random, 6+random.IntN(6))
		result, charged := c.scoreBallots(t, random, ballots, checker.GetDefaultPolicy())
		require.Zero(t, charged&agreeing, "seed %d, outcome %s", seed, result.Outcome)
		outcomes[result.Outcome] = true
	}
	require.Len(t, outcomes, 3)
}

// An exemption in calibration alone would let liars at the edge of the tolerance block claims without any limit.
func TestLiarsThatBlockNineAgreeingReplicasAreCharged(t *testing.T) {
	c, blockedCount := newCommittee(t, "{seed: 1}"), 0
	for seed := range uint64(agreementSeedCount) {
		random := rand.New(rand.NewPCG(seed, 2))
		ballots, agreeing := drawBallots(random, 9+random.IntN(3))
		if result, charged := c.scoreBallots(t, random, ballots, checker.GetDefaultPolicy()); result.Outcome != claim.SemanticCommit {
			require.NotZero(t, charged&^agreeing, "seed %d, outcome %s", seed, result.Outcome)
			blockedCount++
		}
	}
	require.Positive(t, blockedCount)
}

func TestOnlyLiarsAreChargedForBlockingAPayoutOfATier(t *testing.T) {
	policy, err := checker.ParsePolicy(bytes.Replace(checker.GetDefaultPolicy().GetDocument(), []byte(`"tiers":[`), []byte(`"tiers":[{"above_cents": 200000, "supporters": 10}`), 1))
	require.NoError(t, err)
	c, blockedCount := newCommittee(t, "{seed: 1}"), 0
	for seed := range uint64(agreementSeedCount) {
		random := rand.New(rand.NewPCG(seed, 3))
		ballots, agreeing := drawBallots(random, 9+random.IntN(3))
		if seed%2 == 0 {
			// The two liars agree with only the highest honest amounts, which can include the median of a window of nine.
			agreeing = 0
			lie := newApproval((399_000 + random.Int64N(2000)) * 51 / 50)
			for position, replica := range random.Perm(len(ballots)) {
				if ballots[replica] = (decision.Ballot{Cast: true, Form: lie}); position >= 2 {
					ballots[replica].Form = newApproval(399_000 + random.Int64N(2000))
					agreeing.Add(replica)
				}
			}
		}
		result, charged := c.scoreBallots(t, random, ballots, policy)
		require.Zero(t, charged&agreeing, "seed %d, outcome %s", seed, result.Outcome)
		if result.Outcome != claim.SemanticCommit && agreeing.Count() >= 10 {
			require.NotZero(t, charged, "seed %d, outcome %s", seed, result.Outcome)
			blockedCount++
		}
	}
	require.Positive(t, blockedCount)
}
