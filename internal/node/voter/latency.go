package voter

import (
	"math"
	"slices"
	"time"
)

const (
	// minMedianLatency keeps a node from hedging calls that are faster than ordering is.
	minMedianLatency = 100 * time.Millisecond
	// minLatencyStep is the relative change of the estimate per sample. It gives a standard error
	// of about 4%, and follows a doubling of the latency within about 200 samples.
	minLatencyStep        = 0.005
	minLatencySampleCount = 8
	maxPendingSampleCount = 64
	maxServedSampleCount  = 15
)

// latencySample describes one call. duration is 0 while the call is in flight.
type latencySample struct {
	startTime, duration time.Duration
	isServed            bool
}

// latencyEstimator tracks the median latency of first calls by stochastic approximation: each
// sample moves the estimate one step toward itself. It examines a call when its age equals the
// estimate, and not when it ends. The order of replies would bias the estimate, because the fast
// ones of a burst come first, and hedges cancel the slow ones.
type latencyEstimator struct {
	// median is 0 before the first reply.
	median      time.Duration
	sampleCount int
	// pending is sorted by startTime.
	pending []*latencySample
	// servedMedian is the median of servedLatencies, which are those of the latest replies. Requests that hang do not raise it.
	servedMedian    time.Duration
	servedLatencies []time.Duration
}

func (l *latencyEstimator) isReliable() bool { return l.sampleCount >= minLatencySampleCount }

func (l *latencyEstimator) addSample(sample *latencySample) {
	if len(l.pending) < maxPendingSampleCount {
		l.pending = append(l.pending, sample)
	}
}

func (l *latencyEstimator) finishSample(sample *latencySample, now time.Duration, isServed bool) {
	sample.duration, sample.isServed = max(now-sample.startTime, time.Nanosecond), isServed
	if !isServed {
		return
	}
	if l.median == 0 {
		l.median = max(sample.duration, minMedianLatency)
	}
	if l.servedLatencies = append(l.servedLatencies, sample.duration); len(l.servedLatencies) > maxServedSampleCount {
		l.servedLatencies = l.servedLatencies[1:]
	}
	l.servedMedian = slices.Sorted(slices.Values(l.servedLatencies))[len(l.servedLatencies)/2]
}

func (l *latencyEstimator) consumeSamples(now time.Duration) {
	for l.median > 0 && len(l.pending) > 0 && now-l.pending[0].startTime >= l.median {
		sample := l.pending[0]
		l.pending = l.pending[1:]
		step := max(minLatencyStep, 2/float64(l.sampleCount+3))
		if sample.duration > 0 && sample.duration < l.median {
			if !sample.isServed {
				continue
			}
			step = -step
		}
		l.sampleCount++
		l.median = max(time.Duration(float64(l.median)*math.Exp(step)), minMedianLatency)
	}
}
