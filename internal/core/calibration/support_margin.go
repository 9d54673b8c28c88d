package calibration

import (
	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// GetSupportMargin returns the additional support that contested candidates need. While a family has
// drifted, or families share errors, a wrong answer can have more than t honest and Byzantine
// supporters. A contested candidate then needs n-1, which a rival of two replicas always denies.
// The cost is latency, as decisions wait for more votes; see journal/decision-rule.md.
func (s *State) GetSupportMargin() decision.SupportMargin {
	needsMargin := s.stored.Codivergent || s.parameters.AlwaysHasSupportMargin
	for _, family := range s.stored.Families {
		needsMargin = needsMargin || family.Baseline >= s.parameters.DriftedBaseline
	}
	if !needsMargin {
		return 0
	}
	return s.getRaisedSupportMargin()
}

// ComputeReachableMargin returns the support margin after claimCount further claims that all have a rival answer.
func (s *State) ComputeReachableMargin(claimCount int) decision.SupportMargin {
	detector := s.parameters.CodivergenceDetector
	if s.stored.CodivergenceSum+int64(claimCount)*(rules.OneVote-detector.ToleratedRate) >= detector.Limit {
		return s.getRaisedSupportMargin()
	}
	return s.GetSupportMargin()
}

func (s *State) getRaisedSupportMargin() decision.SupportMargin {
	return decision.SupportMargin(max(s.families.GetVoters().Count()-s.threshold-2, 0))
}

// ObserveRepeatedDispute is Observe for a tally that follows open dissent. Such claims are a biased sample, which
// would demote honest dissenters, so they can only raise the support margin.
func (s *State) ObserveRepeatedDispute(votes []Observation, policy *checker.Policy) {
	if scores := s.scoreVotes(votes, policy); scores.isCodivergent && s.parameters.CountsRepeatedDisputes {
		s.updateCodivergence(votes, &scores)
	}
}

func (s *State) updateCodivergence(votes []Observation, scores *claimScores) {
	if scores.scored != 0 {
		isEvent := scores.isCodivergent || s.parameters.CountsCanceledRivals && s.mayHideContest(votes, scores)
		s.stored.Codivergent = s.parameters.CodivergenceDetector.AddSample(&s.stored.CodivergenceSum, isEvent, s.stored.Codivergent)
	}
}

// mayHideContest reports whether the answers of canceled calls could have completed a contest. With a support margin, the
// committee awaits those answers, so the margin lasts only if they do.
func (s *State) mayHideContest(votes []Observation, scores *claimScores) bool {
	var canceled replicaset.Set
	for replica := range votes {
		canceled.SetMember(replica, votes[replica].IsCanceled)
	}
	possibleRivals := (canceled | scores.answered&^scores.leading.Supporters) & s.getTrusted()
	for replica := range (canceled & possibleRivals).All() {
		if possibleRivals&^s.families[s.familyOf[replica]] != 0 {
			return true
		}
	}
	return false
}
