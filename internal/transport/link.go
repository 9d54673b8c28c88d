package transport

import (
	"context"
	"crypto/ed25519"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/cluster"
)

// Link is the relation to one peer for as long as it keeps its key and address.
type Link struct {
	Peer int
	// Context ends when the peer is replaced or removed, or the links are closed.
	Context    context.Context
	Connection *grpc.ClientConn

	key     ed25519.PublicKey
	address string
	cancel  context.CancelFunc
}

// KeepConnected reopens the connection whenever it closes, until the link ends. A handshake takes three round
// trips, for which a call to a distant peer has no time.
func (l *Link) KeepConnected() {
	for state := l.Connection.GetState(); l.Context.Err() == nil; state = l.Connection.GetState() {
		if state == connectivity.Idle {
			l.Connection.Connect()
		}
		l.Connection.WaitForStateChange(l.Context, state)
	}
}

// LinksConfig configures NewLinks.
type LinksConfig struct {
	Self int
	Key  ed25519.PrivateKey
	// Addresses overrides the addresses of the membership.
	Addresses   map[int]string
	DialOptions []grpc.DialOption
	// Dialer is nil for TCP.
	Dialer Dialer
	// Relay connects to the peers to which the direct path fails. It may be nil.
	Relay *Relay
	// Run is called on a new goroutine for each link, and must return when its context ends.
	// Calls for one peer do not overlap.
	Run func(*Link)
}

// Links keeps one client connection to each peer of the current membership.
type Links struct {
	config LinksConfig

	mutex    sync.Mutex
	links    map[int]*Link
	finished map[int]chan struct{}
	isClosed bool
}

// NewLinks returns an empty set, which SetMembership fills.
func NewLinks(config LinksConfig) *Links {
	return &Links{config: config, links: map[int]*Link{}, finished: map[int]chan struct{}{}}
}

// ListPeerAddresses returns the override of peer, or else its addresses in membership.
func ListPeerAddresses(membership *cluster.Membership, overrides map[int]string, peer int) []string {
	if override, isOverridden := overrides[peer]; isOverridden {
		return []string{override}
	}
	return membership.ListAddresses(peer)
}

// SetMembership replaces the link of every peer whose key or address changed, and ends those of former members. It does not block.
func (l *Links) SetMembership(membership *cluster.Membership) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for peer, link := range l.links {
		if !membership.GetMembers().Contains(peer) {
			link.cancel()
			delete(l.links, peer)
		}
	}
	for peer := range membership.GetMembers().All() {
		addresses := ListPeerAddresses(membership, l.config.Addresses, peer)
		address := addresses[0]
		key, previous := membership.GetMemberKey(peer), l.links[peer]
		if l.isClosed || peer == l.config.Self || previous != nil && previous.key.Equal(key) && previous.address == address {
			continue
		}
		if previous != nil {
			previous.cancel()
		}
		connection, err := Dial(address, l.config.Key, key, l.listDialOptions(peer, addresses)...)
		if err != nil {
			panic(err) // Dial performs no I/O, so only an invalid LinksConfig causes an error.
		}
		link := &Link{Peer: peer, Connection: connection, key: key, address: address}
		link.Context, link.cancel = context.WithCancel(context.Background())
		previousFinished, finished := l.finished[peer], make(chan struct{})
		l.links[peer], l.finished[peer] = link, finished
		go func() {
			defer close(finished)
			defer connection.Close()
			if previousFinished != nil {
				<-previousFinished
			}
			l.config.Run(link)
		}()
	}
}

func (l *Links) listDialOptions(peer int, addresses []string) []grpc.DialOption {
	dial := l.config.Dialer
	if dial == nil {
		dial = newTCPDialer()
	}
	if l.config.Relay != nil {
		dial = l.config.Relay.newDialer(peer, addresses[0], dial)
	}
	return append(slices.Clip(l.config.DialOptions), WithDialer(dial), WithAddresses(addresses))
}

// Get returns the current link of peer, or nil if there is none.
func (l *Links) Get(peer int) *Link {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.links[peer]
}

// FindCaller returns the link of the peer that called the gRPC handler of ctx.
func (l *Links) FindCaller(ctx context.Context) (*Link, error) {
	return l.findKey(GetCallerKey(ctx))
}

func (l *Links) findKey(key ed25519.PublicKey) (*Link, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, link := range l.links {
		if link.key.Equal(key) && !l.isClosed {
			return link, nil
		}
	}
	return nil, status.Error(codes.PermissionDenied, "the caller's key is not the key of a current peer")
}

// Close ends every link and waits for the calls of Run.
func (l *Links) Close() {
	l.mutex.Lock()
	l.isClosed = true
	for _, link := range l.links {
		link.cancel()
	}
	l.mutex.Unlock()
	for _, finished := range l.finished {
		<-finished
	}
}
