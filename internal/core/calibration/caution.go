package calibration

import "github.com/lorvane/quorate/internal/protocol/decision"

const (
	// driftedBaseline is the baseline from which a family counts as drifted.
	driftedBaseline = 10 * percent
	// codivergenceRate is twice the share of claims on which two healthy families give the same
	// minority answer by chance.
	codivergenceRate  = 45 * percent / 100
	codivergenceLimit = 10 * oneVote
)

// GetCaution returns the additional support that contested candidates need. While a family has
// drifted, or families share errors, a wrong answer can have more than t honest and Byzantine
// supporters. A contested candidate then needs n-1, which a rival of two replicas always denies.
// The cost is latency, as decisions wait for more votes; see journal/decision-rule.md.
func (s *State) GetCaution() decision.Caution {
	isCautious := s.stored.Codivergent
	for _, family := range s.stored.Families {
		isCautious = isCautious || family.Baseline >= driftedBaseline
	}
	if !isCautious {
		return 0
	}
	return decision.Caution(max(len(s.familyOf)-s.threshold-2, 0))
}

func (s *State) updateCodivergence(scores claimScores) {
	if scores.scored == 0 {
		return
	}
	sum := s.stored.CodivergenceSum - codivergenceRate
	if scores.isCodivergent {
		sum += oneVote
	}
	s.stored.CodivergenceSum = min(max(sum, 0), codivergenceLimit)
	s.stored.Codivergent = sum >= codivergenceLimit || s.stored.Codivergent && sum > 0
}
