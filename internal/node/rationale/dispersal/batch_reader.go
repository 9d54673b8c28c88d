package dispersal

import (
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/congestion"
)

// queuedBatch is a received batch that is not stored yet.
type queuedBatch struct {
	codec.ReusableBatch
	arrivalTime time.Time
}

func (b *queuedBatch) getWeight() int64 { return int64(min(cap(b.Encoded), DeliveryBatchBytes)) }

var queuedBatches = sync.Pool{New: func() any { return &queuedBatch{} }}

// batchReader receives the batches of one stream during an fsync, so that they share the next one. It
// holds up to DeliveryBatchBytes and one more batch.
type batchReader struct {
	batches chan *queuedBatch
	memory  *semaphore.Weighted
	// err is valid once batches is closed.
	err error
}

// startBatchReader reads until stream ends.
func startBatchReader(stream grpc.ServerStream) *batchReader {
	r := &batchReader{batches: make(chan *queuedBatch, maxBatchesInFlight), memory: semaphore.NewWeighted(DeliveryBatchBytes)}
	go func() {
		defer close(r.batches)
		for r.err == nil {
			r.err = r.receiveBatch(stream)
		}
	}()
	return r
}

func (r *batchReader) receiveBatch(stream grpc.ServerStream) error {
	batch := queuedBatches.Get().(*queuedBatch)
	if err := stream.RecvMsg(&batch.ReusableBatch); err != nil {
		return err
	}
	batch.arrivalTime = time.Now()
	if err := r.memory.Acquire(stream.Context(), batch.getWeight()); err != nil {
		return err
	}
	select {
	case r.batches <- batch:
		return nil
	case <-stream.Context().Done():
		return stream.Context().Err()
	}
}

// takeBatches waits for a batch, and returns all that have arrived. They are valid until releaseBatches.
func (r *batchReader) takeBatches() (group []*queuedBatch, err error) {
	for batch := range r.batches {
		if group = append(group, batch); len(r.batches) == 0 || len(group) == maxBatchesInFlight {
			return group, nil
		}
	}
	return nil, r.err
}

func (r *batchReader) releaseBatches(group []*queuedBatch) {
	for _, batch := range group {
		r.memory.Release(batch.getWeight())
		// A few small batches in large buffers would exhaust the memory of a stream.
		if cap(batch.Encoded) <= max(congestion.MinWindowBytes, 4*len(batch.Encoded)) {
			queuedBatches.Put(batch)
		}
	}
}
