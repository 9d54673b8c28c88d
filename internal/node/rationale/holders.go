package rationale

import (
	"slices"
	"time"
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
	var preferred, relayed, excluded []int
	backoffEnds := make([]time.Time, len(s.peers))
	for holder, peer := range s.peers {
		backoffEnds[holder] = peer.lastFetch.Load().backoffEnd
		switch {
		case holder == s.config.Self:
		case s.isExcluded(holder):
			excluded = append(excluded, holder)
		case s.isRelayed(holder):
			relayed = append(relayed, holder)
		default:
			preferred = append(preferred, holder)
		}
	}
	slices.SortFunc(preferred, func(a, b int) int { return backoffEnds[a].Compare(backoffEnds[b]) })
	return slices.Concat([]int{s.config.Self}, preferred, relayed, excluded)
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
