package rationale

import "time"

const (
	// minWindowBytes holds the shards of 2 s at 11 claims/s.
	minWindowBytes = 32 << 10
	// transferTimeTarget exceeds a round trip between distant sites, and is far below the
	// silence after which the transport closes a connection.
	transferTimeTarget = 500 * time.Millisecond
	// peakReplyBytesPerSecond is 11 incompressible replies of 20 KB. Their shards take 4.2 Mbit/s with 13 replicas.
	peakReplyBytesPerSecond = 11 * 20_000
	// maxCoveredRoundTrip is the round trip beyond which a vote misses the expiry in any case.
	maxCoveredRoundTrip = 8 * time.Second
)

// congestionWindow limits the size of a transfer to what recently took transferTimeTarget. On a slow
// link, larger transfers would delay the blocks that share it, and restart after every timeout.
// The durations must exclude the disk, because a slow fsync needs larger transfers and not smaller ones.
type congestionWindow struct{ byteLimit, maxBytes int }

func newCongestionWindow(maxBytes int) congestionWindow {
	return congestionWindow{minWindowBytes, maxBytes}
}

func (w *congestionWindow) recordTransfer(byteCount int, duration time.Duration) {
	if duration > transferTimeTarget {
		w.byteLimit = max(minWindowBytes, min(w.byteLimit, byteCount)/2)
	} else {
		w.byteLimit = min(w.maxBytes, max(w.byteLimit, 2*byteCount))
	}
}
