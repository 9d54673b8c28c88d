package legacy

import (
	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// Evaluate returns the outcome, and whether it is certain: whether no awaited ballot can change its type,
// verdict or abort reason. A weaker outcome than a semantic commit also considers the second ballots that could
// still be requested. It is always certain once the tally has expired or no ballot is awaited, and it does
// not allocate unless it is certain.
func (r *Rule) Evaluate(input decision.Input, policy *checker.Policy, facts *claim.Facts) (result decision.Result, certain bool) {
	votes := newTally(input)
	verdict, verdictSupporters := votes.findLeadingVerdict()
	// maxSupporters is an upper bound on the cast supporters of a commit that awaited ballots could complete.
	maxSupporters := verdictSupporters
	if verdictSupporters.Count() >= r.threshold {
		var grouping decision.Grouping
		grouping.Build(input.Ballots, votes.getAnswered(), policy)
		form, supporters := r.findCommittedForm(input.Ballots, votes, &grouping, policy, facts, false)
		// An awaited ballot could still move a median.
		if supporters == 0 && votes.awaited == 0 && r.version == version4 {
			form, supporters = r.findCommittedForm(input.Ballots, votes, &grouping, policy, facts, true)
		}
		if supporters != 0 && !r.isVerdictContested(input, votes, verdict) {
			return decision.Result{Outcome: claim.SemanticCommit, Form: form, Supporters: supporters.ListReplicas()}, true
		}
		maxSupporters = grouping.FindLargestWindow()
	}
	if votes.awaited != 0 {
		if r.version != version1 {
			if partial := r.newPartialTally(input, votes); !partial.isWeakerOutcomeCertain(policy) {
				return decision.Result{}, false
			}
			return r.Evaluate(copyWithoutAwaited(input), policy, facts)
		}
		if (maxSupporters | votes.awaited).Count() >= r.threshold {
			return decision.Result{}, false
		}
	}
	if verdictSupporters.Count() >= r.threshold {
		candidate := decision.NewVerdictCandidate(input.Ballots, votes.getAnswered(), verdict)
		if !r.isContested(&candidate, votes) && policy.CheckVerdict(facts, verdict) == nil {
			return decision.Result{Outcome: claim.VerdictCommit, Form: claim.Form{Verdict: verdict}, Supporters: verdictSupporters.ListReplicas()}, true
		}
		if votes.awaited != 0 {
			return decision.Result{}, false
		}
	}
	return r.buildAbort(votes, verdictSupporters), true
}

// findCommittedForm returns the form of the semantic commit with its supporters, which are empty if there is none.
// With exemptsAgreeing, a ballot that agrees with a window's median does not contest that window.
func (r *Rule) findCommittedForm(ballots []decision.Ballot, votes tally, grouping *decision.Grouping, policy *checker.Policy, facts *claim.Facts, exemptsAgreeing bool) (form claim.Form, supporters replicaset.Set) {
	for _, window := range grouping.GetWindows() {
		if window.Count() <= supporters.Count() || window.Count() < r.threshold {
			continue
		}
		candidate, median := decision.NewFormCandidate(ballots, votes.getAnswered(), window, policy), *ballots[grouping.FindMedian(window)].GetLastForm()
		if exemptsAgreeing {
			candidate.RemoveAgreeingDissent(&median)
		}
		if r.isContested(&candidate, votes) {
			continue
		}
		if window.Count() >= r.current.GetRequiredSupport(policy, median.PayoutCents) && policy.Check(facts, median) == nil {
			supporters, form = window, median
		}
	}
	return form, supporters
}

// isVerdictContested reports whether a contest of verdict prevents a semantic commit. Rivals with different reason
// codes or amounts contest no form, so before rules version 4 it never does.
func (r *Rule) isVerdictContested(input decision.Input, votes tally, verdict claim.Verdict) bool {
	candidate := decision.NewVerdictCandidate(input.Ballots, votes.getAnswered(), verdict)
	return r.version == version4 && r.isContested(&candidate, votes)
}

// isContested reports whether a contest prevents the commit of candidate, or would if every awaited
// replica joined a rival answer.
func (r *Rule) isContested(candidate *decision.Candidate, votes tally) bool {
	if surplus := (candidate.FirstSupporters & votes.active).Count() - r.threshold; surplus > 0 && decision.SupportMargin(surplus) > votes.supportMargin {
		return false
	}
	if awaited := votes.awaited & votes.active; awaited != 0 {
		return r.canContest(votes.ballots, awaited|candidate.GetDissenters()&votes.active)
	}
	return candidate.FindRivals(r.families, votes.active)&votes.active != 0
}

func (r *Rule) buildAbort(votes tally, verdictSupporters replicaset.Set) decision.Result {
	answering := votes.getAnswered() | votes.awaited
	if r.version != version4 {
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
	return decision.Result{Outcome: claim.Abort, AbortReason: reason}
}

// canContest reports whether two of replicas are of different families and not correlated.
func (r *Rule) canContest(ballots []decision.Ballot, replicas replicaset.Set) bool {
	for _, members := range r.families {
		for replica := range (replicas & members).All() {
			for other := range (replicas &^ members).All() {
				if !decision.AreCorrelated(ballots, replica, other) {
					return true
				}
			}
		}
	}
	return false
}
