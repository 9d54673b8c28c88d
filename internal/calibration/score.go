package calibration

import (
	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/decision"
)

// claimScores classifies the votes of one claim. Silence and signed abstentions are in no set.
type claimScores struct {
	// scored holds the replicas for which the other families had a plurality.
	scored decision.ReplicaSet
	// divergent holds the scored replicas that disagree with that plurality.
	divergent decision.ReplicaSet
	// verdictBlockers and formBlockers hold the replicas whose dissent contested a verdict, or a
	// full form, that would otherwise have committed.
	verdictBlockers, formBlockers decision.ReplicaSet
}

// scoreVotes compares each vote with the plurality of the other families. Standings do not
// affect the plurality, so that a wrong standing cannot sustain itself.
func (s *State) scoreVotes(votes []Observation, policy *checker.Policy) claimScores {
	var answered, approving decision.ReplicaSet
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
	scores.verdictBlockers = s.findBlockers(approving, answered) | s.findBlockers(answered&^approving, answered)
	scores.formBlockers = s.findBlockers(findPlurality(grouping.GetWindows(), answered), answered)
	return scores
}

// findPlurality returns the voters in the fullest window, or the empty set if a disjoint window
// is equally full.
func findPlurality(windows []decision.ReplicaSet, voters decision.ReplicaSet) decision.ReplicaSet {
	var plurality decision.ReplicaSet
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

// findBlockers returns the dissenters that contest a candidate with t supporters and no surplus,
// or would if they were active. A family that dissents unanimously is exempt: a shared error is
// what honest families do, and what the contested rule exists to surface.
func (s *State) findBlockers(supporters, answered decision.ReplicaSet) decision.ReplicaSet {
	if supporters.Count() < s.threshold || (supporters&^s.abstaining).Count() > s.threshold {
		return 0
	}
	var blockers decision.ReplicaSet
	dissenters := answered &^ supporters
	for _, members := range s.families {
		isUnanimous := members.Count() > 1 && members&^dissenters == 0
		if !isUnanimous && dissenters&^s.abstaining&^members != 0 {
			blockers |= dissenters & members
		}
	}
	return blockers
}
