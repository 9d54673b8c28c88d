package backpressure

import (
	"sync"
	"time"
)

const (
	// shareAveragingTime is about the time for which a claim is in flight, so that the admissions of a
	// key, discounted by it, estimate the claims that the key has in flight.
	shareAveragingTime = 4 * time.Second
	// A key can always reach guaranteedShare of an equal share, and dominates from dominantShare of it.
	guaranteedShare = 0.5
	dominantShare   = 1.5
	// minActiveCount is the count below which a key is forgotten, 18 s after a single claim.
	minActiveCount = 0.01
)

// Shares divides the admissions of an overloaded committee among the client keys. It is safe for
// concurrent use, and its zero value is ready. All times are monotonic.
type Shares struct {
	mutex sync.Mutex
	// counts holds the admissions of each active key, discounted by their age at updateTime.
	counts     map[string]float64
	updateTime time.Duration
}

// RecordAdmissions counts admittedCount claims of clientKey.
func (s *Shares) RecordAdmissions(now time.Duration, clientKey string, admittedCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.counts == nil {
		s.counts = map[string]float64{}
	}
	s.discountCounts(now)
	s.counts[clientKey] += float64(admittedCount)
}

// GetShare returns the number of claims that clientKey may submit even without headroom, and whether
// it has taken so much more than other active keys that a node without headroom must refuse it.
func (s *Shares) GetShare(now time.Duration, clientKey string) (reservedCount int, isDominant bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	totalCount := s.discountCounts(now)
	ownCount, keyCount := s.counts[clientKey], len(s.counts)
	if ownCount == 0 {
		keyCount++
	}
	equalShare := totalCount / float64(keyCount)
	return max(0, int(guaranteedShare*equalShare-ownCount)), ownCount > dominantShare*equalShare
}

func (s *Shares) discountCounts(now time.Duration) (totalCount float64) {
	factor := 1 - computeWeight(max(0, now-s.updateTime), shareAveragingTime)
	s.updateTime = max(s.updateTime, now)
	for clientKey := range s.counts {
		if s.counts[clientKey] *= factor; s.counts[clientKey] < minActiveCount {
			delete(s.counts, clientKey)
		}
		totalCount += s.counts[clientKey]
	}
	return totalCount
}
