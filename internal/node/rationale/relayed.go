package rationale

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// deferralTimeout is how long a segment waits for a quorum before its deferred shards are sent too.
	// It bounds the delay that faulty holders can add in a partial partition.
	deferralTimeout = 500 * time.Millisecond
	// deferralMargin covers the difference between two clocks.
	deferralMargin = 10 * time.Second
)

// isRelayed reports whether the traffic to peer passes through other nodes.
func (s *Service) isRelayed(peer int) bool { return s.config.Relay.GetRoute(peer).IsRelayed() }

// queueShards hands shard i of segment to the outbox of holder i.
func (s *Service) queueShards(segment *dispersal, shards []*wire.Shard) {
	deferred := s.selectDeferredHolders(segment)
	for holder, shard := range shards {
		if !s.isExcluded(holder) {
			s.peers[holder].outbox.addDelivery(delivery{segment, shard, deferred.Contains(holder)})
		}
	}
	if deferred != 0 {
		time.AfterFunc(deferralTimeout, func() {
			for holder := range deferred.All() {
				s.peers[holder].outbox.releaseIfAwaited(segment)
			}
		})
	}
}

// selectDeferredHolders returns the relayed holders that a quorum does not need. Their shards wait for
// the direct path, because a single intermediate node may have to carry those of all authors.
func (s *Service) selectDeferredHolders(segment *dispersal) (deferred replicaset.Set) {
	if segment.hasVocabulary {
		return 0
	}
	missingCount := s.membership.Load().GetQuorum()
	for holder := range s.peers {
		if s.isRelayed(holder) {
			deferred.Add(holder)
		} else if s.isAcknowledging(holder) {
			missingCount--
		}
	}
	// Each author starts at another relayed holder, which spreads the shards evenly.
	relayed := slices.Collect(deferred.All())
	for index := range relayed {
		if holder := relayed[(s.config.Self+index)%len(relayed)]; missingCount > 0 && s.isAcknowledging(holder) {
			deferred.Remove(holder)
			missingCount--
		}
	}
	if missingCount > 0 {
		return 0
	}
	return deferred
}

// isDeferredByAuthor reports whether the author of segment is relayed, and the direct peers may have no spare
// shard. A rebuild would then load a link that ordering needs. That author delivers the shard after the partition.
func (s *Service) isDeferredByAuthor(segment *wire.ShardSummary) bool {
	author := int(segment.GetAuthor())
	return s.isRelayed(author) &&
		segment.GetSegment() <= convertToSegmentNumber(time.Now().Add(deferralMargin)) && s.countDirectHolders(author) <= s.coder.base.dataShardCount
}

// countDirectHolders estimates how many peers that are not relayed hold each segment of a relayed author, which
// delivers it to a quorum and to all its direct peers. An estimate that is too high costs no relayed download.
func (s *Service) countDirectHolders(author int) int {
	relayed, _ := s.config.Relay.ListIndirectPeers()
	return max(s.membership.Load().GetQuorum()-relayed.Count(), s.config.Relay.CountCommonNeighbors(author))
}
