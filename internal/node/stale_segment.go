package node

import (
	"context"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/voter"
)

const (
	// minStaleSegmentAge keeps a short eviction_delay from doubling the dispersals on a slow link.
	minStaleSegmentAge    = 20 * time.Second
	ownReportPollInterval = 200 * time.Millisecond
)

// renewingDisperser disperses a reply again if its first segment may be evicted before the vote is archived. The number of a
// segment follows the author's ledger, whose time stands still while the node is cut off, and the holders evict by that number.
type renewingDisperser struct {
	voter.Disperser
	node *node
}

// Disperse implements voter.Disperser.
func (d renewingDisperser) Disperse(ctx context.Context, text []byte) (codec.Locator, error) {
	n := d.node
	locator, err := d.Disperser.Disperse(ctx, text)
	isStaleAt := func(now time.Time) bool {
		return locator.Segment < codec.ConvertToSegmentNumber(now.Add(-max(minStaleSegmentAge, n.config.EvictionDelay/2)))
	}
	if err != nil || !isStaleAt(time.Now()) {
		return locator, err
	}
	// The ledger's time is current once it has a report that this node has sent after now.
	now := n.clock.filterReading(time.Now(), n.getTime(), n.view.Load().rationaleState.Time)
	for isStaleAt(now) && n.view.Load().ownReportTimeMs < now.UnixMilli() {
		if !delay.Sleep(ctx, ownReportPollInterval) {
			return locator, ctx.Err()
		}
	}
	if !isStaleAt(n.view.Load().rationaleState.Time) {
		return locator, nil
	}
	return d.Disperser.Disperse(ctx, text)
}
