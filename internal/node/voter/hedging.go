package voter

import (
	"math"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/protocol/decision"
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
	// A ballot reads its tally every checkInterval up to the age lastCheckAge, both in median latencies.
	checkInterval = 0.2
	lastCheckAge  = 3
	// The schedules count replicas as if the committee had referenceReplicaCount. Such a committee
	// can spare no ballot from criticalDissentCount dissenters on.
	referenceReplicaCount = 13
	criticalDissentCount  = 3
	// Half of the outstanding calls end in replyHalfLife median latencies.
	replyHalfLife = 0.5
)

// Progress is the state of an attempt's tally.
type Progress struct {
	decision.Progress
	// VoteDelay is the time that a reply takes to reach the tally.
	VoteDelay time.Duration
}

// hedgeSchedule gives the number of hedges of a call. That number grows linearly with the call's age,
// and sooner and faster for the attempts that are behind, which form the tail of the wait. All ages
// are in median latencies.
type hedgeSchedule struct {
	// immediateCount hedges start with the call. The others start from firstCheckAge, up to maxCount in all.
	immediateCount, maxCount int
	firstCheckAge            float64
	// The growth starts at startAge, later by delayPerSpare for each ballot that the attempt can do
	// without, and sooner by advancePerMissing for each one that it needs.
	startAge, delayPerSpare, advancePerMissing float64
	// growthRate applies from criticalDissentCount dissenters. Each one fewer adds slowdownPerSupporter
	// to its divisor. It ignores dead replicas, because the budget cannot give every attempt the full rate.
	growthRate, slowdownPerSupporter float64
	// extraCallsPerBallot is what each first ballot adds to the budget of extra calls.
	extraCallsPerBallot float64
}

// hedgeSchedules holds the results of the search in journal/hedging.md.
var hedgeSchedules = map[model.Hedging]*hedgeSchedule{
	model.HedgingOff: {extraCallsPerBallot: 1.5},
	model.HedgingBalanced: {
		maxCount: 6, firstCheckAge: 1.21, startAge: 0.58, delayPerSpare: 0.32, advancePerMissing: 0.16,
		growthRate: 8, slowdownPerSupporter: 1.1, extraCallsPerBallot: 1.5,
	},
	model.HedgingFast: {
		immediateCount: 1, maxCount: 10, firstCheckAge: 0.9, startAge: 0.06, delayPerSpare: 0.38, advancePerMissing: 0.07,
		growthRate: 18, slowdownPerSupporter: 0.64, extraCallsPerBallot: 5,
	},
}

func (s *hedgeSchedule) countDueHedges(age, medianLatency time.Duration, progress Progress) int {
	if progress.MissingCount == 0 {
		return 0
	}
	scale := referenceReplicaCount / float64(progress.ReplicaCount)
	// Some of the missing votes are already on their way. A slow network would otherwise add hedges.
	missingCount := scale * float64(progress.MissingCount) * math.Exp2(-float64(progress.VoteDelay)/float64(medianLatency)/replyHalfLife)
	startAge := s.startAge + s.delayPerSpare*scale*float64(progress.SpareCount) - s.advancePerMissing*missingCount
	growthRate := s.growthRate / (1 + s.slowdownPerSupporter*max(0, criticalDissentCount-scale*float64(progress.DissentCount)))
	count := math.Round(growthRate * max(0, float64(age)/float64(medianLatency)-startAge))
	return min(s.immediateCount+int(count), s.maxCount)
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

// getTimeUntilCheck returns the time until a ballot of the given age next reads its tally. Without an
// estimate of the latency, the ballot asks again after the next update.
func (h *hedgingState) getTimeUntilCheck(schedule *hedgeSchedule, age time.Duration) time.Duration {
	switch median := float64(h.latency.median); {
	case schedule.maxCount > 0 && !h.latency.isReliable():
		return updateInterval
	case schedule.maxCount == 0 || float64(age) >= lastCheckAge*median:
		return math.MaxInt64
	default:
		return max(time.Duration(schedule.firstCheckAge*median)-age, time.Duration(checkInterval*median))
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
