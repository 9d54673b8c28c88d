package voter

import (
	"math"
	"time"

	"github.com/lorvane/quorate/internal/protocol/decision"
)

// The schedule is the result of the searches in journal/hard-claims.md and journal/hedges-and-dissent.md. Its ages are in median latencies.
const (
	// Immediate hedges start at immediateAge, so that they win only if they are faster than the first call.
	immediateAge = 0.01
	// A ballot reads its tally every checkInterval, from firstCheckAge to lastCheckAge.
	firstCheckAge = 0.6
	checkInterval = 0.2
	lastCheckAge  = 3
	// Hedges start at startAge. They start sooner by advancePerAwaitedShare times the share of the peers
	// that have not voted either, because the claim is then probably a long one. They start later by
	// delayPerSpareShare times the share of the committee that the attempt can do without, and by up to
	// emptyBudgetDelay as the budget runs out.
	startAge               = 0.75
	advancePerAwaitedShare = 1.65
	delayPerSpareShare     = 5.6
	emptyBudgetDelay       = 1.15
	// On a disputed claim, the answer of a hedge waits for the first call until deferralAgeScale divided by the
	// calls per ballot, which is just below the slowest waits, and for at most maxDeferralShare of the answer window.
	deferralAgeScale = 4.4
	maxDeferralShare = 0.65
	// Half of the outstanding calls end in replyHalfLife.
	replyHalfLife = 0.5
)

// Progress is the state of an attempt's tally.
type Progress struct {
	decision.Progress
	// VoteDelay is the time that a reply takes to reach the tally.
	VoteDelay time.Duration
}

// hedgeSchedule is the mean number of calls that a ballot may cost. The number of hedges grows linearly
// with the ballot's age, and all counts and rates are linear in that cost.
type hedgeSchedule float64

// getImmediateCount returns the number of hedges that start just after the first call.
func (s hedgeSchedule) getImmediateCount() int { return int(0.8*s - 0.7) }

// getMaxCount bounds the hedges of a first ballot, and the calls of a second one.
func (s hedgeSchedule) getMaxCount() int { return int(3.6 * s) }

func (s hedgeSchedule) getGrowthRate() float64 { return float64(5*s - 2.7) }

// computeDeferralAge returns the age by which the deferred answer of a hedge must reach the tally.
func (s hedgeSchedule) computeDeferralAge(medianLatency, answerWindow time.Duration) time.Duration {
	return time.Duration(min(min(deferralAgeScale/float64(s), lastCheckAge-checkInterval)*float64(medianLatency), maxDeferralShare*float64(answerWindow)))
}

// countDueHedges takes the fill level of the budget as budgetShare, from 0 to 1.
func (s hedgeSchedule) countDueHedges(age, medianLatency time.Duration, progress Progress, budgetShare float64) int {
	if progress.AwaitedCount == 0 {
		return 0
	}
	// Some of the awaited votes are already on their way. A slow network would otherwise add hedges.
	awaitedShare := float64(progress.AwaitedCount) / float64(progress.VoterCount) * math.Exp2(-float64(progress.VoteDelay)/float64(medianLatency)/replyHalfLife)
	spareShare := float64(progress.SpareCount) / float64(progress.ReplicaCount)
	start := startAge - advancePerAwaitedShare*awaitedShare + delayPerSpareShare*spareShare + emptyBudgetDelay*(1-budgetShare)
	return min(int(s.getGrowthRate()*(float64(age)/float64(medianLatency)-start)), s.getMaxCount())
}
