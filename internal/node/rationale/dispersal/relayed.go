package dispersal

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// DeferralTimeout is how long a segment waits for a quorum before its deferred shards are sent too, apart from the
	// queue of the relay, which those shards would only lengthen. It bounds the delay that faulty holders can add in a partial partition.
	DeferralTimeout = 500 * time.Millisecond
)

// queueShards hands each shard of segment to the outbox of its holder.
func (s *Disperser) queueShards(segment *pendingSegment, shards []*wire.Shard) {
	queueDelay := s.estimateRelayQueueDelay(segment)
	deferred := s.selectDeferredHolders(segment, queueDelay)
	for index, holder := range segment.holders.Voters.ListReplicas() {
		if !s.IsExcluded(holder) {
			s.holders[holder].outbox.addDelivery(delivery{segment, shards[index], deferred.Contains(holder)})
		}
	}
	if deferred != 0 {
		time.AfterFunc(queueDelay+DeferralTimeout, func() {
			for holder := range deferred.All() {
				s.holders[holder].outbox.releaseIfAwaited(segment)
			}
		})
	}
}

// estimateRelayQueueDelay returns the shortest queue delay among the relayed holders of segment, or 0 without any.
func (s *Disperser) estimateRelayQueueDelay(segment *pendingSegment) time.Duration {
	var delays []time.Duration
	for holder := range segment.holders.Voters.All() {
		if s.IsRelayed(holder) {
			delays = append(delays, s.Relay.GetQueueDelay(holder))
		}
	}
	if len(delays) == 0 {
		return 0
	}
	return slices.Min(delays)
}

// selectDeferredHolders returns the relayed holders that a quorum does not need. Their shards wait for
// the direct path, because a single intermediate node may have to carry those of all authors.
func (s *Disperser) selectDeferredHolders(segment *pendingSegment, queueDelay time.Duration) (deferred replicaset.Set) {
	if segment.hasDictionary {
		return 0
	}
	missingCount := segment.holders.Quorum
	for holder := range segment.holders.Voters.All() {
		if s.IsRelayed(holder) {
			deferred.Add(holder)
		} else if s.isAcknowledging(holder, queueDelay) {
			missingCount--
		}
	}
	// Each author starts at another relayed holder, which spreads the shards evenly.
	relayed := slices.Collect(deferred.All())
	for index := range relayed {
		if holder := relayed[(s.Self+index)%len(relayed)]; missingCount > 0 && s.isAcknowledging(holder, queueDelay) {
			deferred.Remove(holder)
			missingCount--
		}
	}
	if missingCount > 0 {
		return 0
	}
	return deferred
}
