package client

import (
	"cmp"
	"sync/atomic"
	"time"
)

const (
	// The next read is larger after one that took less than fastReadDuration, and smaller after one that
	// took more than slowReadDuration. Both leave time for the duplicate replies of a hedged call.
	fastReadDuration    = congestedHedgeDelay / 2
	slowReadDuration    = 2 * congestedHedgeDelay
	minLogPageLimit     = 64
	initialLogPageLimit = 128
)

// logPageLimit adapts the record count of a log read to the link, so that the read ends within its timeout.
// The zero value allows initialLogPageLimit records, because the hedged copies of a first page that is too large cannot be recalled.
type logPageLimit struct{ limit atomic.Int64 }

func (l *logPageLimit) getLimit() int { return cmp.Or(int(l.limit.Load()), initialLogPageLimit) }

func (l *logPageLimit) setLimit(recordCount int) { l.limit.Store(int64(recordCount)) }

// observeRead takes the duration of a read of recordCount records, whether or not it succeeded.
func (l *logPageLimit) observeRead(recordCount int, duration time.Duration, err error) {
	limit := l.getLimit()
	switch {
	case duration > slowReadDuration && recordCount > minLogPageLimit:
		limit = max(min(limit, recordCount/4), minLogPageLimit)
	case duration < fastReadDuration && recordCount >= limit && err == nil:
		limit = min(2*limit, maxLogReadCount)
	case duration <= slowReadDuration && recordCount >= limit && err == nil:
		// No read is fast if the round trip is long.
		limit = min(limit+limit/8, maxLogReadCount)
	default:
		return
	}
l.setLimit(limit)
}
