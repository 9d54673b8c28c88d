package calibration

import (
	"math/bits"
	"slices"
	"strings"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// A new committee starts from this estimate, weighted as initialClaimCount claims.
	initialBaseline   = 3 * percent
	initialClaimCount = 1024

	// historyLength is the number of latest votes from which a rate restarts after a change.
	historyLength = 32
	// A rate is a moving average. Its span is the claims since the latest change up to
	// shortSpan, and then a third of them up to longSpan, which forgets a gradual ramp.
	shortSpan = 256
	longSpan  = 4096

	// The baseline is refined at most once in refinementInterval claims, and only by
	// refinementStep or more, so that a stable family adds no records to the log.
	refinementInterval = 64
	refinementStep     = 15 * percent / 10

	// A member that was not scored on this many consecutive claims is left out of the baseline.
	maxUnscoredStreak = 64
	// Tallies close out of order, so the two versions alternate around a prompt update. A
	// version is adopted after this many consecutive votes.
	promptVersionStreak   = 16
	maxPromptVersionBytes = 64
)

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
func (s *State) updateBaseline(familyIndex int, votes []Observation, scores claimScores) (Recalibration, bool) {
	family := s.stored.Families[familyIndex]
	family.ClaimsSinceChange++
	family.ClaimsSinceRecord++
	span := min(max(family.ClaimsSinceChange/3, min(family.ClaimsSinceChange, shortSpan)), longSpan)

	var representatives replicaset.Set
	for index := range s.families[familyIndex].All() {
		replica := s.stored.Replicas[index]
		if scores.firstScored.Contains(index) {
			updateRate(replica, scores.firstDivergent.Contains(index), family.Baseline, span)
			updatePromptVersion(replica, votes[index].PromptVersion)
		} else {
			replica.UnscoredStreak = min(replica.UnscoredStreak+1, maxUnscoredStreak)
		}
		if replica.UnscoredStreak < maxUnscoredStreak && !s.abstaining.Contains(index) {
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
	} else if family.ClaimsSinceRecord%refinementInterval != 0 {
		return Recalibration{}, false
	}

	previous, estimate := family.Baseline, s.computeMedian(representatives, (*wire.ReplicaCalibration).GetRate)
	if cause == "" {
		if max(estimate-previous, previous-estimate) < refinementStep {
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

// updateRate advances the moving average and both CUSUM statistics. Each CUSUM's reference
// value lies between the baseline and the nearest rate that it must detect quickly.
func updateRate(replica *wire.ReplicaCalibration, isDivergent bool, baseline, span int64) {
	var sample int64
	replica.ScoredCount++
	replica.History <<= 1
	if isDivergent {
		sample = oneVote
		replica.DivergentCount++
		replica.History |= 1
	}
	replica.UnscoredStreak = 0
	replica.Rate += divideRounded(sample-replica.Rate, span)

	// The sums are capped, so that a member that has differed for long does not keep voting for
	// a change after it has stopped differing.
	replica.IncreaseSum = min(max(replica.IncreaseSum+sample-(baseline*5/4+4*percent), 0), 2*computeIncreaseLimit(baseline))
	replica.DecreaseSum = min(max(replica.DecreaseSum+baseline*55/100-sample, 0), 2*decreaseLimit)
}

// The limits trade detection delay against false alarms; see journal/standing.md.
const (
	decreaseLimit = 550 * percent
	// Below minDecreasingBaseline a decrease is mostly chance, and is left to the refinement.
	minDecreasingBaseline = 6 * percent
)

// computeIncreaseLimit grows with the baseline, as the variance of a sample does.
func computeIncreaseLimit(baseline int64) int64 { return 330*percent + 30*baseline }

func (s *State) detectRateChange(representatives replicaset.Set, baseline int64) (cause string) {
	increaseCount, decreaseCount := 0, 0
	for index := range representatives.All() {
		replica := s.stored.Replicas[index]
		if replica.IncreaseSum >= computeIncreaseLimit(baseline) {
			increaseCount++
		}
		if replica.DecreaseSum >= decreaseLimit {
			decreaseCount++
		}
	}
	switch {
	case 2*increaseCount > representatives.Count():
		return CauseIncrease
	case 2*decreaseCount > representatives.Count() && baseline >= minDecreasingBaseline:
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
	return int64(bits.OnesCount32(replica.History)) * oneVote / historyLength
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

func updatePromptVersion(replica *wire.ReplicaCalibration, signedVersion string) {
	version := sanitizePromptVersion(signedVersion)
	if version != replica.LatestPromptVersion {
		// A vote's strings may alias the block that carried it.
		replica.LatestPromptVersion, replica.LatestPromptVersionStreak = strings.Clone(version), 0
	}
	replica.LatestPromptVersionStreak = min(replica.LatestPromptVersionStreak+1, promptVersionStreak)
	if replica.LatestPromptVersionStreak == promptVersionStreak || replica.ScoredCount == 1 {
		replica.PromptVersion = replica.LatestPromptVersion
	}
}

// sanitizePromptVersion bounds a string that a Byzantine replica chooses, and makes it valid
// for JSON records.
func sanitizePromptVersion(version string) string {
	return strings.ToValidUTF8(version[:min(len(version), maxPromptVersionBytes)], "")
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
func convertToFraction(rate int64) float64 { return float64(rate) / oneVote }
