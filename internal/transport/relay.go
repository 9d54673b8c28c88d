package transport

import (
	"context"
	"crypto/ed25519"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// The relay measures time in ticks of its own loop. A process that is not scheduled makes no ticks,
// so it does not mistake its own stall for the silence of its peers.
const (
	// tickInterval also separates the heartbeats of a mesh stream.
	tickInterval = 250 * time.Millisecond
	// A peer stops being a neighbor after neighborSilenceTicks, and its direct path counts as failed
	// after failureSilenceTicks. A peer that is silent to all therefore has no intermediate node.
	neighborSilenceTicks = 3
	failureSilenceTicks  = 5
	// A peer becomes a neighbor after minNeighborHeartbeats on one stream. By then the other nodes have
	// also reconnected to a restarted peer.
	minNeighborHeartbeats = 8
	// reportTicks is how long a peer is relayed before ReportRelayed is called.
	reportTicks = 12
)

// Relay connects two nodes that cannot reach each other through the nodes that reach both. It sends
// signed packets over the streams of a Mesh. It is safe for concurrent use, and maintains these invariants:
//
//   - A peer is relayed only if it has answered through another node while its direct path was silent or slow,
//     and only until its next heartbeat on a fast path. On a working network no traffic depends on a third node.
//   - A session beside a slow direct path ends once an acknowledgement takes longer than that path's one-way delay.
//   - A session delivers the chunks of its peer once and in order. Other nodes can neither forge nor
//     replay them.
//   - A packet that is not acknowledged within resendTicks and GetQueueDelay is sent through f+1 intermediate
//     nodes, or through all if there are fewer. One honest common neighbor therefore bounds its delay.
//   - A node forwards within a rate and a queue size for each origin and target.
type Relay struct {
	// SentBytes counts the frames that the node sends, as an origin or for others. ReportRelayed is called
	// once for each lasting failure of a direct path, and must not block. Both are optional; set them before use.
	SentBytes     prometheus.Counter
	ReportRelayed func(peer int, intermediates replicaset.Set)

	self int
	key  ed25519.PrivateKey
	// NewMesh supplies these two. queueFrame does not block.
	queueFrame      func(peer int, frame *wire.RelayFrame)
	receiveEnvelope func(ctx context.Context, peer int, encoded []byte) error
	listener        *tunnelListener
	ctx             context.Context
	cancel          context.CancelFunc
	inboxes         [cluster.MaxReplicaCount]frameInbox

	mutex      sync.Mutex
	membership *cluster.Membership
	peers      [cluster.MaxReplicaCount]relayPeer
	// Only the voters that are not excluded can be an end of a session or on its path.
	voters, excluded replicaset.Set
	tickCount        int
	// rotation selects among equivalent paths, and advances when a packet needs to be resent.
	rotation int
}

// relayPeer is what the relay knows of one peer.
type relayPeer struct {
	// These fields describe the heartbeats of the direct stream to the peer.
	silentTicks, heartbeatCount int
	neighbors                   replicaset.Set
	direct                      directLink
	// probeDue has an element while the ping of direct.probe is unsent.
	probeDue chan struct{}
	// nonce belongs to the current session. While session is nil, it is replaced every nonceTicks, and a packet
	// that names it or previousNonce opens the next session.
	nonce, previousNonce uint64
	session              *session
	// forwarding bounds the frames of which the peer is the origin.
	forwarding forwardingBudget
	// route is replaced under the mutex, and may be read without it.
	route atomic.Pointer[Route]
}

func (p *relayPeer) isSilent() bool { return p.silentTicks >= failureSilenceTicks }

// Route is the path of the node's own traffic to one peer.
type Route struct {
	// session is nil for the direct path.
	session   *session
	startTick int
	// Context ends when the route is replaced.
	Context context.Context
	cancel  context.CancelFunc
}

// IsRelayed reports whether the route passes through other nodes.
func (r Route) IsRelayed() bool { return r.session != nil }

// NewRelay returns a relay, which starts to work once it is passed to NewMesh.
func NewRelay(self int, key ed25519.PrivateKey) *Relay {
	relay := &Relay{self: self, key: key, listener: newTunnelListener()}
	relay.ctx, relay.cancel = context.WithCancel(context.Background())
	for peer := range relay.peers {
		relay.peers[peer].nonce, relay.peers[peer].previousNonce = drawNonce(), drawNonce()
		relay.peers[peer].route.Store(relay.newRoute(nil))
		relay.peers[peer].probeDue = make(chan struct{}, 1)
		relay.inboxes[peer] = frameInbox{sender: peer, processFrame: relay.receiveFrame}
	}
	return relay
}

// GetListener returns the tunnels that peers open to this node. The node's gRPC server must serve it.
func (r *Relay) GetListener() net.Listener { return r.listener }

// SetExcluded follows the exclusions of the ledger. It does not block.
func (r *Relay) SetExcluded(excluded replicaset.Set) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for peer := range (excluded &^ r.excluded).All() {
		r.closeSession(peer)
	}
	r.excluded = excluded
}

