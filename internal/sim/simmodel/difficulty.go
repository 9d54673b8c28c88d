package simmodel

import (
	"math"

	"github.com/lorvane/quorate/internal/sim/scenario"
)

// difficulty makes all families err on the same claims, and take longest on those.
type difficulty scenario.Difficulty

// drawClaimDifficulty returns a standard normal variate.
func drawClaimDifficulty(claimStream stream) float64 {
	random := claimStream.deriveStream(labelDifficulty)
	return random.drawNormal()
}

// drawAnswer returns 1 if the call gives the claim's common wrong answer, and otherwise 0.
func (d *difficulty) drawAnswer(claimStream, callStream stream, replica, family int) int {
	if d.ErrorRate == 0 {
		return 0
	}
	familyStream, replicaStream := claimStream.deriveIndexed(labelFamilyDifficulty, family), callStream.deriveIndexed(labelDifficulty, replica)
	score := math.Sqrt(d.ClaimShare)*drawClaimDifficulty(claimStream) + math.Sqrt(d.FamilyShare)*familyStream.drawNormal() +
		math.Sqrt(max(0, 1-d.ClaimShare-d.FamilyShare))*replicaStream.drawNormal()
	if math.Erfc(score/math.Sqrt2)/2 < d.ErrorRate {
		return 1
	}
	return 0
}

// mixLatencyScore returns a standard normal variate that combines callScore with the claim's own latency.
func (d *difficulty) mixLatencyScore(claimStream stream, callScore float64) float64 {
	if d.LatencyShare == 0 {
		return callScore
	}
	random := claimStream.deriveStream(labelClaimLatency)
	claimScore := mixScores(random.drawNormal(), drawClaimDifficulty(claimStream), d.LatencyCorrelation*d.LatencyCorrelation)
	return mixScores(callScore, claimScore, d.LatencyShare)
}

// mixScores combines two standard normal variates into one, which has secondShare of its variance from second.
func mixScores(first, second, secondShare float64) float64 {
	return math.Sqrt(1-secondShare)*first + math.Sqrt(secondShare)*second
}
