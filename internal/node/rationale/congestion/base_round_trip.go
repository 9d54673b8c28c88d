package congestion

import (
	"sync"
	"time"
)

// BaseRoundTripPeriod exceeds the time for which a burst keeps the queue of a slow link full.
const BaseRoundTripPeriod = 2 * time.Minute

// BaseRoundTrip is the minimum of the round trips to one peer in the BaseRoundTripPeriod before the newest sample.
// A queue that is younger than that period therefore cannot raise it. It is safe for concurrent use.
type BaseRoundTrip struct {
	mutex sync.Mutex
	// samples ascends in both time and duration.
	samples []roundTripSample
}

type roundTripSample struct {
	time     time.Time
	duration time.Duration
}

// RecordSample adds a round trip that has just ended.
func (b *BaseRoundTrip) RecordSample(duration time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	for len(b.samples) > 0 && b.samples[len(b.samples)-1].duration >= duration {
		b.samples = b.samples[:len(b.samples)-1]
	}
	b.samples = append(b.samples, roundTripSample{now, duration})
	for now.Sub(b.samples[0].time) > BaseRoundTripPeriod {
		b.samples = b.samples[1:]
	}
}

// GetMinimum returns 0 before the first sample.
func (b *BaseRoundTrip) GetMinimum() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.samples) == 0 {
		return 0
	}
	return b.samples[0].duration
}
