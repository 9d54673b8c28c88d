package finalization

import (
	"cmp"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/ledger/histories"
	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// From rules version 5, the commits of a history take effect in the order of their decisions. The hold of each
// follows from its ballots and from the decisions before it, whenever those have been finalized.

// reviewCommit adds the holds that follow from prior to the review of the ballots.
func (f *Finalizer) reviewCommit(decided *claim.Decision, input decision.Input, policy *checker.Policy, prior histories.Prior) decision.Review {
	rule := f.state.RulesByEpoch[decided.MembershipEpoch]
	review := rule.ReviewCommit(decided, input, policy)
	// An approval without an amount needs a person in any case.
	if input.KeepsAllBallots {
		prior.HasOpenDissent = prior.HasLastingDissent || review.IsDisputedEarlier || prior.HasOpenDissent && !review.IsConfirmed
	} else if prior.ClosableAborts != nil {
		prior.HasOpenDissent = !review.IsConfirmed || !rule.ReviewRetry(&review, f.buildRepeatedAborts(prior.ClosableAborts, decided.MembershipEpoch), input, policy)
	}
	effective := *decided
	if review.IsComplete {
		effective.PayoutCents = &review.Form.PayoutCents
	}
	review.Hold = cmp.Or(review.Hold, prior.FindHold(&effective))
	return review
}

// ApplyReview completes decided, which is the record of open, with its hold, waivers and ballots.
func (f *Finalizer) ApplyReview(decided *claim.Decision, open *tally.Tally, input decision.Input, prior histories.Prior) {
	if !decided.IsCommit() {
		if decided.Waived = input.ListWaivers(); decided.KeepsAllBallots() {
			describeAttempt(decided.Ballots, open, prior)
		}
		return
	}
	input.Aborts = prior.RepeatedAborts
	input.ExcludeFormerVoters(replicaset.Set(open.Input.ExcludedMask))
	decided.Waived = input.ListWaivers()
	review := f.reviewCommit(decided, input, open.Policy, prior)
	if decided.Hold = review.Hold; prior.HasWaitingCommit {
		decided.Hold = claim.AwaitingBallots
	} else if !review.IsOpen() {
		return
	}
	if decided.Hold == claim.AwaitingBallots && decided.FollowsDissent {
		decided.QueueCause = prior.QueueCause
	}
	decided.Ballots = decision.ExtractOpenBallots(input, review)
	describeAttempt(decided.Ballots, open, prior)
	if timeout := open.Policy.GetReleaseTimeout(); timeout != 0 && review.Missing|review.MissingEarlier != 0 {
		decided.Ballots.ReleaseDeadlineMilliseconds = f.state.OrderingMs + timeout.Milliseconds()
	}
}

// describeAttempt sets the members of ballots that late votes and later reviews need.
func describeAttempt(ballots *claim.Ballots, open *tally.Tally, prior histories.Prior) {
	ballots.Subject, ballots.RepeatedAttempts = open.Subject, prior.RepeatedAttempts
	ballots.FollowsLastingDissent, ballots.OpenPredecessorIndex = prior.FollowsLastingDissent, prior.OpenPredecessorIndex
}

// buildRepeatedAborts prepares aborts for decision.Rule.ReviewRetry, with a commit of commitEpoch. Each answer keeps the family
// in which it was cast, so neither the removal of a replica nor its move to another family ends a contest.
func (f *Finalizer) buildRepeatedAborts(aborts []*claim.Decision, commitEpoch uint32) (repeated []decision.RepeatedAbort) {
	for _, aborted := range aborts {
		merged, abortReplicas := cluster.Membership{Replicas: f.state.ListEpochReplicas(commitEpoch)}, f.state.ListEpochReplicas(aborted.MembershipEpoch)
		for _, answer := range aborted.Ballots.Answers {
			merged.Replicas[answer.Replica] = abortReplicas[answer.Replica]
		}
		repeated = append(repeated, decision.RepeatedAbort{Answers: aborted.Ballots.Answers, Families: decision.GroupFamilies(merged.GetFamilyIndexes())})
	}
	return repeated
}
