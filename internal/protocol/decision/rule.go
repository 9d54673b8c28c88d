package decision

import (
	"fmt"
	"slices"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// SupportMargin is the number of active supporters that a contested candidate needs beyond t+1.
type SupportMargin uint64

// Variant selects the behavior of a rules version.
type Variant uint8

const (
	// WithSupportMargin is rules version 4, in which enough supporters settle a contest.
	WithSupportMargin Variant = iota
	// WithoutRevotes is rules version 1. It decided a weaker outcome once its type was certain on first ballots.
	WithoutRevotes
	// WithContestedRevotes is rules version 2. It also starts a revote for a contested form that lacks one supporter.
	WithContestedRevotes
	// WithOverdueAnswers is rules version 3. Like the earlier ones, it counts the ballots that were missing
	// at the expiry as answers when it chooses the abort reason.
	WithOverdueAnswers
	// WithFinalization is the rule since rules version 5, in which every contest counts.
	WithFinalization
)

// SelectVariant returns the variant of rulesVersion, which is 0 in a record of version 1.
func SelectVariant(rulesVersion uint32) Variant {
	switch rulesVersion {
	case 0:
		return WithoutRevotes
	case 2:
		return WithContestedRevotes
	case 3:
		return WithOverdueAnswers
	case 4:
		return WithSupportMargin
	}
	return WithFinalization
}

// Input is the state of one tally.
type Input struct {
	// Ballots is indexed by replica.
	Ballots []Ballot
	// Expired is true once a quorum of watermarks has passed the attempt.
	Expired       bool
	SupportMargin SupportMargin
	Variant       Variant
	Waivers       Waivers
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

// Rule is the decision rule of one committee. It is immutable.
type Rule struct {
	families   Families
	threshold  int
	faultLimit int
}

// NewRule returns the rule for a committee, given the family index of each replica. It fails
// if the honest replicas alone could not reach the support threshold.
func NewRule(familyIndexes []int) (*Rule, error) {
	replicaCount := len(familyIndexes)
	if replicaCount == 0 || replicaCount > cluster.MaxReplicaCount {
		return nil, fmt.Errorf("a committee has 1 to %d replicas, not %d", cluster.MaxReplicaCount, replicaCount)
	}
	families := GroupFamilies(familyIndexes)
	threshold := ComputeThreshold(families)
	if quorum := cluster.ComputeQuorum(replicaCount); threshold > quorum {
		return nil, fmt.Errorf("the support threshold %d exceeds the quorum %d: among %d replicas, a family may have at most %d",
			threshold, quorum, replicaCount, quorum-cluster.ComputeFaultLimit(replicaCount)-1)
	}
	return &Rule{families: families, threshold: threshold, faultLimit: cluster.ComputeFaultLimit(replicaCount)}, nil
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

// Evaluate returns the outcome, and whether it is certain: whether no awaited ballot can change its type,
// verdict or abort reason. A weaker outcome than a semantic commit also considers the second ballots that could
// still be requested. It is always certain once the tally has expired or no ballot is awaited, and it does
// not allocate unless it is certain.
func (r *Rule) Evaluate(input Input, policy *checker.Policy, facts *claim.Facts) (result Result, certain bool) {
	if input.Variant == WithFinalization {
		return r.newAssessor(input, policy).selectOutcome(facts)
	}
	votes := newTally(input)
	verdict, verdictSupporters := votes.findLeadingVerdict()
	// maxSupporters is an upper bound on the cast supporters of a commit that awaited ballots could complete.
	maxSupporters := verdictSupporters
	if verdictSupporters.Count() >= r.threshold {
		var grouping Grouping
		grouping.Build(input.Ballots, votes.getAnswered(), policy)
		form, supporters := r.findCommittedForm(input.Ballots, votes, &grouping, policy, facts, false)
		// An awaited ballot could still move a median.
		if supporters == 0 && votes.awaited == 0 && input.Variant == WithSupportMargin {
			form, supporters = r.findCommittedForm(input.Ballots, votes, &grouping, policy, facts, true)
		}
		if supporters != 0 && !r.isVerdictContested(input, votes, verdict) {
			return Result{Outcome: claim.SemanticCommit, Form: form, Supporters: listReplicas(supporters)}, true
		}
		maxSupporters = grouping.FindLargestWindow()
	}
	if votes.awaited != 0 {
		if input.Variant != WithoutRevotes {
			if partial := r.newPartialTally(input, votes); !partial.isWeakerOutcomeCertain(policy) {
				return Result{}, false
			}
			return r.Evaluate(copyWithoutAwaited(input), policy, facts)
		}
		if (maxSupporters | votes.awaited).Count() >= r.threshold {
			return Result{}, false
		}
	}
	if verdictSupporters.Count() >= r.threshold {
		candidate := NewVerdictCandidate(input.Ballots, votes.getAnswered(), verdict)
		if !r.isContested(&candidate, votes) && policy.CheckVerdict(facts, verdict) == nil {
			return Result{Outcome: claim.VerdictCommit, Form: claim.Form{Verdict: verdict}, Supporters: listReplicas(verdictSupporters)}, true
		}
		if votes.awaited != 0 {
			return Result{}, false
		}
	}
	return r.buildAbort(votes, verdictSupporters, input.Variant), true
}

// findCommittedForm returns the form of the semantic commit with its supporters, which are empty if there is none.
// With exemptsAgreeing, a ballot that agrees with a window's median does not contest that window.
func (r *Rule) findCommittedForm(ballots []Ballot, votes tally, grouping *Grouping, policy *checker.Policy, facts *claim.Facts, exemptsAgreeing bool) (form claim.Form, supporters replicaset.Set) {
	for _, window := range grouping.GetWindows() {
		if window.Count() <= supporters.Count() || window.Count() < r.threshold {
			continue
		}
		candidate, median := NewFormCandidate(ballots, votes.getAnswered(), window, policy), *ballots[grouping.FindMedian(window)].GetLastForm()
		if exemptsAgreeing {
			candidate.RemoveAgreeingDissent(&median)
		}
		if r.isContested(&candidate, votes) {
			continue
		}
		if window.Count() >= r.getRequiredSupport(policy, median.PayoutCents) && policy.Check(facts, median) == nil {
			supporters, form = window, median
		}
	}
	return form, supporters
}

// FindAgreeingReplicas returns the replicas whose answers all agree with one form that has the supporters of its tier and that no contest
// prevents. Those forms include the semantic commit of input, if it has one. grouping holds the answers of input, which awaits no ballot.
func FindAgreeingReplicas(families Families, input Input, grouping *Grouping, policy *checker.Policy) (agreeing replicaset.Set) {
	rule, votes := Rule{families: families, threshold: ComputeThreshold(families)}, newTally(input)
	for _, window := range grouping.GetWindows() {
		if window.Count() < rule.threshold {
			continue
		}
		candidate, median := NewFormCandidate(input.Ballots, votes.getAnswered(), window, policy), input.Ballots[grouping.FindMedian(window)].GetLastForm()
		candidate.RemoveAgreeingDissent(median)
		if window.Count() >= rule.getRequiredSupport(policy, median.PayoutCents) && !rule.isContested(&candidate, votes) {
			agreeing |= votes.getAnswered() &^ candidate.getDissenters()
		}
	}
	return agreeing
}

func (r *Rule) getRequiredSupport(policy *checker.Policy, payoutCents int64) int {
	return max(r.threshold, findTier(policy, payoutCents).Supporters)
}

// isVerdictContested reports whether a contest of verdict prevents a semantic commit. Rivals with different reason
// codes or amounts contest no form, so before rules version 4 it never does.
func (r *Rule) isVerdictContested(input Input, votes tally, verdict claim.Verdict) bool {
	candidate := NewVerdictCandidate(input.Ballots, votes.getAnswered(), verdict)
	return input.Variant == WithSupportMargin && r.isContested(&candidate, votes)
}

// isContested reports whether a contest prevents the commit of candidate, or would if every awaited
// replica joined a rival answer.
func (r *Rule) isContested(candidate *Candidate, votes tally) bool {
	if surplus := (candidate.FirstSupporters & votes.active).Count() - r.threshold; surplus > 0 && SupportMargin(surplus) > votes.supportMargin {
		return false
	}
	if awaited := votes.awaited & votes.active; awaited != 0 {
		return r.families.canContest(candidate.ballots, awaited|candidate.getDissenters()&votes.active)
	}
	return candidate.FindRivals(r.families, votes.active)&votes.active != 0
}

func (r *Rule) buildAbort(votes tally, verdictSupporters replicaset.Set, variant Variant) Result {
	answering := votes.getAnswered() | votes.awaited
	if variant != WithSupportMargin {
		answering |= votes.overdue
	}
	reason := claim.SplitVerdict
	switch {
	case verdictSupporters.Count() >= r.threshold:
		reason = claim.Contested
	case (verdictSupporters | votes.overdue).Count() >= r.threshold:
		reason = claim.Expired
	case answering.Count() < r.threshold:
		reason = claim.InsufficientVotes
	}
	return Result{Outcome: claim.Abort, AbortReason: reason}
}

// findTier returns the most demanding tier that applies to payoutCents, or the zero value.
func findTier(policy *checker.Policy, payoutCents int64) claim.TierRequirement {
	var strictest claim.TierRequirement
	for _, tier := range policy.GetTiers() {
		if payoutCents > tier.AboveCents && tier.Supporters > strictest.Supporters {
			strictest = claim.TierRequirement{AboveCents: tier.AboveCents, Supporters: tier.Supporters}
		}
	}
	return strictest
}

func listReplicas(replicas replicaset.Set) []int {
	return slices.AppendSeq(make([]int, 0, replicas.Count()), replicas.All())
}
