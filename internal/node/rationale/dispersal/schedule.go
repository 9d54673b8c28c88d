package dispersal

import (
	"math"
	"sync"
	"time"

	"github.com/lorvane/quorate/internal/core/timing"
)

const (
	// decayTime is the time constant of the schedule's estimates.
	decayTime = 2 * time.Second
	// minPacedReplyCount is the decayed count of replies from which rounds would run without a pause.
	minPacedReplyCount = 4
	// leadStep quantizes the lead of a seal, so that most authors seal at the same instant.
	leadStep = 25 * time.Millisecond
)

// decayingValue is a number that falls by e in each decayTime.
type decayingValue struct {
	value      float64
	updateTime time.Time
}

func (d decayingValue) getValue(now time.Time) float64 {
	return d.value * math.Exp(-float64(now.Sub(d.updateTime))/float64(decayTime))
}

// schedule aligns the work of a busy committee to the multiples of timing.ReleaseInterval on the wall clock.
// Each author seals its segments just early enough for its votes to be ready then. All authors thus share one
// fsync of each holder, one pair of rounds and one checkpoint. Clocks that disagree lose only that sharing.
type schedule struct {
	mutex      sync.Mutex
	replyCount decayingValue
	// peakDuration is the longest recent time from a seal to its quorum.
	peakDuration decayingValue
}

// addReply returns the time at which a reply that arrives at now must be sealed.
func (s *schedule) addReply(now time.Time) (sealTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replyCount = decayingValue{s.replyCount.getValue(now) + 1, now}
	lead := min(time.Duration(1.25*s.peakDuration.getValue(now)).Truncate(leadStep)+leadStep, timing.MaxReleaseLead)
	return now.Add(s.computeDelayLocked(now, lead))
}

func (s *schedule) recordDispersal(now time.Time, duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.peakDuration = decayingValue{max(s.peakDuration.getValue(now), float64(min(duration, timing.MaxReleaseLead))), now}
}

// computeDelayLocked returns the time until the next instant that precedes a release by lead, or 0 at a low rate.
func (s *schedule) computeDelayLocked(now time.Time, lead time.Duration) time.Duration {
	if s.replyCount.getValue(now) < minPacedReplyCount {
		return 0
	}
	shifted := now.Add(lead)
	return timing.ReleaseInterval - shifted.Sub(shifted.Truncate(timing.ReleaseInterval))
}

// GetReleaseDelay returns the time until the node's next votes should be proposed, or 0 while replies are rare.
func (s *Disperser) GetReleaseDelay() time.Duration {
	s.schedule.mutex.Lock()
	defer s.schedule.mutex.Unlock()
	return s.schedule.computeDelayLocked(time.Now(), 0)
}
