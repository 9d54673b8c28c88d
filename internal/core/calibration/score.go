package calibration

import (
	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// claimScores classifies the votes of one claim. Silence and signed abstentions are in no set.
type claimScores struct {
	// scored holds the replicas for which the other families had a plurality.
	scored replicaset.Set
	// divergent holds the scored replicas that disagree with that plurality.
	divergent replicaset.Set
	// verdictBlockers and formBlockers hold the replicas whose dissent contested a verdict, or a
	// full form, that would otherwise have committed.
	verdictBlockers, formBlockers replicaset.Set
	// isCodivergent is true if active replicas of two families gave the same minority answer.
	isCodivergent bool
}

// scoreVotes compares each vote with the plurality of the other families. Standings do not
// affect the plurality, so that a wrong standing cannot sustain itself.
func (s *State) scoreVotes(votes []Observation, policy *checker.Policy) claimScores {
	var answered, approving replicaset.Set
	for replica := range votes {
		vote := &votes[replica]
		if vote.Cast && vote.Form.Verdict != claim.NoVerdict {
			s.ballots[replica].Form = vote.Form
			answered = answered.With(replica)
			if vote.Form.Verdict == claim.Approve {
				approving = approving.With(replica)
			}
		}
	}
	var grouping decision.Grouping
	grouping.Build(s.ballots, answered, policy)

	var scores claimScores
	for _, members := range s.families {
		plurality := findPlurality(grouping.GetWindows(), answered&^members)
		// More than f members, so that Byzantine replicas alone never define the reference.
		if plurality.Count() <= s.faultLimit {
			continue
		}
		reference := &votes[grouping.FindMedian(plurality)].Form
		scores.scored |= members & answered
		for replica := range (members & answered).All() {
			if !decision.Agree(reference, &votes[replica].Form, policy) {
				scores.divergent = scores.divergent.With(replica)
			}
		}
	}
	supporters := findPlurality(grouping.GetWindows(), answered)
	rivals := s.findRivals(supporters, grouping.GetWindows())
	scores.isCodivergent = s.families.CountRepresented(rivals&^s.abstaining) >= 2
	scores.formBlockers = s.findBlockers(supporters, rivals)
	// A verdict is judged only when no form commits.
	if supporters.Count() < s.threshold || scores.formBlockers != 0 {
		verdictGroups := []replicaset.Set{approving, answered &^ approving}
		for _, group := range verdictGroups {
			scores.verdictBlockers |= s.findBlockers(group, s.findRivals(group, verdictGroups))
		}
	}
	return scores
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

// findRivals returns the replicas outside supporters that share a group with an active replica
// of another family: those that contest the candidate, or would if they were active.
func (s *State) findRivals(supporters replicaset.Set, groups []replicaset.Set) replicaset.Set {
	var rivals replicaset.Set
	for _, group := range groups {
		dissenters := group &^ supporters
		for _, members := range s.families {
			if dissenters&^s.abstaining&^members != 0 {
				rivals |= dissenters & members
			}
		}
	}
	return rivals
}

// findBlockers returns the rivals to hold responsible, if they prevent the commit of a candidate
// that has t supporters. Two kinds of dissent are expected of honest replicas and are exempt.
func (s *State) findBlockers(supporters, rivals replicaset.Set) replicaset.Set {
	if rivals == 0 || supporters.Count() < s.threshold || (supporters&^s.abstaining).Count() > s.threshold+int(s.GetCaution()) {
		return 0
	}
	var driftedMembers replicaset.Set
	highestRate := int64(driftedBaseline)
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
