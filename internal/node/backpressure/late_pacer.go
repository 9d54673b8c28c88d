package backpressure

import (
	"math"
	"time"
)

const (
	// Late ballots may add maxAddedDelay to the delay of a node's votes, which counts as at least minBaseDelay without them.
	maxAddedDelay, minBaseDelay = 400 * time.Millisecond, 350 * time.Millisecond
	// The horizons of the rate of late ballots, of the mean delay, and of a rise of the base delay.
	lateRateHorizon, delayHorizon, baseDelayHorizon = time.Second, 300 * time.Millisecond, 10 * time.Second
	// The pace exceeds the measured rate by at most one step: minLateStep, loadStepShare of the admissions, and a share of that rate.
	// A change reaches the endpoint's replies only after the model's latency, so that share is maxExcessDuration divided by the latency, and at most 1.
	minLateStep, loadStepShare, maxExcessDuration = 50, 0.25, 1200 * time.Millisecond
	// Late ballots always get minVoteRate and minLateShare of the admissions, so no load starves them.
	minLateShare = 0.05
)

// latePacer gives late ballots only the capacity that the others leave, as LEDBAT (RFC 6817) does on a link. Every
// stage from dispersal to execution carries both kinds, so the pace falls as soon as any of them has a queue.
type latePacer struct {
	ballots Meter
	// meanDelay is that of the last executed votes, and baseDelay its value without late ballots.
	meanDelay, baseDelay   time.Duration
	sampleTime, updateTime time.Duration
}

// moveToward returns the exponentially weighted mean of value and sample, where sample covers elapsed.
func moveToward(value, sample, elapsed, horizon time.Duration) time.Duration {
	return sample + time.Duration(float64(value-sample)*math.Exp(-float64(elapsed)/float64(horizon)))
}

// RecordDelay takes the time from the dispersal to the execution of a vote of either kind.
func (c *Controller) RecordDelay(now, delay time.Duration) {
	p := &c.late
	if p.meanDelay == 0 {
		p.meanDelay, p.baseDelay = delay, delay
	}
	p.meanDelay, p.sampleTime = moveToward(p.meanDelay, delay, now-p.sampleTime, delayHorizon), now
	p.baseDelay = min(p.baseDelay, p.meanDelay)
}

// RecordLateBallot takes a late call that has ended without a vote, or whose vote the ledger has executed.
func (c *Controller) RecordLateBallot(now time.Duration) { c.late.ballots.AddEvents(now, 1) }

// ComputeLateRate returns the late ballots per second that the node may call for and disperse at the time now.
func (c *Controller) ComputeLateRate(now time.Duration, backlog Backlog, model ModelCapacity) float64 {
	p, admissionRate := &c.late, c.admissions.GetRate(now)
	rate, minRate := p.ballots.GetRate(now), minVoteRate+minLateShare*admissionRate
	if rate <= 2*minRate && backlog.WaitingCount == 0 {
		// Neither late ballots nor an overload explain the delay, so the links or the disks have become slower.
		p.baseDelay = moveToward(p.baseDelay, p.meanDelay, now-p.updateTime, baseDelayHorizon)
	}
	p.updateTime = now
	step := minLateStep + loadStepShare*admissionRate + rate*maxExcessDuration.Seconds()/max(model.MeanLatency, maxExcessDuration).Seconds()
	return max(minRate, rate+step*min(1, 1-p.computeAddedDelay(backlog).Seconds()/maxAddedDelay.Seconds()))
}

func (p *latePacer) computeAddedDelay(backlog Backlog) time.Duration {
	return max(p.meanDelay, backlog.VoteDelay, backlog.LateVoteDelay) - max(p.baseDelay, minBaseDelay)
}

// AreVotesQueuing reports whether background work should pause. That precedes any fall of the pace of late ballots.
func (c *Controller) AreVotesQueuing(now time.Duration, backlog Backlog) bool {
	hasRecentVote := backlog.VoteDelay+backlog.LateVoteDelay > 0 || now-c.late.sampleTime < lateRateHorizon
	return hasRecentVote && c.late.computeAddedDelay(backlog) > maxAddedDelay/2
}
