package node

import (
	"context"
	"errors"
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

// errStaleLateVote ends an incarnation, because a second vote of it that names another segment would be evidence of
// equivocation. The next incarnation disperses the saved answer again, and votes on it.
var errStaleLateVote = errors.New("a late vote names a rationale segment that the holders may evict before it is archived")

// computeStaleCutoff returns the lowest segment number that a vote may name at now.
func (n *node) computeStaleCutoff(now time.Time) uint64 {
	return codec.ConvertToSegmentNumber(now.Add(-max(minStaleSegmentAge, n.config.EvictionDelay/2)))
}

// checkLateSegments requires the executor's mutex. It omits the votes on open tallies, because eviction stops before those.
func (n *node) checkLateSegments() error {
	state := n.replica.GetLedger()
	if !n.replica.HasLateVoteBefore(n.computeStaleCutoff(state.GetTime())) || len(state.GetArchiveURLs()) == 0 {
		return nil
	}
	n.logger.Warn("restarting the replica to disperse its saved answers again", "error", errStaleLateVote)
	return errStaleLateVote
}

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
	isStaleAt := func(now time.Time) bool { return locator.Segment < n.computeStaleCutoff(now) }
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
