package retrieval

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// fetchBackoffFactor relates the duration of a fetch to the time for which other holders are then
// preferred. A holder that is slow on purpose thus delays a twentieth of a rebuild at most.
const fetchBackoffFactor = 20

// fetchRecord describes the latest fetch from one holder.
type fetchRecord struct {
	duration   time.Duration
	backoffEnd time.Time
}

func (p *holderState) recordFetch(start time.Time) {
	duration := time.Since(start)
	p.lastFetch.Store(&fetchRecord{duration, time.Now().Add(fetchBackoffFactor * duration)})
}

// wasSlow reports whether the latest fetch took at least maxDuration, until its backoff ends.
func (p *holderState) wasSlow(maxDuration time.Duration) bool {
	last := p.lastFetch.Load()
	return last.duration >= maxDuration && time.Now().Before(last.backoffEnd)
}

// RankHolders returns all holders in the order in which to ask them: the node itself, the peers by
// the end of their backoff, and last the relayed and the excluded replicas.
func (s *Collector) RankHolders() []int {
	var preferred, relayed, excluded replicaset.Set
	backoffs, now := make([]time.Duration, cluster.MaxReplicaCount), time.Now()
	for holder := range s.GetHolders().Voters.All() {
		backoffs[holder] = s.holders[holder].lastFetch.Load().backoffEnd.Sub(now)
		switch {
		case holder == s.Self:
		case s.IsExcluded(holder):
			excluded.Add(holder)
		case s.IsRelayed(holder):
			relayed.Add(holder)
		default:
			preferred.Add(holder)
		}
	}
	holders := []int{s.Self}
	for _, group := range []replicaset.Set{preferred, relayed, excluded} {
		holders = append(holders, group.RankMembers(-1, func(holder int) time.Duration { return backoffs[holder] })...)
	}
	return holders
}

// RankResponsiveHolders omits up to f holders whose latest fetch exceeded maxDuration. Without that,
// every batch with a segment that the other holders cannot complete would wait for its timeout.
func (s *Collector) RankResponsiveHolders(maxDuration time.Duration) []int {
	omittedCount, faultLimit := 0, s.GetFaultLimit()
	holders := s.RankHolders()
	for index := len(holders) - 1; index > 0 && omittedCount < faultLimit; index-- {
		if s.holders[holders[index]].wasSlow(maxDuration) {
			holders = slices.Delete(holders, index, index+1)
			omittedCount++
		}
	}
	return holders
}
