package transport

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// slowRoundTrip is the round trip from which a direct link competes with the relay. Half of it covers
	// the retransmission of a relayed packet.
	slowRoundTrip = 2 * time.Second
	// After a relayed route has failed, a slow link is used for minBackoffTicks. Each further failure multiplies
	// that time by backoffFactor, unless the route had lasted backoffResetTicks.
	minBackoffTicks   = 16
	backoffFactor     = 4
	backoffResetTicks = int(time.Hour / tickInterval)
	// pingMethod has no handler, so a server of any release answers it at once with codes.Unimplemented.
	pingMethod = "/quorate.v1.PeerService/Ping"
)

// directLink describes the newest direct stream to a peer.
type directLink struct {
	// roundTrip is measured when the stream opens, and again only while it is slow. Congestion on an open
	// stream therefore moves no traffic to the relay.
	roundTrip time.Duration
	// The relay does not replace a slow link before retryTick, which ends a wait of backoffTicks.
	retryTick, backoffTicks int
	probe                   queueProbe
}

func (l directLink) isSlow() bool { return l.roundTrip >= slowRoundTrip }

// sendPing reports whether the peer of link has answered.
func sendPing(ctx context.Context, link *Link) bool {
	return status.Code(link.Connection.Invoke(ctx, pingMethod, &wire.Heartbeat{}, &wire.Heartbeat{})) == codes.Unimplemented
}

// measureSlowLink updates the round trip to the peer of link until it is below slowRoundTrip or ctx ends.
func (r *Relay) measureSlowLink(ctx context.Context, link *Link, roundTrip time.Duration) {
	for roundTrip >= slowRoundTrip && delay.Sleep(ctx, tickInterval) {
		start := time.Now()
		if sendPing(ctx, link) {
			roundTrip = min(roundTrip, time.Since(start))
			r.mutex.Lock()
			r.peers[link.Peer].direct.roundTrip = roundTrip
			r.mutex.Unlock()
		}
	}
}

// recordStream notes a new direct stream to peer, whose first heartbeat arrived after roundTrip.
func (r *Relay) recordStream(peer int, roundTrip time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.peers[peer].direct = directLink{roundTrip: roundTrip}
}

// The remaining methods of this file require r.mutex.

// needsRelay reports whether the direct path to peer is silent, or is slow and its backoff has ended.
func (r *Relay) needsRelay(peer int) bool {
	state := &r.peers[peer]
	return state.isSilent() || state.direct.isSlow() && r.tickCount >= state.direct.retryTick
}

// isSlowerThanDirectLink reports whether a slow link would already have delivered the oldest unacknowledged packet of s.
func (r *Relay) isSlowerThanDirectLink(s *session) bool {
	state := &r.peers[s.peer]
	return state.direct.isSlow() && !state.isSilent() && s.transmittedCount > 0 &&
		time.Duration(r.tickCount-s.unacknowledged[0].transmitTick)*tickInterval > state.direct.roundTrip/2
}

// startBackoff precedes the end of the session with peer. A change of the route loses messages and connections,
// so an intermediate node must not be able to cause one often.
func (r *Relay) startBackoff(peer int) {
	direct, route := &r.peers[peer].direct, r.GetRoute(peer)
	if !route.IsRelayed() || r.peers[peer].isSilent() {
		return
	}
	if r.tickCount-route.startTick >= backoffResetTicks {
		direct.backoffTicks = 0
	}
	direct.backoffTicks = max(minBackoffTicks, backoffFactor*direct.backoffTicks)
	direct.retryTick = r.tickCount + direct.backoffTicks
}
