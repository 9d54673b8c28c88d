package rationale

import (
	"slices"
	"sync"

	"github.com/lorvane/quorate/internal/concurrency/wakeup"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// A batch ends with the shard that reaches maxBatchShards or a size limit. Deliveries have the
	// larger one, because one batch per round trip and fsync must keep up with the author.
	deliveryBatchBytes = 4 << 20
	batchBytes         = 1 << 20
	maxBatchShards     = 256
	// deliveryOverheadBytes covers the memory of a queued shard other than its data.
	deliveryOverheadBytes = 1 << 10
)

// delivery is a shard that its holder has not acknowledged.
type delivery struct {
	segment *dispersal
	shard   *wire.Shard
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

	mutex      sync.Mutex
	deliveries []delivery
	byteCount  int
}

func newOutbox(byteLimit int) *outbox {
	return &outbox{byteLimit: byteLimit, ready: make(chan struct{}, 1)}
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
	wakeup.Send(o.ready)
}

// takeBatch removes the oldest deliveries.
func (o *outbox) takeBatch() []delivery {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	count, byteCount := 0, 0
	for ; count < min(len(o.deliveries), maxBatchShards) && byteCount < deliveryBatchBytes; count++ {
		byteCount += o.deliveries[count].getByteCount()
	}
	batch := slices.Clone(o.deliveries[:count])
	o.deliveries = slices.Delete(o.deliveries, 0, count)
	o.byteCount -= byteCount
	return batch
}

// returnBatch undoes takeBatch.
func (o *outbox) returnBatch(batch []delivery) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.deliveries = slices.Insert(o.deliveries, 0, batch...)
	for _, returned := range batch {
		o.byteCount += returned.getByteCount()
	}
	wakeup.Send(o.ready)
}
