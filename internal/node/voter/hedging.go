package voter

import (
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/node/model"
)

const (
	// The budget holds at most baseBudget calls beyond the share of the ballots in flight. Hedges
	// leave revoteReserve of it, because a second ballot affects the outcome and a hedge only the wait.
	baseBudget    = 64
	revoteReserve = 24
	// After maxLostRaceCount consecutive races that the first call won, hedges evidently gain
	// nothing. The node then hedges one attempt in gainSamplingInterval, to notice a change.
	maxLostRaceCount     = 64
	gainSamplingInterval = 16
	// A race hedges only once the endpoint has served one call for every minServedShareDivisor
	// ballots that were in flight at its start.
	minServedShareDivisor = 8
)

// Progress is the state of an attempt's tally.
type Progress struct {
	// MissingCount is the number of supporters that the leading answer lacks for a commit.
	MissingCount int
	// OutstandingCount is the number of reachable replicas that have not cast a first ballot.
	OutstandingCount int
}

// hedgeStep is one possible hedge of a call.
type hedgeStep struct {
	// delayFactor is the time from the start of the ballot, in median latencies.
	delayFactor float64
	// minMissingCount restricts the hedge to the attempts that are behind, which form the tail of the wait.
	minMissingCount int
}

// appliesTo is also true if the attempt can spare at most one of the outstanding ballots, because
// it then waits for the slowest of them.
func (s hedgeStep) appliesTo(progress Progress) bool {
	return progress.OutstandingCount > 0 && (progress.MissingCount >= s.minMissingCount || progress.OutstandingCount <= progress.MissingCount+1)
}

type hedgeSchedule struct {
	// steps is sorted by delayFactor.
	steps []hedgeStep
	// extraCallsPerBallot is what each first ballot adds to the budget of extra calls.
	extraCallsPerBallot float64
}

// hedgeSchedules holds the results of the search in journal/hedging.md.
var hedgeSchedules = map[model.Hedging]hedgeSchedule{
	model.HedgingOff:      {extraCallsPerBallot: 1.5},
	model.HedgingBalanced: {steps: []hedgeStep{{1.25, 3}, {1.45, 1}, {1.45, 5}, {1.9, 0}}, extraCallsPerBallot: 1.5},
	model.HedgingFast: {
		steps: []hedgeStep{{0.02, 0}, {0.98, 3}, {1.05, 7}, {1.05, 4}, {1.15, 4}, {1.15, 2}, {1.15, 0}, {1.15, 0}}, extraCallsPerBallot: 3.5,
	},
}

// hedgingState decides whether and when extra calls are worth their cost.
type hedgingState struct {
	latency latencyEstimator
	// spentCount is baseBudget less the extra calls that may start now, so the budget starts full.
	spentCount float64
	// lostRaceCount is the number of races since a hedge last won, up to maxLostRaceCount. The last
	// of them ended at lostRaceTime.
	lostRaceCount int
	lostRaceTime  time.Duration
}

// getTimeUntil returns the time until step is due for a ballot of the given age. Without an
// estimate of the latency no step is due, and the ballot asks again after the next update.
func (h *hedgingState) getTimeUntil(step hedgeStep, age time.Duration) time.Duration {
	if !h.latency.isReliable() {
		return updateInterval
	}
	return time.Duration(step.delayFactor*float64(h.latency.median)) - age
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
	return h.lostRaceCount < maxLostRaceCount || now-h.lostRaceTime < h.latency.median || subject[0]%gainSamplingInterval == 0
}

// addBudget accounts for a new first ballot, which is one of ballotCount in flight.
func (h *hedgingState) addBudget(callCount float64, ballotCount int) {
	if h.spentCount > -callCount*float64(ballotCount) {
		h.spentCount -= callCount
	}
}

// spendBudget reports whether the budget allows one call of the given kind, and deducts it if so.
func (h *hedgingState) spendBudget(kind callKind) bool {
	availableCount := baseBudget - h.spentCount
	if kind == hedgeCall {
		availableCount -= revoteReserve
	}
	if availableCount < 1 {
		return false
	}
	h.spentCount++
	return true
}
