package rationale

import (
	"slices"
	"time"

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

func (p *peer) recordFetch(start time.Time) {
	duration := time.Since(start)
	p.lastFetch.Store(&fetchRecord{duration, time.Now().Add(fetchBackoffFactor * duration)})
}

// rankHolders returns all holders in the order in which to ask them: the node itself, the peers by
// the end of their backoff, and last the relayed and the excluded replicas.
func (s *Service) rankHolders() []int {
	var preferred, relayed, excluded replicaset.Set
	backoffs, now := make([]time.Duration, len(s.peers)), time.Now()
	for holder, peer := range s.peers {
		backoffs[holder] = peer.lastFetch.Load().backoffEnd.Sub(now)
		switch {
		case holder == s.config.Self:
		case s.isExcluded(holder):
			excluded.Add(holder)
		case s.isRelayed(holder):
			relayed.Add(holder)
		default:
			preferred.Add(holder)
		}
	}
	holders := []int{s.config.Self}
	for _, group := range []replicaset.Set{preferred, relayed, excluded} {
		holders = append(holders, group.RankMembers(-1, func(holder int) time.Duration { return backoffs[holder] })...)
	}
	return holders
}

// rankDirectHolders omits the relayed holders from rankRepairHolders. Only downloadThroughRelay asks those for a repair.
func (s *Service) rankDirectHolders() []int {
	return slices.DeleteFunc(s.rankRepairHolders(), s.isRelayed)
}

// rankRepairHolders omits up to f holders whose latest fetch exceeded repairHedgeDelay. Without that,
// every batch with a segment that the other holders cannot complete would wait for its timeout.
func (s *Service) rankRepairHolders() []int {
	omittedCount, faultLimit := 0, s.membership.Load().GetFaultLimit()
	holders := s.rankHolders()
	for index := len(holders) - 1; index > 0 && omittedCount < faultLimit; index-- {
		if last := s.peers[holders[index]].lastFetch.Load(); last.duration >= repairHedgeDelay && time.Now().Before(last.backoffEnd) {
			holders = slices.Delete(holders, index, index+1)
			omittedCount++
		}
	}
	return holders
}
