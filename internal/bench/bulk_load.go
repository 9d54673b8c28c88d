package bench

import (
	"context"
	"sync"
	"time"

	"github.com/lorvane/quorate/client"
)

// bulkIndexOffset separates the IDs and the content of bulk claims from those of live ones.
const bulkIndexOffset = variantIndexOffset / 2

// generateBulkLoad submits new bulk claims at bulk_rate, or as fast as the cluster decides them, until the scenario's duration.
func (r *run) generateBulkLoad(ctx context.Context, operations *sync.WaitGroup) {
	load := &r.Scenario.Load
	ctx = client.WithSubmitOptions(ctx, client.SubmitOptions{IsBulk: true})
	slots := make(chan struct{}, load.MaxInFlight)
	for index := range uint64(load.BulkRate * r.Scenario.Duration.Seconds()) {
		slots <- struct{}{}
		if !r.sleepUntil(ctx, time.Duration(float64(index)/load.BulkRate*float64(time.Second))) || r.getOffset() >= r.Scenario.Duration {
			return
		}
		operations.Go(func() {
			defer func() { <-slots }()
			r.submitArrival(ctx, arrival{originalIndex: bulkIndexOffset + index, scheduledAt: r.getOffset()})
		})
	}
}
