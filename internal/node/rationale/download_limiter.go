package rationale

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// maxConcurrentDownloads is about the number of downloads from a quorum that maxConcurrentFetches serves
	// without queuing, so that their durations measure the network.
	maxConcurrentDownloads = 5
	// downloadPauseFactor relates the time by which a download exceeded transferTimeTarget to the pause after it.
	downloadPauseFactor = 3
)

// downloadLimiter makes the downloads for audits yield to claims, which share their links. After a download
// that exceeded transferTimeTarget they run one at a time, each followed by a pause. The slower the links
// are, the fewer bytes the node therefore requests, however often clients hedge and retry.
type downloadLimiter struct {
	// queue admits one waiter for turns, so that each reads isCongested at the end of its wait.
	queue, turns *semaphore.Weighted
	isCongested  atomic.Bool
}

func newDownloadLimiter() *downloadLimiter {
	return &downloadLimiter{queue: semaphore.NewWeighted(1), turns: semaphore.NewWeighted(maxConcurrentDownloads)}
}

// startDownload waits for a turn, or fails when ctx ends. Only the first call of finishDownload has an effect.
func (l *downloadLimiter) startDownload(ctx context.Context) (finishDownload func(), err error) {
	if err := l.queue.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer l.queue.Release(1)
	turnCount := int64(1)
	if err := l.turns.Acquire(ctx, turnCount); err != nil {
		return nil, err
	}
	if l.isCongested.Load() {
		l.turns.Release(turnCount)
		turnCount = maxConcurrentDownloads
		if err := l.turns.Acquire(ctx, turnCount); err != nil {
			return nil, err
		}
	}
	start := time.Now()
	return sync.OnceFunc(func() {
		excess := time.Since(start) - transferTimeTarget
		l.isCongested.Store(excess > 0)
		time.AfterFunc(downloadPauseFactor*excess, func() { l.turns.Release(turnCount) })
	}), nil
}

// getHedgeDelay is longer under congestion, because a late holder is then rarely a faulty one.
func (l *downloadLimiter) getHedgeDelay() time.Duration {
	if l.isCongested.Load() {
		return retrievalTimeout / 2
	}
	return retrievalHedgeDelay
}
