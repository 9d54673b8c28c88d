package quorumclient

import (
	"sync"
	"time"
)

const maxRoundGrowth = 16

// exportRoundLimit adapts the number of claims that an export reads concurrently. Concurrent reads share the link, so on a slow one
// none of many would finish. It outlasts a page, because a round of evicted claims takes two round trips to the bucket.
// The zero value allows one claim.
type exportRoundLimit struct {
	mutex                     sync.Mutex
	claimCount, bytesPerClaim int
}

// GetLimit returns the claim count of a round that should add about maxBytes at most.
func (l *exportRoundLimit) GetLimit(maxBytes int) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return max(1, min(l.claimCount, 1+maxBytes/max(1, l.bytesPerClaim)))
}

// ObserveRound takes a successful round.
func (l *exportRoundLimit) ObserveRound(claimCount, byteCount int, duration time.Duration) {
	if claimCount == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	limit := int(float64(claimCount) * min(maxRoundGrowth, FastReadDuration.Seconds()/duration.Seconds()))
	// The last round of a page is below the limit, so only a slow round lowers that.
	if duration < FastReadDuration {
		limit = max(limit, l.claimCount)
	}
	l.claimCount, l.bytesPerClaim = limit, byteCount/claimCount
}

// ResetLimit takes a failed round.
func (l *exportRoundLimit) ResetLimit() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.claimCount = 0
}
