package bench

import (
	"iter"
	"math/rand/v2"
	"time"

	"github.com/lorvane/quorate/internal/sim/scenario"
)

// scheduleArrivals yields the offset of each arrival, and whether it belongs to a burst. Outside
// bursts the arrivals are a Poisson process at rateFactor times the scenario's current rate.
func scheduleArrivals(s *scenario.Scenario, rateFactor float64, random *rand.Rand) iter.Seq2[time.Duration, bool] {
	return func(yield func(time.Duration, bool) bool) {
		rate, seconds := s.Load.Rate, 0.0
		yieldUntil := func(end time.Duration) bool {
			for rate*rateFactor > 0 {
				if seconds += random.ExpFloat64() / (rate * rateFactor); seconds >= end.Seconds() {
					break
				}
				if !yield(time.Duration(seconds*float64(time.Second)), false) {
					return false
				}
			}
			// The process is memoryless, so the draw that passed end can be discarded.
			seconds = end.Seconds()
			return true
		}
		for _, event := range s.Events {
			if event.At >= s.Duration {
				break
			}
			if !yieldUntil(event.At) {
				return
			}
			if event.SetRate != nil {
				rate = *event.SetRate
			}
			for range event.Burst {
				if !yield(event.At, true) {
					return
				}
			}
		}
		yieldUntil(s.Duration)
	}
}

// drawEarlierClaim returns the index of one of claimCount original claims. The oldest is the
// most likely, so the hot histories stay hot for the whole run.
func drawEarlierClaim(random *rand.Rand, zipfExponent float64, claimCount uint64) uint64 {
	return rand.NewZipf(random, zipfExponent, 1, claimCount-1).Uint64()
}
