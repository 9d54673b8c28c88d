package quorumclient

import (
	"cmp"
	"sync/atomic"
	"time"
)

const (
	// FastReadDuration is the duration below which the next read is larger. Above slowReadDuration it is smaller.
	// Both leave time for the duplicate replies of a hedged call.
	FastReadDuration    = CongestedHedgeDelay / 2
	slowReadDuration    = 2 * CongestedHedgeDelay
	minLogPageLimit     = 64
	initialLogPageLimit = 128
)

// LogPageLimit adapts the record count of a log read to the link, so that the read ends within its timeout.
// The zero value allows initialLogPageLimit records, because the hedged copies of a first page that is too large cannot be recalled.
type logPageLimit struct{ limit atomic.Int64 }

func (l *logPageLimit) getLimit() int { return cmp.Or(int(l.limit.Load()), initialLogPageLimit) }

func (l *logPageLimit) SetLimit(recordCount int) { l.limit.Store(int64(recordCount)) }

// observeRead takes the duration of a read of recordCount records, whether or not it succeeded.
func (l *logPageLimit) observeRead(recordCount int, duration time.Duration, err error) {
	limit := l.getLimit()
	switch {
	case duration > slowReadDuration && recordCount > minLogPageLimit:
		limit = max(min(limit, recordCount/4), minLogPageLimit)
	case duration < FastReadDuration && recordCount >= limit && err == nil:
		limit = min(2*limit, MaxLogReadCount)
	case duration <= slowReadDuration && recordCount >= limit && err == nil:
		// No read is fast if the round trip is long.
		limit = min(limit+limit/8, MaxLogReadCount)
	default:
		return
	}
	l.SetLimit(limit)
}
