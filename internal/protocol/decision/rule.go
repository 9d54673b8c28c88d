package decision

import (
	"fmt"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// SupportMargin is the number of active supporters beyond t+1 that settle a contest in package legacy. Rule ignores it.
type SupportMargin uint64

// Input is the state of one tally.
type Input struct {
	// Ballots is indexed by replica.
	Ballots []Ballot
	// Expired is true once a quorum of watermarks has passed the attempt.
	Expired       bool
	SupportMargin SupportMargin
	Waivers       Waivers
	// KeepsAllBallots is true from rules version 6. An abstention is then a possible dissent.
	KeepsAllBallots bool
	// Aborts holds the attempts that a commit repeats, oldest first. It needs KeepsAllBallots, and does not affect Evaluate.
	Aborts []AbortedAttempt
}

// Result is the outcome of one attempt.
type Result struct {
	Outcome claim.Outcome
	// Form is complete for a semantic commit, and holds only the verdict for a verdict commit.
	Form        claim.Form
	AbortReason claim.AbortReason
	// Supporters is in ascending order, and empty for an abort.
	Supporters []int
}

// Evaluator is what the rules of all versions have in common. Package legacy implements it for those before 5.
type Evaluator interface {
	Evaluate(input Input, policy *checker.Policy, facts *claim.Facts) (result Result, certain bool)
	Explain(input Input, result Result, policy *checker.Policy) *claim.Explanation
	ExtractBallots(input Input, decided *claim.Decision) *claim.Ballots
}

// Rule is the decision rule of one committee. It is immutable.
type Rule struct {
	families   Families
	threshold  int
	faultLimit int
	voters     replicaset.Set
	size       int
}

// NewRule returns the rule for a committee, given the family index of each replica, or -1 for one that is no voter. It fails
// if the honest replicas alone could not reach the support threshold.
func NewRule(familyIndexes []int) (*Rule, error) {
	families := GroupFamilies(familyIndexes)
	replicaCount := families.GetVoters().Count()
	if replicaCount == 0 || len(familyIndexes) > cluster.MaxReplicaCount {
		return nil, fmt.Errorf("a committee has 1 to %d replicas, not %d", cluster.MaxReplicaCount, len(familyIndexes))
	}
	threshold := ComputeThreshold(families)
	if quorum := cluster.ComputeQuorum(replicaCount); threshold > quorum {
		return nil, fmt.Errorf("the support threshold %d exceeds the quorum %d: among %d replicas, a family may have at most %d",
			threshold, quorum, replicaCount, quorum-cluster.ComputeFaultLimit(replicaCount)-1)
	}
	return &Rule{
		families: families, threshold: threshold, faultLimit: cluster.ComputeFaultLimit(replicaCount), voters: families.GetVoters(), size: len(familyIndexes),
	}, nil
}

// ComputeThreshold returns t = max((n+f)/2 + 1, f+d+1), where d is the largest family's size.
func ComputeThreshold(families Families) int {
	replicaCount, divergenceBudget := 0, 0
	for _, members := range families {
		replicaCount += members.Count()
		divergenceBudget = max(divergenceBudget, members.Count())
	}
	faultLimit := cluster.ComputeFaultLimit(replicaCount)
	return max((replicaCount+faultLimit)/2+1, faultLimit+divergenceBudget+1)
}

// GetThreshold returns t, the number of supporters that every commit has at least.
func (r *Rule) GetThreshold() int { return r.threshold }

// GetVoters returns the replicas whose ballots count.
func (r *Rule) GetVoters() replicaset.Set { return r.voters }

// GetSize returns the length of Input.Ballots.
func (r *Rule) GetSize() int { return r.size }

// GetFaultLimit returns f.
func (r *Rule) GetFaultLimit() int { return r.faultLimit }

// GetFamilies returns the committee's families, which the caller must not modify.
func (r *Rule) GetFamilies() Families { return r.families }

// GetRequiredSupport returns the number of supporters that a semantic commit of payoutCents needs.
func (r *Rule) GetRequiredSupport(policy *checker.Policy, payoutCents int64) int {
	return max(r.threshold, FindTier(policy, payoutCents).Supporters)
}

// FindTier returns the most demanding tier that applies to payoutCents, or the zero value.
func FindTier(policy *checker.Policy, payoutCents int64) claim.TierRequirement {
	var strictest claim.TierRequirement
	for _, tier := range policy.GetTiers() {
		if payoutCents > tier.AboveCents && tier.Supporters > strictest.Supporters {
			strictest = claim.TierRequirement{AboveCents: tier.AboveCents, Supporters: tier.Supporters}
		}
	}
	return strictest
}
