package dispersal

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// DeferralTimeout is how long a segment waits for a quorum before its deferred shards are sent too.
	// It bounds the delay that faulty holders can add in a partial partition.
	DeferralTimeout = 500 * time.Millisecond
)

// queueShards hands each shard of segment to the outbox of its holder.
func (s *Disperser) queueShards(segment *pendingSegment, shards []*wire.Shard) {
	deferred := s.selectDeferredHolders(segment)
	for index, holder := range segment.holders.Voters.ListReplicas() {
		if !s.IsExcluded(holder) {
			s.holders[holder].outbox.addDelivery(delivery{segment, shards[index], deferred.Contains(holder)})
		}
	}
	if deferred != 0 {
		time.AfterFunc(DeferralTimeout, func() {
			for holder := range deferred.All() {
				s.holders[holder].outbox.releaseIfAwaited(segment)
			}
		})
	}
}

// selectDeferredHolders returns the relayed holders that a quorum does not need. Their shards wait for
// the direct path, because a single intermediate node may have to carry those of all authors.
func (s *Disperser) selectDeferredHolders(segment *pendingSegment) (deferred replicaset.Set) {
	if segment.hasDictionary {
		return 0
	}
	missingCount := segment.holders.Quorum
	for holder := range segment.holders.Voters.All() {
		if s.IsRelayed(holder) {
			deferred.Add(holder)
		} else if s.isAcknowledging(holder) {
			missingCount--
		}
	}
	// Each author starts at another relayed holder, which spreads the shards evenly.
	relayed := slices.Collect(deferred.All())
	for index := range relayed {
		if holder := relayed[(s.Self+index)%len(relayed)]; missingCount > 0 && s.isAcknowledging(holder) {
			deferred.Remove(holder)
			missingCount--
		}
	}
	if missingCount > 0 {
		return 0
	}
	return deferred
}
