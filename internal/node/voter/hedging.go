package voter

import (
	"math"
	"time"

	"github.com/lorvane/quorate/claim"
)

const (
	// After maxLostHedgeCount consecutive hedges that lost to the first call, hedges evidently gain
	// nothing. The node then hedges one attempt in gainSamplingInterval, to notice a change.
	maxLostHedgeCount    = 128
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
	// lostHedgeCount counts the hedges since one last won, until it reaches maxLostHedgeCount. The last
	// of their races ended at lostRaceTime.
	lostHedgeCount int
	lostRaceTime   time.Duration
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

func (h *hedgingState) recordRace(now time.Duration, hedgeCount int, isWonByHedge bool) {
	if isWonByHedge {
		h.lostHedgeCount = 0
	} else if h.lostHedgeCount < maxLostHedgeCount {
		h.lostHedgeCount += hedgeCount
		h.lostRaceTime = now
	}
}

// shouldHedge lets a series of lost races take effect only after a median latency. The hedges of
// a burst start together, so they lose many races before the first of them can win.
func (h *hedgingState) shouldHedge(now time.Duration, subject claim.Digest) bool {
	return h.latency.isReliable() &&
		(h.lostHedgeCount < maxLostHedgeCount || now-h.lostRaceTime < h.latency.median || subject[0]%gainSamplingInterval == 0)
}
