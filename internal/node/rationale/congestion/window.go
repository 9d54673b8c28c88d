// Package congestion estimates what a link carries, from the durations of shard transfers.
package congestion

import "time"

const (
	// MinWindowBytes holds the shards of 2 s at 11 claims/s.
	MinWindowBytes = 32 << 10
	// TransferTimeTarget exceeds a round trip between distant sites, and is far below the
	// silence after which the transport closes a connection.
	TransferTimeTarget = 500 * time.Millisecond
)

// Window limits the size of a transfer to what recently took TransferTimeTarget. On a slow
// link, larger transfers would delay the blocks that share it, and restart after every timeout.
// The durations must exclude the disk, because a slow fsync needs larger transfers and not smaller ones.
type Window struct {
	// ByteLimit is the current limit.
	ByteLimit int
	maxBytes  int
}

// NewWindow returns a window of MinWindowBytes that can grow to maxBytes.
func NewWindow(maxBytes int) Window {
	return Window{MinWindowBytes, maxBytes}
}

// RecordTransfer adapts the limit to a finished transfer.
func (w *Window) RecordTransfer(byteCount int, duration time.Duration) {
	if duration > TransferTimeTarget {
		w.ByteLimit = max(MinWindowBytes, min(w.ByteLimit, byteCount)/2)
	} else {
		w.ByteLimit = min(w.maxBytes, max(w.ByteLimit, 2*byteCount))
	}
}
