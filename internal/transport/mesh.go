package transport

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
)

// StreamRetryInterval separates the attempts to open a stream on a working connection.
const StreamRetryInterval = 200 * time.Millisecond

// defaultUnreachableTimeout exceeds a restart of a peer, which needs no warning.
const defaultUnreachableTimeout = 10 * time.Second

// Sender sends messages to peers, at most once each.
type Sender interface {
	// Send never blocks. It drops message if peer is disconnected or its queue is full. The
	// caller must not modify message afterwards.
	Send(peer int, message *wire.PeerMessage)
}

// MeshConfig configures NewMesh.
type MeshConfig struct {
	Self int
	Key  ed25519.PrivateKey
	// Addresses overrides the addresses of the membership.
	Addresses   map[int]string
	DialOptions []grpc.DialOption
	// Relay connects to the peers to which the direct path fails. It may be nil.
	Relay *Relay
	// Receive may block, which slows that peer alone. Calls for one peer do not overlap.
	Receive func(peer int, messages []*wire.PeerMessage)
	// SetConnected reports that peer has accepted the outbound stream, or that the stream has
	// ended. For one peer the values alternate, starting with true.
	SetConnected func(peer int, connected bool)
	// SentBytes counts encoded envelopes. It may be nil.
	SentBytes prometheus.Counter
	// ReportUnreachable receives the last connection error, once for each outage of peer that lasts
	// unreachableTimeout. It may be nil.
	ReportUnreachable  func(peer int, err error)
	unreachableTimeout time.Duration
}

// Mesh keeps one outbound and one inbound message stream with each peer.
type Mesh struct {
	config  MeshConfig
	links   *Links
	queues  [cluster.MaxReplicaCount]*sendQueue
	slots   [cluster.MaxReplicaCount]InboundSlot
	budgets [cluster.MaxReplicaCount]inboundBudget
	// receiveMutex is read-locked during each call of Receive.
	receiveMutex sync.RWMutex
}

// NewMesh returns a mesh that connects at the first call of SetMembership.
func NewMesh(config MeshConfig) *Mesh {
	mesh := &Mesh{config: config}
	mesh.links = NewLinks(LinksConfig{
		Self: config.Self, Key: config.Key, Addresses: config.Addresses, DialOptions: config.DialOptions, Relay: config.Relay, Run: mesh.runLink,
	})
	for peer := range mesh.queues {
		mesh.queues[peer] = newSendQueue()
		mesh.budgets[peer] = newInboundBudget()
	}
	return mesh
}

// SetMembership follows changes of keys and addresses, and ends the streams of replaced keys.
// It does not block.
func (m *Mesh) SetMembership(membership *cluster.Membership) { m.links.SetMembership(membership) }

// Register makes server accept the peers' streams.
func (m *Mesh) Register(server *grpc.Server) {
	rpc.RegisterPeerServiceServer(server, peerServer{mesh: m})
}

// Send implements Sender. Messages keep their order, except that consensus messages overtake
// catch-up responses. A message to the node itself is dropped.
func (m *Mesh) Send(peer int, message *wire.PeerMessage) { m.queues[peer].pushMessage(message) }

// Close ends all streams. No callback is running once it returns, and none follows.
func (m *Mesh) Close() {
	m.links.Close()
	m.receiveMutex.Lock()
	defer m.receiveMutex.Unlock()
}

func (m *Mesh) deliverEnvelope(link *Link, envelope *wire.Envelope) error {
	if err := m.budgets[link.Peer].waitForEnvelope(link.Context, envelope); err != nil {
		return err
	}
	m.receiveMutex.RLock()
	defer m.receiveMutex.RUnlock()
	if err := link.Context.Err(); err != nil {
		return err
	}
	m.config.Receive(link.Peer, envelope.GetMessages())
	return nil
}

func (m *Mesh) runLink(link *Link) {
	for link.Context.Err() == nil {
		m.runOutboundStream(link)
		delay.Sleep(link.Context, StreamRetryInterval)
	}
}

// openStream waits for a connection. gRPC reveals a connection error only to a call that is
// canceled or does not wait, so the first call is canceled after unreachableTimeout.
func (m *Mesh) openStream(ctx context.Context, link *Link) (rpc.PeerService_StreamClient, error) {
	client := rpc.NewPeerServiceClient(link.Connection)
	firstCtx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(cmp.Or(m.config.unreachableTimeout, defaultUnreachableTimeout), cancel)
	stream, err := client.Stream(firstCtx, grpc.WaitForReady(true))
	if timer.Stop() {
		return stream, err
	}
	if err != nil && m.config.ReportUnreachable != nil {
		m.config.ReportUnreachable(link.Peer, err)
	}
	return client.Stream(ctx, grpc.WaitForReady(true))
}

func (m *Mesh) runOutboundStream(link *Link) {
	ctx, cancel := context.WithCancel(link.Context)
	defer cancel()
	stream, err := m.openStream(ctx, link)
	if err != nil {
		return
	}
	if _, err := stream.Recv(); err != nil {
		return
	}
	go func() {
		defer cancel()
		for {
			if _, err := stream.Recv(); err != nil {
				return
			}
		}
	}()
	queue := m.queues[link.Peer]
	queue.addStreams(1)
	m.config.SetConnected(link.Peer, true)
	defer m.config.SetConnected(link.Peer, false)
	defer queue.addStreams(-1)
	for {
		for envelope := queue.takeEnvelope(); envelope != nil; envelope = queue.takeEnvelope() {
			if stream.Send(envelope) != nil {
				return
			}
			if m.config.SentBytes != nil {
				m.config.SentBytes.Add(float64(envelope.SizeVT()))
			}
		}
		select {
		case <-queue.ready:
		case <-ctx.Done():
			return
		}
	}
}

type peerServer struct {
	rpc.UnimplementedPeerServiceServer
	mesh *Mesh
}

func (s peerServer) Stream(stream rpc.PeerService_StreamServer) error {
	link, err := s.mesh.links.FindCaller(stream.Context())
	if err != nil {
		return err
	}
	queue := s.mesh.queues[link.Peer]
	queue.addStreams(1)
	defer queue.addStreams(-1)
	receive := func() error {
		for {
			envelope, err := stream.Recv()
			if err != nil {
				return err
			}
			if err := s.mesh.deliverEnvelope(link, envelope); err != nil {
				return err
			}
		}
	}
	sendHeartbeat := func() error { return stream.Send(&wire.Heartbeat{}) }
	return s.mesh.slots[link.Peer].Serve(stream.Context(), link, receive, sendHeartbeat)
}
