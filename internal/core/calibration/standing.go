package calibration

import (
	"slices"

	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// The reasons for a change of standing.
const (
	ReasonDivergesOnMostClaims = "diverges_on_most_claims"
	ReasonAboveFamilyBaseline  = "above_family_baseline"
	ReasonBlocksVerdicts       = "blocks_verdict_commits"
	ReasonBlocksForms          = "blocks_semantic_commits"
	ReasonRecovered            = "recovered"
)

// StandingChange records that a replica became abstaining or active.
type StandingChange struct {
	Replica  int               `json:"replica"`
	Standing decision.Standing `json:"standing"`
	Reason   string            `json:"reason"`
}

// detector is a one-sided CUSUM over a replica's scored votes. Each event adds one vote to the
// sum and each scored vote subtracts the tolerated rate. The replica is abstaining from when any
// sum reaches its limit until every sum is down to its release level. The sum is capped at the
// limit, so the time to return does not depend on how long the replica misbehaved.
type detector struct {
	reason         string
	limit, release int64
}

const detectorCount = 4

// journal/standing.md derives these values.
var detectors = [detectorCount]detector{
	{ReasonDivergesOnMostClaims, 17 * (oneVote - majorityRate), 0},
	{ReasonAboveFamilyBaseline, 20 * oneVote, 10 * oneVote},
	{ReasonBlocksVerdicts, 20 * oneVote, 16 * oneVote},
	{ReasonBlocksForms, 20 * oneVote, 8 * oneVote},
}

// The rates that the detectors tolerate indefinitely.
const (
	majorityRate        = 2 * oneVote / 3
	verdictBlockingRate = 125 * percent / 100
	formBlockingRate    = 8 * percent
	// A member may exceed twice its expected rate by outlierMargin, up to maxOutlierRate.
	outlierMargin  = 15 * percent
	maxOutlierRate = 55 * percent
)

func (s *State) updateStanding(index int, vote *Observation, scores claimScores) (StandingChange, bool) {
	events := [detectorCount]replicaset.Set{scores.divergent, scores.divergent, scores.verdictBlockers, scores.formBlockers}
	toleratedRates := [detectorCount]int64{majorityRate, s.computeOutlierRate(index, vote.PromptVersion), verdictBlockingRate, formBlockingRate}

	replica := s.stored.Replicas[index]
	isPersistent := addNewestVote(replica, vote.Sequence, scores.divergent.Contains(index)) >= newestVoteCount-1
	exceededReason, isReleased := "", true
	for position, detector := range slices.Backward(detectors[:]) {
		sum := replica.DetectorSums[position] - toleratedRates[position]
		if events[position].Contains(index) {
			sum += oneVote
		}
		if isPersistent && detector.reason == ReasonDivergesOnMostClaims {
			sum = detector.limit
		}
		replica.DetectorSums[position] = min(max(sum, 0), detector.limit)
		if sum >= detector.limit {
			exceededReason = detector.reason
		}
		isReleased = isReleased && sum <= detector.release
	}

	switch {
	case exceededReason != "" && !s.IsAbstaining(index):
		replica.AbstainingReason = exceededReason
		s.abstaining = s.abstaining.With(index)
		return StandingChange{Replica: index, Standing: decision.Abstaining, Reason: exceededReason}, true
	case isReleased && s.IsAbstaining(index):
		// The votes that made it abstaining must not reach the family's baseline.
		replica.Rate = s.stored.Families[s.familyOf[index]].Baseline
		replica.IncreaseSum, replica.AbstainingReason = 0, ""
		s.abstaining.Remove(index)
		return StandingChange{Replica: index, Standing: decision.Active, Reason: ReasonRecovered}, true
	}
	return StandingChange{}, false
}

const newestVoteCount = 20

// addNewestVote maintains the scored votes that the replica cast last, and returns the number of
// them that are divergent. Tallies close in another order than votes are cast. When a replica
// starts to lie during a burst, its lies are scored among thousands of earlier, honest votes.
func addNewestVote(replica *wire.ReplicaCalibration, sequence uint64, isDivergent bool) (divergentCount int) {
	entry := sequence << 1
	if isDivergent {
		entry |= 1
	}
	position, _ := slices.BinarySearch(replica.NewestVotes, entry)
	replica.NewestVotes = slices.Insert(replica.NewestVotes, position, entry)
	replica.NewestVotes = slices.Delete(replica.NewestVotes, 0, max(len(replica.NewestVotes)-newestVoteCount, 0))
	for _, entry := range replica.NewestVotes {
		divergentCount += int(entry & 1)
	}
	return divergentCount
}

// computeOutlierRate returns the divergence rate above which a replica is an outlier in its
// family. The baseline says nothing about another prompt version, as in a staged rollout.
func (s *State) computeOutlierRate(index int, promptVersion string) int64 {
	family := s.stored.Families[s.familyOf[index]]
	if promptVersion != family.PromptVersion && sanitizePromptVersion(promptVersion) != family.PromptVersion {
		return maxOutlierRate
	}
	return min(2*family.Baseline*s.temperatureFactors[index]/100+outlierMargin, maxOutlierRate)
}
