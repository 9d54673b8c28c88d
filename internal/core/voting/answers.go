package voting

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// An answerTracker keeps the last delaySampleCount delays, and ignores the longest one in each outlierRatio.
const delaySampleCount, outlierRatio = 64, 16

// answerTracker fits the answer window to the replica's own model, because a replica whose model is slow
// has no reason to expect faster answers of the others. It ignores outliers, because the slowest honest
// replica ends every window while f replicas send no reports.
type answerTracker struct {
	// requests holds the first ballots in admission order, from the oldest unanswered one.
	requests []*ownBallot
	// timelyIndex is the highest admission index that the host has answered within the answer window.
	timelyIndex uint64
	// heldIndex is the lowest admission index whose window cannot end yet.
	heldIndex uint64

	delays     [delaySampleCount]time.Duration
	delayCount int
	usualDelay time.Duration
	isStale    bool
}

func (a *answerTracker) addAnswer(admissionIndex uint64, delay, window time.Duration) {
	a.delays[a.delayCount%delaySampleCount] = delay
	a.delayCount++
	a.isStale = true
	if delay <= window {
		a.timelyIndex = max(a.timelyIndex, admissionIndex)
	}
}

// updateHeldIndex holds the windows from the oldest unanswered request on. A request that precedes a
// timely answer is an outlier, unless calls queue. A queue holds its windows for as long as it lasts.
func (a *answerTracker) updateHeldIndex(isModelQueuing bool) {
	for len(a.requests) > 0 && a.requests[0].request == nil {
		a.requests[0], a.requests = nil, a.requests[1:]
	}
	outlierCount := 0
	if !isModelQueuing {
		a.heldIndex = math.MaxUint64
		outlierCount, _ = slices.BinarySearchFunc(a.requests, a.timelyIndex, func(ballot *ownBallot, index uint64) int {
			return cmp.Compare(ballot.admissionIndex, index)
		})
	}
	for _, ballot := range a.requests[outlierCount:] {
		if ballot.request != nil {
			a.heldIndex = min(a.heldIndex, ballot.admissionIndex)
			return
		}
	}
}

// lengthenWindow adds to window twice the time by which the replica's own answers exceed it. The factor
// leaves room for peers whose models are slower still.
func (a *answerTracker) lengthenWindow(window time.Duration) time.Duration {
	if a.isStale {
		delays := a.delays
		sorted := delays[:min(a.delayCount, delaySampleCount)]
		slices.Sort(sorted)
		a.usualDelay, a.isStale = sorted[len(sorted)-1-len(sorted)/outlierRatio], false
	}
	return window + 2*max(0, a.usualDelay-window)
}
