package calibration

import (
	"slices"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/decision/legacy"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// claimScores classifies the votes of one claim. Silence and signed abstentions are in no set.
type claimScores struct {
	// scored holds the replicas for which the other families had a plurality.
	scored replicaset.Set
	// divergent holds the scored replicas that disagree with that plurality in either ballot. A claim
	// counts once toward a replica status, so that second ballots give a liar no larger allowance.
	divergent replicaset.Set
	// firstScored and firstDivergent cover the first ballots alone. Baselines use them, because second
	// ballots are a biased sample: only dissenters cast them.
	firstScored, firstDivergent replicaset.Set
	// verdictBlockers and formBlockers hold the replicas whose dissent contested a verdict, or a
	// full form, that would otherwise have committed.
	verdictBlockers, formBlockers replicaset.Set
	// isCodivergent is true if active replicas of two families gave the same minority answer.
	isCodivergent bool
	// isAmbiguous is true if the claim divides the honest replicas, so that divergence on it indicates no fault.
	isAmbiguous bool
	// leading is the form with the most supporters among the replicas in answered.
	leading  decision.Candidate
	answered replicaset.Set
}

func (s *State) scoreVotes(votes []Observation, policy *checker.Policy) claimScores {
	var answered, revoted replicaset.Set
	for replica := range votes {
		vote := &votes[replica]
		s.ballots[replica] = decision.Ballot{Form: vote.Form}
		answered.SetMember(replica, vote.Cast && vote.Form.Verdict != claim.NoVerdict)
		revoted.SetMember(replica, vote.Cast && vote.SecondForm.Verdict != claim.NoVerdict)
	}
	var grouping decision.Grouping
	grouping.Build(s.ballots, answered, policy)
	scores := s.scoreDivergence(votes, &grouping, answered, revoted, policy)
	scores.firstDivergent &^= s.findCorroborated(&grouping)

	// Contests are judged as the decision rule judges them, on both ballots.
	if revoted != 0 {
		for replica := range revoted.All() {
			s.ballots[replica].SecondForm = votes[replica].SecondForm
		}
		answered |= revoted
		grouping.Build(s.ballots, answered, policy)
		corroborated := s.findCorroborated(&grouping)
		scores.firstDivergent &^= corroborated &^ revoted
		scores.divergent &^= corroborated
	}
	scores.divergent |= scores.firstDivergent
	if answered == 0 {
		return scores
	}
	leading := decision.NewFormCandidate(s.ballots, answered, grouping.FindLargestWindow(), policy)
	scores.leading, scores.answered = leading, answered
	scores.isAmbiguous = 2*leading.Supporters.Count() <= answered.Count() || slices.ContainsFunc(grouping.GetWindows(), func(window replicaset.Set) bool {
		return (window &^ leading.Supporters).Count() > s.faultLimit
	})
	scores.isCodivergent = s.hasTrustedContest(&leading)
	if s.parameters.ExemptsAgreeing {
		s.exemptAgreeingReplicas(votes, &scores, &grouping, policy)
	}
	scores.formBlockers = s.findBlockers(&scores.leading)
	// Before rules version 4, a verdict is judged only when no form commits.
	if s.parameters.JudgesEveryVerdict || leading.Supporters.Count() < s.threshold || scores.formBlockers != 0 {
		for _, verdict := range []claim.Verdict{claim.Approve, claim.Deny} {
			candidate := decision.NewVerdictCandidate(s.ballots, answered, verdict)
			scores.verdictBlockers |= s.findBlockers(&candidate)
			if s.parameters.JudgesEveryVerdict && 2*candidate.Supporters.Count() > answered.Count() {
				scores.isCodivergent = scores.isCodivergent || s.hasTrustedContest(&candidate)
			}
		}
	}
	return scores
}

// exemptAgreeingReplicas removes from scores the dissent that results only from the position of the leading window, which liars can choose.
func (s *State) exemptAgreeingReplicas(votes []Observation, scores *claimScores, grouping *decision.Grouping, policy *checker.Policy) {
	leading := &scores.leading
	if leading.Supporters.Count() < s.threshold {
		// The median of fewer than t supporters may be a liar's amount.
		leading.RemoveDissenters(s.findCorroborated(grouping))
		return
	}
	if leading.FirstSupporters == scores.answered && scores.divergent == 0 {
		return
	}
	leading.RemoveAgreeingDissent(s.ballots[grouping.FindMedian(leading.Supporters)].GetLastForm())

	// The decision rule may commit another window than the leading one.
	var agreeing replicaset.Set
	if s.parameters.UsesCertifiedForm {
		for replica := range scores.answered.All() {
			agreeing.SetMember(replica, votes[replica].AgreesWithCommit)
		}
	} else {
		agreeing = s.findAgreeingReplicas(scores.answered, grouping, policy)
	}
	leading.RemoveDissenters(agreeing)
	scores.divergent &^= agreeing
	scores.firstDivergent &^= agreeing
}

// findAgreeingReplicas returns the replicas that agree with a form which rules version 4 could commit.
func (s *State) findAgreeingReplicas(answered replicaset.Set, grouping *decision.Grouping, policy *checker.Policy) replicaset.Set {
	input := decision.Input{Ballots: slices.Clone(s.ballots), SupportMargin: s.GetSupportMargin()}
	for replica := range answered.All() {
		input.Ballots[replica].Cast = true
		if s.IsAbstaining(replica) {
			input.Ballots[replica].Status = decision.Abstaining
		}
	}
	for replica, mask := range s.correlatedPairs.GetMasks() {
		input.Ballots[replica].CorrelatedWith = replicaset.Set(mask)
	}
	return legacy.FindAgreeingReplicas(s.families, input, grouping, policy)
}

// scoreDivergence compares each ballot with the plurality of the other families' first ballots, which
// grouping holds. Replica statuses do not affect the plurality, so that a wrong replica status cannot sustain itself.
// In the result, divergent covers only the second ballots.
func (s *State) scoreDivergence(votes []Observation, grouping *decision.Grouping, answered, revoted replicaset.Set, policy *checker.Policy) claimScores {
	var scores claimScores
	for _, members := range s.families {
		plurality := findPlurality(grouping.GetWindows(), answered&^members)
		// More than f members, so that Byzantine replicas alone never define the reference.
		if plurality.Count() <= s.faultLimit {
			continue
		}
		reference := &votes[grouping.FindMedian(plurality)].Form
		scores.scored |= members & (answered | revoted)
		for replica := range (members & answered).All() {
			scores.firstDivergent.SetMember(replica, !decision.Agree(reference, &votes[replica].Form, policy))
		}
		for replica := range (members & revoted).All() {
			scores.divergent.SetMember(replica, !decision.Agree(reference, &votes[replica].SecondForm, policy))
		}
	}
	scores.firstScored = scores.scored & answered
	return scores
}

// findCorroborated returns the replicas whose ballot in grouping agrees with more than f others.
func (s *State) findCorroborated(grouping *decision.Grouping) (corroborated replicaset.Set) {
	for _, window := range grouping.GetWindows() {
		if s.parameters.ExemptsCorroborated && window.Count()-1 > s.faultLimit {
			corroborated |= window
		}
	}
	return corroborated
}

// findPlurality returns the voters in the fullest window, or the empty set if a disjoint window
// is equally full.
func findPlurality(windows []replicaset.Set, voters replicaset.Set) replicaset.Set {
	var plurality replicaset.Set
	for _, window := range windows {
		if (window & voters).Count() > plurality.Count() {
			plurality = window & voters
		}
	}
	for _, window := range windows {
		if window&plurality == 0 && (window&voters).Count() == plurality.Count() {
			return 0
		}
	}
	return plurality
}

// findBlockers returns the rivals to hold responsible, if they prevent the commit of a candidate
// that has t supporters. Two kinds of dissent are expected of honest replicas and are exempt.
func (s *State) findBlockers(candidate *decision.Candidate) replicaset.Set {
	rivals := candidate.FindRivals(s.families, s.getTrusted())
	if rivals == 0 || candidate.Supporters.Count() < s.threshold-s.parameters.BlockingShortfall || (candidate.FirstSupporters&^s.abstaining).Count() > s.threshold+int(s.GetSupportMargin()) {
		return 0
	}
	var driftedMembers replicaset.Set
	highestRate := s.parameters.DriftedBaseline
	for family, members := range s.families {
		// The first kind is a whole family with one error.
		if members.Count() > 1 && members&^rivals == 0 {
			rivals &^= members
		}
		// The latest votes count too, as the baseline lags the onset of a drift.
		rate := max(s.stored.Families[family].Baseline, s.computeMedian(members, computeRecentRate))
		if members&rivals != 0 && rate >= highestRate {
			driftedMembers, highestRate = members, rate
		}
	}
	// The second is the family that has drifted furthest. Otherwise liars could copy its frequent
	// errors until its members were abstaining. Some other rival must remain responsible.
	if rivals&^driftedMembers != 0 {
		rivals &^= driftedMembers
	}
	return rivals
}