// GetRoute returns the current route to peer. All routes of a nil relay are direct.
func (r *Relay) GetRoute(peer int) Route {
	if r == nil {
		return Route{Context: context.Background()}
	}
	return *r.peers[peer].route.Load()
}

// ListIndirectPeers returns the peers without a direct path: those that answer through other nodes, and
// the remaining ones. A nil relay has none.
func (r *Relay) ListIndirectPeers() (relayed, unreachable replicaset.Set) {
	if r == nil {
		return 0, 0
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for peer := range r.voters.All() {
		relayed.SetMember(peer, r.GetRoute(peer).IsRelayed())
		unreachable.SetMember(peer, peer != r.self && r.peers[peer].isSilent())
	}
	return relayed, unreachable &^ relayed
}

// CountCommonNeighbors returns the number of direct peers that report a direct path to peer.
func (r *Relay) CountCommonNeighbors(peer int) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.listIntermediates(peer).Count()
}

func (r *Relay) setMembership(membership *cluster.Membership) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for peer := range r.peers {
		if r.voters.Contains(peer) && !r.membership.Keys[peer].Equal(membership.GetVoterKey(peer)) {
			r.closeSession(peer)
		}
		r.inboxes[peer].replicaCount.Store(uint32(membership.GetSize()))
	}
	r.membership, r.voters = membership, membership.GetVoters()
}

// recordHeartbeat notes the heartbeatCount-th heartbeat of a direct stream to peer.
func (r *Relay) recordHeartbeat(peer, heartbeatCount int, heartbeat *wire.Heartbeat) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state := &r.peers[peer]
	state.silentTicks, state.heartbeatCount, state.neighbors = 0, heartbeatCount, replicaset.Set(heartbeat.GetNeighbors())
	if !r.needsRelay(peer) {
		r.setRoute(peer, nil)
	}
}

func (r *Relay) buildHeartbeat() *wire.Heartbeat {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return &wire.Heartbeat{Neighbors: uint64(r.listNeighbors())}
}

func (r *Relay) runTicks() {
	for delay.Sleep(r.ctx, delay.GetTimeToMultiple(tickInterval)) {
		waitForRunQueue()
		r.mutex.Lock()
		r.tickCount++
		for peer := range r.peers {
			r.peers[peer].silentTicks++
		}
		r.probeIntermediates()
		r.maintainSessions()
		r.replaceFailedRoutes()
		r.mutex.Unlock()
	}
}

// The remaining methods of this file require r.mutex.

func (r *Relay) replaceFailedRoutes() {
	if r.membership == nil {
		return
	}
	for peer := range r.membership.GetSize() {
		state := &r.peers[peer]
		if !r.needsRelay(peer) || !r.isUsablePeer(uint32(peer)) {
			continue
		}
		switch intermediates := r.listIntermediates(peer); {
		case intermediates == 0:
		case state.session == nil:
			r.sendHeader(&wire.RelayHeader{Target: uint32(peer), OriginNonce: state.nonce}, intermediates)
		case !r.GetRoute(peer).IsRelayed():
			// Only an answer that is newer than the failure shows that the peer is still running.
			r.probeSession(state.session)
		case r.tickCount == r.GetRoute(peer).startTick+reportTicks && r.ReportRelayed != nil:
			r.ReportRelayed(peer, intermediates)
		}
	}
}

func (r *Relay) newRoute(current *session) *Route {
	ctx, cancel := context.WithCancel(context.Background())
	return &Route{session: current, startTick: r.tickCount, Context: ctx, cancel: cancel}
}

func (r *Relay) setRoute(peer int, next *session) {
	if r.GetRoute(peer).session != next {
		r.peers[peer].route.Swap(r.newRoute(next)).cancel()
	}
}

// isUsablePeer reports whether index names another voter that is not excluded.
func (r *Relay) isUsablePeer(index uint32) bool {
	return index < cluster.MaxReplicaCount && r.voters.Contains(int(index)) && int(index) != r.self && !r.excluded.Contains(int(index))
}

func (r *Relay) listNeighbors() (neighbors replicaset.Set) {
	for peer := range r.peers {
		state := &r.peers[peer]
		neighbors.SetMember(peer, state.heartbeatCount >= minNeighborHeartbeats && state.silentTicks < neighborSilenceTicks && !state.direct.isSlow())
	}
	return neighbors & r.voters &^ r.excluded
}

// listIntermediates returns the peers that this node reaches on a fast direct path, and that claim to reach target.
func (r *Relay) listIntermediates(target int) (intermediates replicaset.Set) {
	for peer := range r.peers {
		state := &r.peers[peer]
		intermediates.SetMember(peer, peer != target && !state.isSilent() && !state.direct.isSlow() && state.neighbors.Contains(target))
	}
	return intermediates & r.voters &^ r.excluded
}
