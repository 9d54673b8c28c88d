package legacy

import (
	"slices"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// partialTally bounds what the remaining ballots of a tally can change. Dissent is never erased, so they
// can add supporters and contests, and only first ballots can settle a contest.
type partialTally struct {
	*Rule
	ballots []decision.Ballot
	votes   tally
	// cast includes the first ballots of the replicas whose second ballot is awaited.
	cast replicaset.Set
}

func (r *Rule) newPartialTally(input decision.Input, votes tally) partialTally {
	created := partialTally{Rule: r, ballots: input.Ballots, votes: votes}
	for replica := range input.Ballots {
		created.cast.SetMember(replica, input.Ballots[replica].Cast && input.Ballots[replica].Status != decision.Excluded)
	}
	return created
}

// isWeakerOutcomeCertain reports whether the cast ballots yield a verdict commit or an abort
// whose verdict or reason no awaited ballot can change, and no further second ballot can be requested.
func (o *partialTally) isWeakerOutcomeCertain(policy *checker.Policy) bool {
	return o.isVerdictOrReasonCertain() && !o.hasViableForm(policy)
}

func (o *partialTally) isVerdictOrReasonCertain() bool {
	verdict, supporters := o.votes.findLeadingVerdict()
	if supporters.Count() >= o.threshold {
		candidate := decision.NewVerdictCandidate(o.ballots, o.votes.getAnswered(), verdict)
		return !o.isContested(&candidate, o.votes) || o.staysContested(decision.NewVerdictCandidate(o.ballots, o.cast, verdict))
	}
	return (supporters|o.votes.awaited).Count() < o.threshold &&
		((o.votes.getAnswered()|o.votes.awaited).Count() < o.threshold || o.countCastAnswers() >= o.threshold)
}

func (o *partialTally) countCastAnswers() (answerCount int) {
	for replica := range o.cast.All() {
		if o.ballots[replica].GetLastForm().Verdict != claim.NoVerdict {
			answerCount++
		}
	}
	return answerCount
}

// hasViableForm reports whether some form can still commit or start a revote. A window that starts at a
// cast amount holds every cast ballot of the windows that start between it and the next lower one, so those
// windows and a form without any ballot cover all forms.
func (o *partialTally) hasViableForm(policy *checker.Policy) bool {
	if o.isViable(decision.NewCandidate(o.ballots, o.cast, policy, func(*claim.Form) bool { return false }), o.threshold) {
		return true
	}
	for replica := range o.cast.All() {
		for _, lowest := range o.ballots[replica].GetForms() {
			minMedianCents := lowest.PayoutCents - policy.GetWindowWidth(lowest.PayoutCents)
			if lowest.Verdict == claim.NoVerdict {
				continue
			}
			candidate, requiredCount := decision.NewWindowCandidate(o.ballots, o.cast, lowest, policy), o.current.GetRequiredSupport(policy, minMedianCents)
			if o.isViable(candidate, requiredCount) || o.canCommitWithoutAgreeingDissent(candidate, lowest, requiredCount, policy) {
				return true
			}
		}
	}
	return false
}

// isViable applies the conditions of SelectRevoters, which those of a commit imply, to the best case for candidate.
func (o *partialTally) isViable(candidate decision.Candidate, requiredCount int) bool {
	potential := candidate.Supporters
	for replica := range o.ballots {
		if ballot := &o.ballots[replica]; !ballot.SecondCast && ballot.Status != decision.Excluded {
			potential.Add(replica)
		}
	}
	return (candidate.Supporters|o.votes.awaited).Count() > o.faultLimit && potential.Count() >= requiredCount && !o.staysContested(candidate)
}

// canCommitWithoutAgreeingDissent reports whether candidate, the window from lowest, can reach requiredCount supporters
// and a median that agrees with enough of its rivals to end their contest.
func (o *partialTally) canCommitWithoutAgreeingDissent(candidate decision.Candidate, lowest *claim.Form, requiredCount int, policy *checker.Policy) bool {
	if o.version != version4 || (candidate.Supporters|o.votes.awaited).Count() < requiredCount {
		return false
	}
	amounts := make([]int64, 0, cluster.MaxReplicaCount)
	for replica := range (candidate.Supporters &^ o.votes.awaited).All() {
		amounts = append(amounts, o.ballots[replica].GetLastForm().PayoutCents)
	}
	slices.Sort(amounts)
	widthCents := policy.GetWindowWidth(lowest.PayoutCents)
	minCents, maxCents := lowest.PayoutCents-widthCents, lowest.PayoutCents+widthCents
	// At least castCount of the supporters on each side of the median are cast already.
	if castCount := (requiredCount-1)/2 - o.votes.awaited.Count(); castCount >= 0 {
		minCents, maxCents = amounts[castCount], amounts[len(amounts)-1-castCount]
	}
	candidate.RemoveDissentInRange(*lowest, minCents, maxCents)
	return !o.staysContested(candidate)
}

// staysContested reports whether a contest prevents the commit of candidate even if every awaited ballot supports it.
func (o *partialTally) staysContested(candidate decision.Candidate) bool {
	votes := o.votes
	candidate.FirstSupporters |= votes.awaited &^ o.cast
	votes.awaited = 0
	return o.isContested(&candidate, votes)
}

// IsCommitWithoutRevote reports whether result, which Evaluate returned for input, is a commit that has
// enough supporters without any second ballot, and that no revote could turn into a stronger one.
func (r *Rule) IsCommitWithoutRevote(input decision.Input, result decision.Result, policy *checker.Policy) bool {
	supporterCount := 0
	for _, replica := range result.Supporters {
		if !input.Ballots[replica].SecondCast {
			supporterCount++
		}
	}
	partial := r.newPartialTally(input, newTally(input))
	return supporterCount >= r.getSupportWithoutRevote(policy, result.Form.PayoutCents) &&
		(result.Outcome == claim.SemanticCommit || !partial.hasViableForm(policy))
}

// getSupportWithoutRevote exceeds t, because colluders reach exactly t, and a second ballot may then still contest them.
func (r *Rule) getSupportWithoutRevote(policy *checker.Policy, payoutCents int64) int {
	return max(r.threshold+1, r.current.GetRequiredSupport(policy, payoutCents))
}
