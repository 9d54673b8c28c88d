package transport

import (
	"time"

	"golang.org/x/time/rate"
)

const (
	// Each target has targetBytesPerSecond of its own, because a Byzantine target could use up a shared
	// budget. That is 2.5 times the need at 11 claims/s.
	targetBytesPerSecond = 64 << 10
	// All targets of an origin share the surplus, which suffices for 500 claims/s through one node.
	surplusBytesPerSecond = 2 << 20
	// targetFramesPerSecond keeps the frames of one origin at 4% of the PeerCostPerSecond of the node that
	// forwards them.
	targetFramesPerSecond = 512
	// frameOverheadBytes covers the signature and the other fields of a frame.
	frameOverheadBytes = 96
)

// forwardingBudget bounds what a node forwards for one origin. The zero value is ready for use.
type forwardingBudget struct {
	surplusBytes *rate.Limiter
	targets      map[int]targetBudget
}

type targetBudget struct{ bytes, frames *rate.Limiter }

// allowFrame charges a frame for target with a packet of packetBytes, unless it exceeds the budget.
func (b *forwardingBudget) allowFrame(target, packetBytes int) bool {
	if b.targets == nil {
		b.surplusBytes, b.targets = rate.NewLimiter(surplusBytesPerSecond, 2*surplusBytesPerSecond), map[int]targetBudget{}
	}
	own, exists := b.targets[target]
	if !exists {
		own = targetBudget{rate.NewLimiter(targetBytesPerSecond, originFrameBytes), rate.NewLimiter(targetFramesPerSecond, 2*targetFramesPerSecond)}
		b.targets[target] = own
	}
	now, byteCount := time.Now(), packetBytes+frameOverheadBytes
	return own.frames.AllowN(now, 1) && (own.bytes.AllowN(now, byteCount) || b.surplusBytes.AllowN(now, byteCount))
}
