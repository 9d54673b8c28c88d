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
	// From shortIntervalReplyCount, which is 150 replies a second, releases are twice as frequent. Their fixed
	// cost is then under a tenth of that of the claims. See journal/wait-across-sites.md.
	shortIntervalReplyCount = 300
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

// schedule aligns the work of a busy committee to the multiples of the release interval on the wall clock.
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
	lead := time.Duration(1.25*s.peakDuration.getValue(now)).Truncate(leadStep) + leadStep
	return now.Add(s.computeReleaseLocked(now, lead).Delay)
}

func (s *schedule) recordDispersal(now time.Time, duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.peakDuration = decayingValue{max(s.peakDuration.getValue(now), float64(min(duration, timing.MaxReleaseLead))), now}
}

// computeReleaseLocked returns the next instant that precedes a release by lead, or by its maximum lead if that is less.
// It returns the zero value at a low rate.
func (s *schedule) computeReleaseLocked(now time.Time, lead time.Duration) timing.Release {
	release := timing.Release{Interval: timing.ReleaseInterval}
	switch replyCount := s.replyCount.getValue(now); {
	case replyCount < minPacedReplyCount:
		return timing.Release{}
	case replyCount >= shortIntervalReplyCount:
		release.Interval /= 2
	}
	shifted := now.Add(min(lead, release.GetMaxLead()))
	release.Delay = release.Interval - shifted.Sub(shifted.Truncate(release.Interval))
	return release
}

// GetNextRelease returns when the node's next votes should be proposed, or the zero value while replies are rare.
func (s *Disperser) GetNextRelease() timing.Release {
	s.schedule.mutex.Lock()
	defer s.schedule.mutex.Unlock()
	return s.schedule.computeReleaseLocked(time.Now(), 0)
}
