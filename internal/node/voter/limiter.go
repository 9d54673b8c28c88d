package voter

import (
	"cmp"
	"math"
	"time"

	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/internal/node/backpressure"
	"github.com/lorvane/quorate/internal/node/model"
)

const (
	// A node has capacity for the calls that it can start within liveQueueSeconds, or bulkQueueSeconds for bulk claims.
	liveQueueSeconds, bulkQueueSeconds = 4.0, 1.0
	// Bulk claims fill a quota only up to bulkShare, so that a node with late ballots catches up. Calls that are not
	// live hold at most that share of max_concurrency, so that a live one need not wait for a reply.
	bulkShare = 0.95
	// These apply until the first claim and the first reply. assumedExpiryShare gives the latency without a queue, so that a
	// node is behind before a first burst expires, but not if an endpoint that hangs lets a steady load expire.
	assumedTokenCount, assumedLatencySeconds, assumedExpiryShare = 6000, 2.0, 0.25
	// A large charge delays the next call. That reduces the capacity once it exceeds maxQuotaDelay.
	maxQuotaDelay   = 16 * time.Second
	meanSampleCount = 8
)

// movingMean is an exponentially weighted mean of about meanSampleCount samples. The first replaces its initial value.
type movingMean struct {
	value       float64
	sampleCount int
}

func (m *movingMean) addSample(sample float64) {
	m.sampleCount = min(m.sampleCount+1, meanSampleCount)
	m.value += (sample - m.value) / float64(m.sampleCount)
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(math.Ceil(seconds * float64(time.Second)))
}

// bucket is a token bucket on the Queue's clock. A charge may exceed its size, and then leaves a debt.
type bucket struct{ *rate.Limiter }

// newQuotaBucket returns a bucket whose burst and refill together stay within countPerMinute in any minute. 0 means no limit.
func newQuotaBucket(countPerMinute int) bucket {
	if countPerMinute == 0 {
		return bucket{rate.NewLimiter(math.MaxInt64, math.MaxInt32)}
	}
	burst := countPerMinute / 60
	return bucket{rate.NewLimiter(rate.Limit(countPerMinute-burst)/60, max(1, burst))}
}

func convertTime(now time.Duration) time.Time { return time.Unix(0, int64(now)) }

func (b bucket) getTokens(now time.Duration) float64 { return b.TokensAt(convertTime(now)) }

func (b bucket) computeDelay(now time.Duration, count int) time.Duration {
	return convertSeconds((float64(min(count, b.Burst())) - b.getTokens(now)) / float64(b.Limit()))
}

func (b bucket) chargeTokens(now time.Duration, count int) {
	for ; count > 0; count -= b.Burst() {
		b.ReserveN(convertTime(now), min(count, b.Burst()))
	}
}

// setRate makes the bucket hold the tokens of one second.
func (b bucket) setRate(now time.Duration, countPerSecond float64) {
	b.SetLimitAt(convertTime(now), rate.Limit(countPerSecond))
	b.SetBurstAt(convertTime(now), 1+int(math.Ceil(countPerSecond)))
}

// permit describes a call in flight.
type permit struct {
	startTime time.Duration
	// callCount others were in flight at the start, startCount had started, and the endpoint had given replyCount replies.
	callCount, startCount, replyCount int
	isLive, isLate                    bool
	// isKept is true once keepBlockingCall has postponed the timeout. The latency of such a call is no sample.
	isKept bool
	// serverIndex is that of the limiter at the start.
	serverIndex int
}

// noServerIndex is the serverIndex of a permit that was released before the end of its call.
const noServerIndex = -1

