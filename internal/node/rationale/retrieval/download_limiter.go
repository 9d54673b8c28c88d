package retrieval

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lorvane/quorate/internal/node/rationale/congestion"
)

const (
	// maxConcurrentDownloads is about the number of downloads from a quorum that maxConcurrentFetches serves
	// without queuing, so that their durations measure the network.
	maxConcurrentDownloads = 5
	// DownloadPauseFactor relates the time by which a download exceeded congestion.TransferTimeTarget to the pause after it.
	DownloadPauseFactor = 3
	// A download is canceled at Timeout, so a duration above maxDownloadDuration measures a pause of the process and not the links.
	maxDownloadDuration = Timeout + congestion.TransferTimeTarget
)

// downloadLimiter makes the downloads for audits yield to claims, which share their links. After a download
// that exceeded congestion.TransferTimeTarget they run one at a time, each followed by a pause. The slower the links
// are, the fewer bytes the node therefore requests, however often clients hedge and retry.
type downloadLimiter struct {
	// queue admits one waiter for slots, so that each reads isCongested at the end of its wait.
	queue, slots *semaphore.Weighted
	isCongested  atomic.Bool
}

func newDownloadLimiter() *downloadLimiter {
	return &downloadLimiter{queue: semaphore.NewWeighted(1), slots: semaphore.NewWeighted(maxConcurrentDownloads)}
}

// startDownload waits for a slot, or fails when ctx ends. Only the first call of finishDownload has an effect.
func (l *downloadLimiter) startDownload(ctx context.Context) (finishDownload func(), err error) {
	if err := l.queue.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer l.queue.Release(1)
	slotCount := int64(1)
	if err := l.slots.Acquire(ctx, slotCount); err != nil {
		return nil, err
	}
	if l.isCongested.Load() {
		l.slots.Release(slotCount)
		slotCount = maxConcurrentDownloads
		if err := l.slots.Acquire(ctx, slotCount); err != nil {
			return nil, err
		}
	}
	start := time.Now()
	return sync.OnceFunc(func() {
		duration := time.Since(start)
		if duration > maxDownloadDuration {
			l.slots.Release(slotCount)
			return
		}
		excess := duration - congestion.TransferTimeTarget
		l.isCongested.Store(excess > 0)
		time.AfterFunc(DownloadPauseFactor*excess, func() { l.slots.Release(slotCount) })
	}), nil
}

// getHedgeDelay is longer under congestion, because a late holder is then rarely a faulty one.
func (l *downloadLimiter) getHedgeDelay() time.Duration {
	if l.isCongested.Load() {
		return Timeout / 2
	}
	return retrievalHedgeDelay
}
