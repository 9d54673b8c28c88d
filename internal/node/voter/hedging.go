package voter

import (
	"math"
	"time"

	"github.com/lorvane/quorate/claim"
)

const (
	// After maxLostRaceCount consecutive races that the first call won, hedges evidently gain
	// nothing. The node then hedges one attempt in gainSamplingInterval, to notice a change.
	maxLostRaceCount     = 64
	gainSamplingInterval = 32
	// A race hedges only once the endpoint has served one call for every minServedShareDivisor
	// ballots that were in flight at its start.
	minServedShareDivisor = 8
)

// hedgingState decides whether and when extra calls are worth their cost.
type hedgingState struct {
	latency latencyEstimator
	budget  callBudget
	// wasLastBallotLate is set by a ballot that exceeds the answer window, and cleared by an answer within it.
	wasLastBallotLate bool
	// lostRaceCount is the number of races since a hedge last won, up to maxLostRaceCount. The last
	// of them ended at lostRaceTime.
	lostRaceCount int
	lostRaceTime  time.Duration
}

// getTimeUntilCheck returns the time until a ballot of the given age next considers hedges. Without an
// estimate of the latency, the ballot asks again after the next update.
func (h *hedgingState) getTimeUntilCheck(schedule hedgeSchedule, age time.Duration) time.Duration {
	switch median := float64(h.latency.median); {
	case !h.latency.isReliable():
		return updateInterval
	case float64(age) >= lastCheckAge*median:
		return math.MaxInt64
	case age == 0 && schedule.getImmediateCount() > 0:
		return time.Duration(immediateAge * median)
	default:
		return max(time.Duration(firstCheckAge*median)-age, time.Duration(checkInterval*median))
	}
}

func (h *hedgingState) recordRace(now time.Duration, isWonByHedge bool) {
	if isWonByHedge {
		h.lostRaceCount = 0
	} else if h.lostRaceCount < maxLostRaceCount {
		h.lostRaceCount++
		h.lostRaceTime = now
	}
}

// shouldHedge lets a series of lost races take effect only after a median latency. The hedges of
// a burst start together, so they lose many races before the first of them can win.
func (h *hedgingState) shouldHedge(now time.Duration, subject claim.Digest) bool {
	return h.latency.isReliable() &&
		(h.lostRaceCount < maxLostRaceCount || now-h.lostRaceTime < h.latency.median || subject[0]%gainSamplingInterval == 0)
}
