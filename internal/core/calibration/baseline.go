package calibration

import (
	"math/bits"
	"slices"
	"strings"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// historyLength is the number of latest votes from which a rate restarts after a change. It is the
// width of the stored field History.
const historyLength = 32

// The causes of a recalibration.
const (
	CausePromptVersion = "prompt_version"
	CauseIncrease      = "divergence_increase"
	CauseDecrease      = "divergence_decrease"
	CauseRefinement    = "refinement"
)

// Recalibration records a change of one family's baseline. Rates are fractions.
type Recalibration struct {
	Family           string  `json:"family"`
	Baseline         float64 `json:"baseline"`
	PreviousBaseline float64 `json:"previous_baseline"`
	PromptVersion    string  `json:"prompt_version"`
	Cause            string  `json:"cause"`
}

// updateBaseline folds one claim into a family's estimates. Every statistic is a median or a
// majority of the members, so one member can neither move the baseline outside the range of the
// others nor start a recalibration.
func (s *State) updateBaseline(familyIndex int, votes []Observation, scores *claimScores) (Recalibration, bool) {
	family := s.stored.Families[familyIndex]
	family.ClaimsSinceChange++
	family.ClaimsSinceRecord++
	span := min(max(family.ClaimsSinceChange/s.parameters.SpanDivisor, min(family.ClaimsSinceChange, s.parameters.ShortSpan)), s.parameters.LongSpan)

	var representatives replicaset.Set
	for index := range s.families[familyIndex].All() {
		replica := s.stored.Replicas[index]
		if scores.firstScored.Contains(index) {
			s.updateRate(replica, scores.firstDivergent.Contains(index), family.Baseline, span)
			s.updatePromptVersion(replica, votes[index].PromptVersion)
		} else {
			replica.UnscoredStreak = min(replica.UnscoredStreak+1, s.parameters.MaxUnscoredStreak)
		}
		if replica.UnscoredStreak < s.parameters.MaxUnscoredStreak && !s.abstaining.Contains(index) {
			representatives = representatives.With(index)
		}
	}
	if representatives == 0 {
		return Recalibration{}, false
	}

	promptVersion := s.findMajorityPromptVersion(representatives)
	if family.PromptVersion == "" {
		family.PromptVersion = promptVersion
	}
	if family.ClaimsSinceRecord < historyLength {
		return Recalibration{}, false
	}
	cause := s.detectRateChange(representatives, family.Baseline)
	if promptVersion != "" && promptVersion != family.PromptVersion {
		cause, family.PromptVersion = CausePromptVersion, promptVersion
	}
	if cause != "" {
		s.restartRates(familyIndex)
	} else if family.ClaimsSinceRecord%s.parameters.RefinementInterval != 0 {
		return Recalibration{}, false
	}

	previous, estimate := family.Baseline, s.computeMedian(representatives, (*wire.ReplicaCalibration).GetRate)
	if cause == "" {
		if max(estimate-previous, previous-estimate) < s.parameters.RefinementStep {
			return Recalibration{}, false
		}
		cause = CauseRefinement
	}
	family.Baseline, family.ClaimsSinceRecord = estimate, 0
	return Recalibration{
		Family: s.familyNames[familyIndex], Baseline: convertToFraction(estimate),
		PreviousBaseline: convertToFraction(previous), PromptVersion: family.PromptVersion, Cause: cause,
	}, true
}

// updateRate advances the moving average and both CUSUM statistics.
func (s *State) updateRate(replica *wire.ReplicaCalibration, isDivergent bool, baseline, span int64) {
	var sample int64
	replica.ScoredCount++
	replica.History <<= 1
	if isDivergent {
		sample = rules.OneVote
		replica.DivergentCount++
		replica.History |= 1
	}
	replica.UnscoredStreak = 0
	replica.Rate += divideRounded(sample-replica.Rate, span)

	// The sums are capped, so that a member that has differed for long does not keep voting for
	// a change after it has stopped differing.
	replica.IncreaseSum = min(max(replica.IncreaseSum+sample-s.parameters.IncreaseReference.ComputeValue(baseline), 0), 2*s.parameters.IncreaseLimit.ComputeValue(baseline))
	replica.DecreaseSum = min(max(replica.DecreaseSum+s.parameters.DecreaseReference.ComputeValue(baseline)-sample, 0), 2*s.parameters.DecreaseLimit)
}

func (s *State) detectRateChange(representatives replicaset.Set, baseline int64) (cause string) {
	increaseCount, decreaseCount := 0, 0
	for index := range representatives.All() {
		replica := s.stored.Replicas[index]
		if replica.IncreaseSum >= s.parameters.IncreaseLimit.ComputeValue(baseline) {
			increaseCount++
		}
		if replica.DecreaseSum >= s.parameters.DecreaseLimit {
			decreaseCount++
		}
	}
	switch {
	case 2*increaseCount > representatives.Count():
		return CauseIncrease
	case 2*decreaseCount > representatives.Count() && baseline >= s.parameters.MinDecreasingBaseline:
		return CauseDecrease
	}
	return ""
}

// restartRates discards all but the latest votes of a family.
func (s *State) restartRates(familyIndex int) {
	s.stored.Families[familyIndex].ClaimsSinceChange = historyLength
	for index := range s.families[familyIndex].All() {
		replica := s.stored.Replicas[index]
		replica.Rate = computeRecentRate(replica)
		replica.IncreaseSum, replica.DecreaseSum = 0, 0
	}
}

func computeRecentRate(replica *wire.ReplicaCalibration) int64 {
	return int64(bits.OnesCount32(replica.History)) * rules.OneVote / historyLength
}

func (s *State) computeMedian(replicas replicaset.Set, getRate func(*wire.ReplicaCalibration) int64) int64 {
	rates := make([]int64, 0, cluster.MaxReplicaCount)
	for index := range replicas.All() {
		rates = append(rates, getRate(s.stored.Replicas[index]))
	}
	slices.Sort(rates)
	return (rates[(len(rates)-1)/2] + rates[len(rates)/2]) / 2
}

// findMajorityPromptVersion returns the version of most representatives, or "" if there is none.
func (s *State) findMajorityPromptVersion(representatives replicaset.Set) string {
	for candidate := range representatives.All() {
		version, userCount := s.stored.Replicas[candidate].PromptVersion, 0
		for index := range representatives.All() {
			if s.stored.Replicas[index].PromptVersion == version {
				userCount++
			}
		}
		if 2*userCount > representatives.Count() {
			return version
		}
	}
	return ""
}

func (s *State) updatePromptVersion(replica *wire.ReplicaCalibration, signedVersion string) {
	version := s.sanitizePromptVersion(signedVersion)
	if version != replica.LatestPromptVersion {
		// A vote's strings may alias the block that carried it.
		replica.LatestPromptVersion, replica.LatestPromptVersionStreak = strings.Clone(version), 0
	}
	replica.LatestPromptVersionStreak = min(replica.LatestPromptVersionStreak+1, s.parameters.PromptVersionStreak)
	if replica.LatestPromptVersionStreak == s.parameters.PromptVersionStreak || replica.ScoredCount == 1 {
		replica.PromptVersion = replica.LatestPromptVersion
	}
}

// sanitizePromptVersion bounds a string that a Byzantine replica chooses, and makes it valid
// for JSON records.
func (s *State) sanitizePromptVersion(version string) string {
	return strings.ToValidUTF8(version[:min(len(version), s.parameters.MaxPromptVersionBytes)], "")
}

// divideRounded rounds half away from zero. Truncation would bias a moving average.
func divideRounded(dividend, divisor int64) int64 {
	if dividend < 0 {
		return (dividend - divisor/2) / divisor
	}
	return (dividend + divisor/2) / divisor
}

// convertToFraction is for records and reports only. One IEEE 754 division gives the same
// result on every platform.
func convertToFraction(rate int64) float64 { return float64(rate) / rules.OneVote }