// limiter combines the declared limits of an endpoint with the two that a node learns.
type limiter struct {
	expiry           time.Duration
	settings         model.CallSettings
	requests, tokens bucket
	// bulkAdmissions refills at bulkShare of the quota, and every admission charges it.
	bulkAdmissions bucket
	meanTokenCount movingMean
	throttle       throttle
	window         congestionWindow

	// Of the callCount calls in flight, backgroundCount are not live.
	callCount, backgroundCount int
	// startSecondsSum is the sum of the start times of the calls in flight.
	startSecondsSum float64
	// minLatency is that of the fastest answer, or 0.
	minLatency time.Duration
	// serverIndex counts the changes of the server. The calls to an earlier one count toward no limit.
	serverIndex int
}

func newLimiter(expiry time.Duration) limiter {
	window := congestionWindow{replies: backpressure.Meter{Horizon: minReplyHorizon}, baseLatency: movingMean{value: assumedExpiryShare * expiry.Seconds()}}
	return limiter{expiry: expiry, requests: newQuotaBucket(0), tokens: newQuotaBucket(0), bulkAdmissions: newQuotaBucket(0), throttle: newThrottle(), window: window}
}

func (l *limiter) setSettings(settings model.CallSettings) {
	if settings != l.settings {
		l.settings, l.requests, l.tokens = settings, newQuotaBucket(settings.RequestsPerMinute), newQuotaBucket(settings.TokensPerMinute)
	}
}

// computeQuotaRate returns the calls per second that the declared quotas allow.
func (l *limiter) computeQuotaRate() float64 {
	return min(backpressure.Unlimited, float64(l.requests.Limit()), float64(l.tokens.Limit())/cmp.Or(l.meanTokenCount.value, assumedTokenCount))
}

func (l *limiter) hasDeclaredLimit() bool {
	return max(l.settings.MaxConcurrency, l.settings.RequestsPerMinute, l.settings.TokensPerMinute) > 0
}

func (l *limiter) computeSlotCount(now time.Duration, level priority) int {
	slotCount := cmp.Or(l.settings.MaxConcurrency, backpressure.Unlimited)
	if level != livePriority {
		slotCount = int(math.Round(bulkShare * float64(slotCount)))
	}
	if !l.hasDeclaredLimit() && level != livePriority || l.window.isCongested(now) || l.isStalled(now) {
		return min(slotCount, l.window.computeSize(now))
	}
	return slotCount
}

// computeDelay returns the time until the rates allow a call. It is not positive if they do now.
func (l *limiter) computeDelay(now time.Duration, tokenCount int) time.Duration {
	return max(l.computeQuotaDelay(now, tokenCount), l.throttle.computeDelay(now))
}

func (l *limiter) computeQuotaDelay(now time.Duration, tokenCount int) time.Duration {
	return max(l.requests.computeDelay(now, 1), l.tokens.computeDelay(now, tokenCount))
}

func (l *limiter) acquirePermit(now time.Duration, level priority, tokenCount int) permit {
	l.requests.chargeTokens(now, 1)
	l.tokens.chargeTokens(now, tokenCount)
	l.throttle.recordCall(now)
	acquired := permit{startTime: now, callCount: l.callCount, replyCount: l.window.replyCount, isLive: level == livePriority, isLate: level == latePriority, serverIndex: l.serverIndex}
	acquired.startCount = l.window.detector.recordStart(now)
	if l.callCount++; !acquired.isLive {
		l.backgroundCount++
	}
	l.startSecondsSum += now.Seconds()
	return acquired
}

func (l *limiter) releasePermit(released permit) {
	if released.serverIndex != l.serverIndex {
		return
	}
	if l.callCount--; !released.isLive {
		l.backgroundCount--
	}
	l.startSecondsSum -= released.startTime.Seconds()
}

func (l *limiter) recordAdmission(now time.Duration, tokenCount int) {
	l.meanTokenCount.addSample(float64(tokenCount))
	// A quorum can admit more than this node has capacity for, which must leave no lasting debt.
	if l.bulkAdmissions.getTokens(now) > 0 {
		l.bulkAdmissions.chargeTokens(now, 1)
	}
}

