package decision

import (
	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// grade says what the ballots of a tally establish about one candidate. A higher grade is nearer to taking effect.
type grade uint8

const (
	// unsupported means that it lacks supporters, even with the outstanding ballots.
	unsupported grade = iota
	// contested means that two replicas of different families agree on a rival answer.
	contested
	// discounted means that every such pair is marked, or has a marked member.
	discounted
	// abstained means that it would be contested if replicas that abstained had dissented.
	abstained
	// inconclusive means that the outstanding ballots could contest it, or that it needs their support.
	inconclusive
	// conclusive means that it has its supporters, and that no values of the outstanding ballots contest it.
	conclusive
)

// assessment is a candidate of rules version 5 with its grade.
type assessment struct {
	// form has only a verdict if isVerdictOnly is set. Every answer with that verdict then agrees with it.
	form          claim.Form
	isVerdictOnly bool
	supporters    replicaset.Set

	grade grade
	// hasSupport is true if the cast ballots give it the supporters of the threshold and of its tier.
	hasSupport bool
	// dissenters holds the members of the pairs that contest it.
	dissenters replicaset.Set
}

// assessor grades the candidates of one tally.
type assessor struct {
	*Rule
	Input
	policy *checker.Policy
	// Excluded replicas are in none of these sets. outstanding holds the missing ballots that are not waived, and
	// abstainers the abstentions that are not.
	answered, missing, outstanding, abstainers replicaset.Set
}

func (r *Rule) newAssessor(input Input, policy *checker.Policy) *assessor {
	a := &assessor{Rule: r, Input: input, policy: policy}
	for replica := range r.voters.All() {
		if ballot := &input.Ballots[replica]; ballot.Status != Excluded {
			a.answered.SetMember(replica, ballot.Cast && ballot.Form.Verdict != claim.NoVerdict)
			a.missing.SetMember(replica, !ballot.Cast)
			a.abstainers.SetMember(replica, input.KeepsAllBallots && ballot.isAbstention())
		}
	}
	a.outstanding, a.abstainers = a.missing&^input.Waivers.getReplicas(), a.abstainers&^input.Waivers.getReplicas()
	return a
}

func (a *assessor) findAgreeing(candidate *assessment) (agreeing replicaset.Set) {
	for replica := range a.answered.All() {
		answer := &a.Ballots[replica].Form
		agreeing.SetMember(replica, answer.Verdict == candidate.form.Verdict && (candidate.isVerdictOnly || Agree(answer, &candidate.form, a.policy)))
	}
	return agreeing
}

// gradeCandidate completes a candidate that has its form and its supporters.
//
// An outstanding ballot can repeat any rival answer, and two of them can give the other verdict. They can thus
// contest the candidate exactly if they and the rivals belong to more than one family. The same holds for the answer
// that an abstention hides, which no later ballot and no timeout reveals.
func (a *assessor) gradeCandidate(candidate assessment) assessment {
	requiredCount := a.GetRequiredSupport(a.policy, candidate.form.PayoutCents)
	candidate.hasSupport = candidate.supporters.Count() >= requiredCount
	if (candidate.supporters | a.outstanding).Count() < requiredCount {
		candidate.grade = unsupported
		return candidate
	}
	rivals := a.answered &^ a.findAgreeing(&candidate) &^ a.Waivers.WithDissent
	canBeContested := a.outstanding != 0 && a.families.CountRepresented(a.outstanding|a.abstainers|rivals) > 1
	switch {
	case a.abstainers != 0 && a.families.CountRepresented(a.abstainers|rivals) > 1:
		candidate.grade = abstained
	case candidate.hasSupport && (!canBeContested || a.Waivers.HasTimedOut && a.abstainers|rivals == 0):
		candidate.grade = conclusive
	default:
		candidate.grade = inconclusive
	}
	for _, members := range a.families {
		for replica := range (rivals & members).All() {
			for other := range (rivals &^ members).All() {
				if pairGrade := a.gradeRivalPair(replica, other, candidate.form.Verdict); pairGrade != conclusive {
					candidate.grade = min(candidate.grade, pairGrade)
					candidate.dissenters.Add(replica)
				}
			}
		}
	}
	return candidate
}

// gradeRivalPair returns the highest grade that two rivals of different families leave a candidate with verdict.
func (a *assessor) gradeRivalPair(replica, other int, verdict claim.Verdict) grade {
	first, second := &a.Ballots[replica], &a.Ballots[other]
	switch {
	case !isContestingPair(&first.Form, &second.Form, verdict, a.policy):
		return conclusive
	case first.Status != Active || second.Status != Active || AreCorrelated(a.Ballots, replica, other):
		return discounted
	}
	return contested
}

// isContestingPair reports whether two rival answers contest an answer with verdict, if their families differ.
func isContestingPair(first, second *claim.Form, verdict claim.Verdict, policy *checker.Policy) bool {
	return first.Verdict != verdict && second.Verdict != verdict || Agree(first, second, policy)
}

// gradeAnswer grades an answer that is given, so that every ballot which agrees with it is a supporter.
func (a *assessor) gradeAnswer(form claim.Form, isVerdictOnly bool) assessment {
	candidate := assessment{form: form, isVerdictOnly: isVerdictOnly}
	if isVerdictOnly {
		candidate.form = claim.Form{Verdict: form.Verdict}
	}
	candidate.supporters = a.findAgreeing(&candidate)
	return a.gradeCandidate(candidate)
}

func (a *assessor) gradeLeadingVerdict() assessment {
	approval, denial := a.gradeAnswer(claim.Form{Verdict: claim.Approve}, true), a.gradeAnswer(claim.Form{Verdict: claim.Deny}, true)
	if denial.supporters.Count() > approval.supporters.Count() {
		return denial
	}
	return approval
}

// selectForm returns the median of the window with the highest grade, and then with the most supporters. With
// requiresSupport it considers only the windows that have their supporters. The result is zero if there is none.
func (a *assessor) selectForm(requiresSupport bool) (best assessment) {
	var grouping Grouping
	grouping.Build(a.Ballots, a.answered, a.policy)
	for _, window := range grouping.GetWindows() {
		if requiresSupport && window.Count() < a.threshold {
			continue
		}
		candidate := a.gradeCandidate(assessment{form: a.Ballots[grouping.FindMedian(window)].Form, supporters: window})
		if (candidate.hasSupport || !requiresSupport) &&
			(candidate.grade > best.grade || candidate.grade == best.grade && window.Count() > best.supporters.Count()) {
			best = candidate
		}
	}
	return best
}

func (a *assessor) listDissents(replicas replicaset.Set) (dissents []claim.Dissent) {
	for replica := range replicas.All() {
		dissents = append(dissents, claim.Dissent{Replica: replica, Answer: a.Ballots[replica].Form})
	}
	return dissents
}
