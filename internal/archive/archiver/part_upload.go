package archiver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/delay"
)

const (
	minHedgeDelay = 2 * time.Second
	// hedgeFactor keeps a link that slows every upload from getting twice the load.
	hedgeFactor = 3
)

// uploadHedger repeats an upload that takes much longer than the recent ones, instead of waiting for its timeout.
type uploadHedger struct {
	// meanDuration is a moving average in nanoseconds, or 0 before the first upload. A lost update is harmless.
	meanDuration atomic.Int64
}

// runUpload calls upload, which must be idempotent, at most twice. It returns after both calls, with nil if either has succeeded.
func (h *uploadHedger) runUpload(ctx context.Context, upload func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		hedge    sync.WaitGroup
		isHedged bool
	)
	start := time.Now()
	hedge.Go(func() {
		// The mean can rise during the wait.
		for delay.Sleep(ctx, minHedgeDelay) {
			if mean := time.Duration(h.meanDuration.Load()); mean > 0 && time.Since(start) >= hedgeFactor*mean {
				if isHedged = upload(ctx) == nil; isHedged {
					cancel()
				}
				return
			}
		}
	})
	err := upload(ctx)
	cancel()
	if hedge.Wait(); err != nil && !isHedged {
		return err
	}
	duration, mean := int64(time.Since(start)), h.meanDuration.Load()
	if mean > 0 {
		duration = (7*mean + duration) / 8
	}
	h.meanDuration.Store(max(duration, 1))
	return nil
}