// computeMeanAge returns the seconds since the start of the calls in flight, in which a free declared slot counts as 0.
func (l *limiter) computeMeanAge(now time.Duration) float64 {
	return (float64(l.callCount)*now.Seconds() - l.startSecondsSum) / float64(max(1, l.callCount, l.settings.MaxConcurrency))
}

// isStalled reports whether many calls have outlasted the expiry without any reply. That needs no measured latency.
func (l *limiter) isStalled(now time.Duration) bool {
	return l.callCount > minWindowSize && min(convertSeconds(l.computeMeanAge(now)), now-l.window.lastReplyTime) > l.expiry
}

// isHanging allows a whole expiry for declared slots, because after a slowdown they can all reply together.
func (l *limiter) isHanging(now time.Duration) bool {
	maxSilence := convertSeconds(l.window.computeTargetLatency())
	if l.settings.MaxConcurrency > 0 {
		maxSilence = max(maxSilence, l.expiry)
	}
	return l.window.detector.isQueueExcluded && now >= l.throttle.endTime && min(now-l.window.lastReplyTime, convertSeconds(l.computeMeanAge(now))) > maxSilence
}

func (l *limiter) getMinSampleDuration() time.Duration {
	return min(max(l.minLatency/2, minSampleDuration), maxSampleDuration)
}

// estimateQueueSeconds returns the time for which calls wait at the endpoint. Old calls that later ones have passed are slow, and not queued.
func (l *limiter) estimateQueueSeconds(now time.Duration) float64 {
	w := &l.window
	latency := min(l.computeMeanAge(now), (now - w.lastReplyStartTime).Seconds())
	if w.isCongested(now) && l.callCount > 0 {
		// Little's law predicts the latency of calls that are still new.
		latency = max(latency, min(maxReplyGap.Seconds(), float64(l.callCount)/w.replies.GetRate(now)))
	}
	if latency <= w.computeTargetLatency() || l.callCount <= minBaselineCount && !w.isDraining(now) {
		return 0
	}
	return latency - w.baseLatency.value
}

// computeAvailableCapacity takes the number of undecided ballots that await a call, and also returns ModelState.QueueDelay.
func (l *limiter) computeAvailableCapacity(now time.Duration, queuedCount int) (backpressure.ModelCapacity, time.Duration) {
	// The age of the calls in flight shows a slowdown before their replies do.
	latency := max(cmp.Or(l.window.latency.value, assumedLatencySeconds), l.computeMeanAge(now))
	pauseSeconds := max(0, l.throttle.pauseEndTime-now).Seconds()
	debtSeconds := max(0, l.computeQuotaDelay(now, 1)-maxQuotaDelay).Seconds()
	callRate := min(l.computeQuotaRate(), l.throttle.computeRate(now))
	countAvailableCapacity := func(level priority, queueSeconds float64) int {
		slotCount := float64(l.computeSlotCount(now, level))
		startCount := min(callRate*(queueSeconds-max(pauseSeconds, debtSeconds)), slotCount-float64(l.callCount)+slotCount/latency*queueSeconds)
		return int(max(0, min(backpressure.Unlimited, math.Ceil(startCount)-float64(queuedCount))))
	}
	l.bulkAdmissions.setRate(now, bulkShare*l.computeQuotaRate())
	available := backpressure.ModelCapacity{
		AttemptCount:     countAvailableCapacity(livePriority, liveQueueSeconds),
		BulkAttemptCount: max(0, min(countAvailableCapacity(bulkPriority, bulkQueueSeconds), int(l.bulkAdmissions.getTokens(now)))),
		CallsPerSecond:   min(callRate, float64(l.computeSlotCount(now, livePriority))/latency),
		MeanLatency:      convertSeconds(latency),
	}
	if pauseSeconds > 0 {
		// A node stays behind until the end of a long pause.
		pauseSeconds = l.throttle.pauseDuration.Seconds()
	}
	return available, convertSeconds(pauseSeconds + l.estimateQueueSeconds(now) + float64(queuedCount)/available.CallsPerSecond)
}
