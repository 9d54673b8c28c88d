package decision

import (
	"maps"
	"slices"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// A retry adds ballots and replaces none. A replica is a rival if any of its answers on the claim is one, and
// its answer is unknown if it has abstained in any attempt or still owes a ballot.

// AbortedAttempt is an attempt with the same claim and policy as a later commit.
type AbortedAttempt struct {
	// Ballots includes the late ones. A replica that has no part in the attempt has a status other than Active.
	Ballots []Ballot
	// FamilyIndexes holds the family of each replica at the abort. Equal names have equal indexes in all aborts and in the commit's rule.
	FamilyIndexes []int
}

// RestoreAbort returns the ballots that the record of an abort proves, for AbortedAttempt.Ballots.
//
// Before rules version 6 an abort took no late ballots into the log. After an expiry none can have been counted, so the missing
// replicas have no part in it. Under version 5, any other ballot that the record omits is as unknown as an abstention.
func (r *Rule) RestoreAbort(aborted *claim.Decision) []Ballot {
	if aborted.KeepsAllBallots() {
		return r.RestoreInput(aborted).Ballots
	}
	var participants replicaset.Set
	if aborted.SupportsFinalization() {
		participants = r.voters &^ ParseWaivers(aborted.Waived).ByExclusion
	}
	if aborted.Timing != nil && aborted.Timing.Trigger == claim.Expiry {
		participants &^= replicaset.New(aborted.ListMissingReplicas()...)
	}
	ballots := slices.Repeat([]Ballot{{Status: NonVoting}}, r.size)
	for replica := range participants.All() {
		ballots[replica] = Ballot{Cast: true}
	}
	if explanation := aborted.Explanation; explanation != nil && explanation.Approvals+explanation.Denials == 1 {
		verdict := claim.Deny
		if explanation.Approvals == 1 {
			verdict = claim.Approve
		}
		for replica := range (participants &^ replicaset.New(aborted.ListMissingReplicas()...)).All() {
			ballots[replica].LoneVerdict = verdict
		}
	}
	if aborted.Ballots != nil {
		for _, answer := range aborted.Ballots.Answers {
			ballots[answer.Replica] = Ballot{Cast: true, Form: answer.First, SecondForm: answer.Second}
		}
	}
	return ballots
}

// visitBallots visits the ballots of the aborts of input, and then its own with the attempt index len(input.Aborts).
// It omits the replicas that have no part in an attempt, and those that the last one excludes.
func (input Input) visitBallots(visit func(attemptIndex, replica int, ballot *Ballot)) {
	for attemptIndex := range len(input.Aborts) + 1 {
		ballots := input.Ballots
		if attemptIndex < len(input.Aborts) {
			ballots = input.Aborts[attemptIndex].Ballots
		}
		for replica := range ballots {
			if ballot := &ballots[replica]; ballot.Status != NonVoting && ballot.Status != Excluded && input.Ballots[replica].Status != Excluded {
				visit(attemptIndex, replica, ballot)
			}
		}
	}
}

// ExcludeFormerVoters gives the status Excluded to the members of excluded that have a part only in the aborts of input.
// ListWaivers then names them, and RestoreInput derives the same status from that list.
func (input *Input) ExcludeFormerVoters(excluded replicaset.Set) {
	if input.Aborts == nil {
		return
	}
	input.Ballots = slices.Clone(input.Ballots)
	input.visitBallots(func(_, replica int, _ *Ballot) {
		if excluded.Contains(replica) {
			input.Ballots[replica].Status = Excluded
		}
	})
}

// castAnswer is an answer with the family that its author had in that attempt.
type castAnswer struct {
	replica, familyIndex int
	form                 *claim.Form
}

// retryTally holds the ballots of all attempts of a retry, as they bear on its committed form.
type retryTally struct {
	// opponents holds every replica that has a rival answer, and supporters omits them. The other members omit what is waived.
	supporters, opponents, outstanding, abstainers replicaset.Set
	rivals                                         []castAnswer
	// finalFamilies holds the families of the rivals and the abstainers, and allFamilies also those of outstanding.
	finalFamilies, allFamilies map[int]bool
}

func (r *Rule) newRetryTally(form *claim.Form, input Input, policy *checker.Policy) *retryTally {
	t := &retryTally{finalFamilies: map[int]bool{}, allFamilies: map[int]bool{}}
	input.visitBallots(func(attemptIndex, replica int, ballot *Ballot) {
		familyIndex := slices.IndexFunc(r.families, func(members replicaset.Set) bool { return members.Contains(replica) })
		if attemptIndex < len(input.Aborts) {
			familyIndex = input.Aborts[attemptIndex].FamilyIndexes[replica]
		}
		answers := []*claim.Form{&ballot.Form, &ballot.SecondForm}
		switch {
		case input.Waivers.getReplicas().Contains(replica):
			// A waiver ends an abstention, but not a rival answer that the record only fails to attribute.
			if ballot.LoneVerdict != claim.NoVerdict && ballot.LoneVerdict != form.Verdict {
				answers[0] = &claim.Form{Verdict: ballot.LoneVerdict}
			}
		case !ballot.Cast:
			t.outstanding, t.allFamilies[familyIndex] = t.outstanding.With(replica), true
		case ballot.isAbstention():
			t.abstainers, t.finalFamilies[familyIndex] = t.abstainers.With(replica), true
		}
		for _, answer := range answers {
			switch {
			case answer.Verdict == claim.NoVerdict:
			case answer.Verdict == form.Verdict && (form.Verdict == claim.Deny || Agree(answer, form, policy)):
				t.supporters.Add(replica)
			default:
				if t.opponents.Add(replica); !input.Waivers.WithDissent.Contains(replica) {
					t.rivals, t.finalFamilies[familyIndex] = append(t.rivals, castAnswer{replica, familyIndex, answer}), true
				}
			}
		}
	})
	maps.Copy(t.allFamilies, t.finalFamilies)
	t.supporters &^= t.opponents
	return t
}

func (t *retryTally) isContested(verdict claim.Verdict, policy *checker.Policy) bool {
	for index, first := range t.rivals {
		for _, second := range t.rivals[:index] {
			if first.replica != second.replica && first.familyIndex != second.familyIndex && isContestingPair(first.form, second.form, verdict, policy) {
				return true
			}
		}
	}
	return false
}

// reviewAborts completes the review of a commit's own ballots with those of input.Aborts. A later answer does not make a
// supporter of a replica whose earlier one is unknown, unless that is waived.
func (r *Rule) reviewAborts(review *Review, input Input, policy *checker.Policy) {
	for _, aborted := range input.Aborts {
		for replica, ballot := range aborted.Ballots {
			if !ballot.Cast && ballot.Status != NonVoting && ballot.Status != Excluded {
				review.MissingEarlier.Add(replica)
			}
		}
	}
	if !review.IsConfirmed {
		return
	}
	t, requiredCount := r.newRetryTally(&review.Form, input, policy), r.GetRequiredSupport(policy, review.Form.PayoutCents)
	canBeContested := t.outstanding != 0 && len(t.allFamilies) > 1 && (!input.Waivers.HasTimedOut || len(t.finalFamilies) > 0)
	switch possibleSupporters := t.supporters | t.outstanding&^t.opponents; {
	case t.isContested(review.Form.Verdict, policy) || possibleSupporters.Count() < requiredCount:
		review.IsDisputedEarlier = true
	case t.abstainers != 0 && len(t.finalFamilies) > 1 || (possibleSupporters&^t.abstainers).Count() < requiredCount:
		review.IsConfirmed, review.Hold, review.Abstainers = false, claim.Abstentions, t.abstainers
	case canBeContested || (t.supporters&^t.abstainers&^t.outstanding).Count() < requiredCount:
		review.IsConfirmed, review.Hold, review.awaitsAborts = false, input.Waivers.selectHold(inconclusive), true
	}
}

// ForecastRetry returns the hold that the answers of aborted would give the commit of a retry under waivers, whatever
// the other ballots are: claim.EarlierDissent, claim.Abstentions or none.
func (r *Rule) ForecastRetry(aborted *claim.Decision, waivers Waivers) claim.Hold {
	input := Input{Ballots: r.RestoreAbort(aborted), Waivers: waivers, KeepsAllBallots: true}
	for replica := range input.Ballots {
		if ballot := &input.Ballots[replica]; ballot.Status != Active {
			*ballot = Ballot{}
		} else if ballot.Form.Verdict == claim.NoVerdict {
			ballot.Form = ballot.SecondForm
		}
	}
	// A verdict has no tier, and its rivals need no tolerance.
	a := r.newAssessor(input, &checker.Policy{})
	a.outstanding = r.voters &^ a.answered
	switch leading := a.gradeLeadingVerdict(); {
	case leading.grade < abstained:
		return claim.EarlierDissent
	case leading.grade == abstained:
		return claim.Abstentions
	}
	return ""
}
