package decision

import (
	"slices"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// Review is what the ballots of a tally, timely and late, mean for its commit.
type Review struct {
	// Form is the committed answer, or the one with which the ballots complete an approving verdict commit.
	// It has only a verdict unless IsComplete is set.
	Form       claim.Form
	IsComplete bool
	// IsConfirmed is true if the ballots let the commit set a total.
	IsConfirmed bool
	// Hold is empty if IsConfirmed is set, and for an approval that lacks only an amount.
	Hold claim.Hold
	// Missing includes the ballots that are waived.
	Missing replicaset.Set
	// Dissents holds the answers whose contest keeps the commit from being confirmed.
	Dissents []claim.Dissent
	// Abstainers is set with the hold claim.Abstentions.
	Abstainers replicaset.Set
	// MissingEarlier holds the missing ballots of Input.Aborts, including those that are waived.
	MissingEarlier replicaset.Set
	// IsDisputedEarlier is true if the commit's own ballots confirm it, and those of Input.Aborts contest it.
	IsDisputedEarlier bool
	// awaitsAborts is true if only MissingEarlier keeps the commit from being confirmed.
	awaitsAborts bool
}

// IsOpen reports whether a late ballot or a waiver may still confirm the commit.
func (r *Review) IsOpen() bool {
	return !r.IsConfirmed && (r.Missing|r.Abstainers != 0 || r.Dissents != nil || r.awaitsAborts)
}

// ReviewCommit judges decided, a commit of rules version 5 or later, by the ballots of input.
//
// A certified form is judged as it is, so a late ballot that only moves the median changes nothing. A denial
// is judged by its verdict, because timely rivals of its reasons would not have held it either.
func (r *Rule) ReviewCommit(decided *claim.Decision, input Input, policy *checker.Policy) Review {
	a := r.newAssessor(input, policy)
	review := Review{Form: decided.GetForm(), IsComplete: decided.Outcome == claim.SemanticCommit, Missing: a.missing}
	candidate := a.gradeAnswer(review.Form, !review.IsComplete || decided.Verdict == claim.Deny)
	if !review.IsComplete && decided.Verdict == claim.Approve && candidate.grade != contested {
		if completed := a.selectForm(true); completed.grade >= discounted {
			candidate, review.Form, review.IsComplete = completed, completed.form, true
		} else if potential := a.selectForm(false); potential.grade == inconclusive {
			candidate.grade = inconclusive
		} else {
			candidate.dissenters |= potential.dissenters
		}
	}
	review.Hold, review.Dissents = input.Waivers.selectHold(candidate.grade), a.listDissents(candidate.dissenters)
	review.IsConfirmed = candidate.grade == conclusive && (review.IsComplete || decided.Verdict == claim.Deny)
	if candidate.grade == abstained {
		review.Abstainers = a.abstainers
	}
	if input.Aborts != nil {
		r.reviewAborts(&review, input, policy)
	}
	return review
}

func (w Waivers) selectHold(candidateGrade grade) claim.Hold {
	switch {
	case candidateGrade == contested:
		return claim.LateDissent
	case candidateGrade == discounted:
		return claim.DiscountedDissent
	case candidateGrade == abstained:
		return claim.Abstentions
	case candidateGrade == unsupported, candidateGrade == inconclusive && w.HasTimedOut:
		return claim.MissingBallots
	case candidateGrade == inconclusive:
		return claim.AwaitingBallots
	}
	return ""
}

// RepeatedAbort is an aborted attempt that a commit repeats.
type RepeatedAbort struct {
	Answers []claim.ReplicaAnswer
	// Families holds each replica of Answers in its family of the abort, and each other voter in its family of the commit.
	Families Families
}

// ReviewRetry judges a confirmed commit under rules version 5, together with the ballots of the aborted attempts that it repeats. Each abort
// keeps its answers, and takes the ballots of input for the other replicas. The commit closes their dissent if every such
// tally confirms it. If one can only tell with the missing ballots, the review is no longer confirmed.
func (r *Rule) ReviewRetry(review *Review, aborts []RepeatedAbort, input Input, policy *checker.Policy) (closesDissent bool) {
	lowestGrade, ballots := conclusive, input.Ballots
	for _, aborted := range aborts {
		input.Ballots = slices.Clone(ballots)
		for _, answer := range aborted.Answers {
			ballot := &input.Ballots[answer.Replica]
			ballot.Cast, ballot.Form = true, answer.First
			// A second ballot of rules version 3 erases no dissent.
			if answer.Second.Verdict != claim.NoVerdict && (answer.First.Verdict == claim.NoVerdict || Agree(&answer.First, &review.Form, policy)) {
				ballot.Form = answer.Second
			}
		}
		merged := *r
		merged.families, merged.voters = aborted.Families, aborted.Families.GetVoters()
		lowestGrade = min(lowestGrade, merged.newAssessor(input, policy).gradeAnswer(review.Form, review.Form.Verdict == claim.Deny).grade)
	}
	if lowestGrade == inconclusive {
		review.IsConfirmed, review.Hold = false, input.Waivers.selectHold(inconclusive)
	}
	return lowestGrade == conclusive
}

// ExtractOpenBallots returns the members of Decision.Ballots that follow from the input of an open commit and its review.
func ExtractOpenBallots(input Input, review Review) *claim.Ballots {
	extracted := &claim.Ballots{
		Answers: listAnswers(input), Missing: review.Missing.ListReplicas(), MarkedPairs: input.ListCorrelatedPairs(),
		Abstainers: review.Abstainers.ListReplicas(), MissingEarlier: review.MissingEarlier.ListReplicas(),
	}
	for replica := range input.Ballots {
		if input.Ballots[replica].Status == Abstaining {
			extracted.Marked = append(extracted.Marked, replica)
		}
	}
	for _, dissent := range review.Dissents {
		extracted.Dissenters = append(extracted.Dissenters, dissent.Replica)
	}
	return extracted
}

// RestoreInput is the inverse of ExtractOpenBallots, for a certified decision that has Ballots. The result has no waivers.
func (r *Rule) RestoreInput(decided *claim.Decision) Input {
	replicas, ballots := r.voters, decided.Ballots
	input := Input{Ballots: make([]Ballot, r.size), KeepsAllBallots: decided.KeepsAllBallots()}
	for replica := range ((1<<r.size - 1) &^ replicas).All() {
		input.Ballots[replica].Status = NonVoting
	}
	for replica := range (replicas &^ replicaset.New(ballots.Missing...)).All() {
		input.Ballots[replica].Cast = true
	}
	for _, answer := range ballots.Answers {
		input.Ballots[answer.Replica].Form = answer.First
	}
	for _, replica := range ballots.Marked {
		input.Ballots[replica].Status = Abstaining
	}
	for _, waiver := range decided.Waived {
		if waiver.Cause == claim.WaivedByExclusion {
			input.Ballots[waiver.Replica].Status = Excluded
		}
	}
	_ = input.SetCorrelatedPairs(ballots.MarkedPairs) // ListCorrelatedPairs has produced them.
	return input
}
