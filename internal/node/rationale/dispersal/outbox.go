package dispersal

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/internal/concurrency/wakeup"
	"github.com/lorvane/quorate/internal/node/rationale/shardstore"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// DeliveryBatchBytes ends a batch with the shard that reaches it. It exceeds shardstore.BatchBytes,
	// because one batch per round trip and fsync must keep up with the author.
	DeliveryBatchBytes = 4 << 20
	// maxBatchesInFlight exceeds the segments that are not full and are sealed within one timely round trip.
	maxBatchesInFlight = 32
	// deliveryOverheadBytes covers the memory of a queued shard other than its data.
	deliveryOverheadBytes = 1 << 10
	// deferredBytesPerSecond paces the deferred shards of one holder after a partial partition. At 11
	// claims/s it is 4 times the rate of new shards.
	deferredBytesPerSecond = 64 << 10
)

// delivery is a shard that its holder has not acknowledged.
type delivery struct {
	segment *pendingSegment
	shard   *wire.Shard
	// isDeferred is set if the holder was relayed, and the segment does not need this shard.
	isDeferred bool
}

func (d delivery) getByteCount() int { return len(d.shard.GetData()) + deliveryOverheadBytes }

// isAwaited reports whether a call of Disperse still waits for the segment.
func (d delivery) isAwaited() bool {
	select {
	case <-d.segment.done:
		return false
	default:
		return d.segment.waiterCount.Load() > 0
	}
}

// outbox queues the shards of one holder. Beyond byteLimit it drops the oldest shards that no
// caller waits for; the holder rebuilds those later. The callers bound the others.
type outbox struct {
	byteLimit int
	// ready has an element whenever the outbox may be non-empty.
	ready chan struct{}
	// waitStart is the time since which the holder has had shards to acknowledge and has acknowledged
	// none. It is nil if no shard is in flight, and none but deferred ones are queued.
	waitStart atomic.Pointer[time.Time]

	mutex         sync.Mutex
	deliveries    []delivery
	byteCount     int
	inFlightCount int
	deferredBytes *rate.Limiter
}

func newOutbox(byteLimit int) *outbox {
	deferredBytes := rate.NewLimiter(deferredBytesPerSecond, deferredBytesPerSecond*int(IdleTimeout.Seconds()))
	return &outbox{byteLimit: byteLimit, ready: make(chan struct{}, 1), deferredBytes: deferredBytes}
}

func (o *outbox) addDelivery(next delivery) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.deliveries = append(o.deliveries, next)
	o.byteCount += next.getByteCount()
	if o.byteCount > o.byteLimit {
		// Dropping an eighth at once amortizes the pass over the queue.
		o.deliveries = slices.DeleteFunc(o.deliveries, func(queued delivery) bool {
			isDropped := o.byteCount > o.byteLimit-o.byteLimit/8 && !queued.isAwaited()
			if isDropped {
				o.byteCount -= queued.getByteCount()
			}
			return isDropped
		})
	}
	if !next.isDeferred {
		o.startWait()
	}
}

func (o *outbox) startWait() {
	o.waitStart.CompareAndSwap(nil, new(time.Now()))
	wakeup.Send(o.ready)
}

// releaseIfAwaited ends the deferral of the shard of segment, if a caller still waits for the segment.
func (o *outbox) releaseIfAwaited(segment *pendingSegment) {
	if !(delivery{segment: segment}).isAwaited() {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if index := slices.IndexFunc(o.deliveries, func(queued delivery) bool { return queued.segment == segment }); index >= 0 {
		o.deliveries[index].isDeferred = false
		o.startWait()
	}
}

func (o *outbox) isEmpty() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return len(o.deliveries) == 0
}

// takeBatch removes deliveries until they reach byteLimit: the awaited ones first, and of each kind
// the oldest. If isRelayed, it takes only awaited ones that are not deferred. backlogStart is the lowest
// segment number that stays queued, or 0.
func (o *outbox) takeBatch(byteLimit int, isRelayed bool) (batch []delivery, backlogStart uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	byteCount, now := 0, time.Now()
	for _, takesAll := range []bool{false, true} {
		o.deliveries = slices.DeleteFunc(o.deliveries, func(queued delivery) bool {
			isTaken := byteCount < byteLimit && len(batch) < shardstore.MaxBatchShards && (takesAll && !isRelayed || queued.isAwaited()) &&
				(!queued.isDeferred || !isRelayed && o.deferredBytes.AllowN(now, min(queued.shard.SizeVT(), o.deferredBytes.Burst())))
			if isTaken {
				batch, byteCount = append(batch, queued), byteCount+queued.shard.SizeVT()
				o.byteCount -= queued.getByteCount()
			}
			return isTaken
		})
	}
	if len(batch) > 0 {
		o.inFlightCount++
	} else if o.inFlightCount == 0 {
		o.waitStart.Store(nil)
	}
	for _, queued := range o.deliveries {
		if backlogStart == 0 || queued.segment.number < backlogStart {
			backlogStart = queued.segment.number
		}
	}
	return batch, backlogStart
}

// recordAcknowledgement notes that the holder has answered the oldest batch in flight.
func (o *outbox) recordAcknowledgement() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.inFlightCount--
	o.waitStart.Store(new(time.Now()))
}

// returnBatch undoes takeBatch.
func (o *outbox) returnBatch(batch []delivery) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.inFlightCount--
	o.deliveries = slices.Insert(o.deliveries, 0, batch...)
	for _, returned := range batch {
		o.byteCount += returned.getByteCount()
	}
	wakeup.Send(o.ready)
}
