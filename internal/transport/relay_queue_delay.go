package transport

import (
	"context"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/wakeup"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

const (
	// queueCrossingCount counts the queues that a packet and its acknowledgement pass: each enters and leaves the intermediate node.
	queueCrossingCount = 4
	maxQueueTicks      = sessionTicks
)

// queueProbe measures the queue on the link to an intermediate node. Its pings follow the relayed frames on their
// connection, and end at that node, so no other node's answer or silence enters the result.
type queueProbe struct {
	// startTick is that of the unanswered ping, or 0.
	startTick int
	// delayTicks is the time that a relayed exchange spends in queues. It falls by one in each tick.
	delayTicks int
}

// GetQueueDelay returns what congestion adds to a relayed exchange with peer, through the least congested common neighbor.
// A timeout that causes more relayed traffic must be that much longer. One honest common neighbor bounds the result.
func (r *Relay) GetQueueDelay(peer int) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return time.Duration(r.getQueueTicks(r.listIntermediates(peer))) * tickInterval
}

// runQueueProbe sends the pings that probeIntermediates requests, until ctx ends.
func (r *Relay) runQueueProbe(ctx context.Context, link *Link) {
	for state := &r.peers[link.Peer]; ; {
		select {
		case <-state.probeDue:
		case <-ctx.Done():
			return
		}
		sendPing(ctx, link)
		r.mutex.Lock()
		state.direct.probe.startTick = 0
		r.mutex.Unlock()
	}
}

// The remaining methods of this file require r.mutex.

func (r *Relay) getQueueTicks(intermediates replicaset.Set) int {
	if intermediates == 0 {
		return 0
	}
	queueTicks := maxQueueTicks
	for peer := range intermediates.All() {
		queueTicks = min(queueTicks, r.peers[peer].direct.probe.delayTicks)
	}
	return queueTicks
}

// probeIntermediates runs once in each tick. A node without a relayed route sends no ping.
func (r *Relay) probeIntermediates() {
	var intermediates replicaset.Set
	for peer := range r.peers {
		if r.GetRoute(peer).IsRelayed() {
			intermediates |= r.listIntermediates(peer)
		}
	}
	for peer := range r.peers {
		direct := &r.peers[peer].direct
		probe := &direct.probe
		probe.delayTicks = max(0, probe.delayTicks-1)
		if probe.startTick != 0 {
			waitedTicks := r.tickCount - probe.startTick - int(direct.roundTrip/tickInterval)
			probe.delayTicks = min(max(probe.delayTicks, queueCrossingCount*waitedTicks), maxQueueTicks)
		} else if intermediates.Contains(peer) {
			probe.startTick = r.tickCount
			wakeup.Send(r.peers[peer].probeDue)
		}
	}
}
