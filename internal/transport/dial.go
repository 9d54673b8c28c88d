package transport

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// MaxMessageBytes is the largest encoded message in either direction.
	MaxMessageBytes = wire.MaxMessageBytes
	// HeartbeatInterval is how often the handler of a client-streaming call must send. A server
	// pings only when it receives nothing, so its pings do not keep such a connection alive.
	HeartbeatInterval = time.Second

	// silenceTimeout is how long a client waits for a byte before it closes the connection.
	silenceTimeout = 3 * time.Second
	silenceStep    = 250 * time.Millisecond
	// maxRoundTrip is the longest round trip that a repeated connection attempt awaits. It equals a client's default read timeout.
	maxRoundTrip = 8 * time.Second
	// abandonTimeout bounds a server's handshake, and its wait for the answer to a ping. It only frees
	// resources, because the client detects failures. It counts wall-clock time, so it must exceed
	// the stalls of an overloaded machine and the retransmissions on a saturated link.
	abandonTimeout = 10 * time.Second
	// Fixed windows turn off gRPC's bandwidth estimator, which sends a ping for most messages.
	// The response window allows 25 MB/s at a round trip of 80 ms.
	responseWindowBytes   = 2 << 20
	connectionWindowBytes = 16 << 20
	writeBufferBytes      = 128 << 10
	// maxHeaderBytes also bounds the text of an error, which gRPC sends in a header.
	maxHeaderBytes = 8 << 10
)

// Dial returns a client of the server at address, which must hold serverKey. The client connects
// on first use, and reconnects after an error or 3 s of silence beyond the round trip.
func Dial(address string, key ed25519.PrivateKey, serverKey ed25519.PublicKey, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	return dialServer(address, key, func(remoteKey ed25519.PublicKey) error {
		if !remoteKey.Equal(serverKey) {
			return fmt.Errorf("the server at %s"+keyMismatchText+"%x, not %x", address, []byte(remoteKey), []byte(serverKey))
		}
		return nil
	}, options)
}

const keyMismatchText = " has key "

// IsKeyMismatch reports whether a call has failed because the server does not hold the serverKey of Dial.
// gRPC passes the error of a handshake on only as text.
func IsKeyMismatch(err error) bool { return strings.Contains(err.Error(), keyMismatchText) }

// DialUnauthenticated is Dial for a server with any key. The caller must send only public data, and verify each reply.
func DialUnauthenticated(address string, key ed25519.PrivateKey, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	return dialServer(address, key, func(ed25519.PublicKey) error { return nil }, options)
}

// WithAddresses is an option for one call of Dial, whose address must be addresses[0]. The client then uses the
// first of addresses that completes a handshake.
func WithAddresses(addresses []string) grpc.DialOption {
	var state resolver.State
	for _, address := range addresses {
		state.Addresses = append(state.Addresses, resolver.Address{Addr: address})
	}
	builder := manual.NewBuilderWithScheme("passthrough")
	builder.InitialState(state)
	return grpc.WithResolvers(builder)
}

func dialServer(address string, key ed25519.PrivateKey, checkKey func(ed25519.PublicKey) error, options []grpc.DialOption) (*grpc.ClientConn, error) {
	config, err := newTLSConfig(key, checkKey)
	if err != nil {
		return nil, err
	}
	budget := newCostBudget(replyCostPerSecond, connectionBurstCost)
	return grpc.NewClient("passthrough:///"+url.PathEscape(address), append([]grpc.DialOption{
		grpc.WithTransportCredentials(budgetedCredentials{credentials.NewTLS(config), budget}),
		grpc.WithChainUnaryInterceptor(limitReplySize),
		grpc.WithChainStreamInterceptor(limitStreamMessageSize),
		grpc.WithMaxHeaderListSize(maxHeaderBytes),
		WithDialer(newTCPDialer()),
		// The cap is low because ClientConn.ResetConnectBackoff races with idling and Close.
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 500 * time.Millisecond},
			MinConnectTimeout: (1 + handshakeRoundTripCount) * maxRoundTrip,
		}),
		grpc.WithStaticStreamWindowSize(responseWindowBytes),
		grpc.WithStaticConnWindowSize(connectionWindowBytes),
		grpc.WithWriteBufferSize(writeBufferBytes),
		grpc.WithDisableRetry(),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{budget}), grpc.MaxCallSendMsgSize(MaxMessageBytes)),
	}, options...)...)
}

// limitReplySize refuses a reply by its declared length, before gRPC has buffered it. options may lower the limit.
func limitReplySize(ctx context.Context, method string, request, reply any, channel *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	return invoke(ctx, method, request, reply, channel, append([]grpc.CallOption{grpc.MaxCallRecvMsgSize(wire.GetMaxBytes(reply.(wire.Message)))}, options...)...)
}

// limitStreamMessageSize needs no limit for each type, because a stream buffers one message at a time.
func limitStreamMessageSize(
	ctx context.Context, description *grpc.StreamDesc, channel *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	return open(ctx, description, channel, method, append([]grpc.CallOption{grpc.MaxCallRecvMsgSize(MaxMessageBytes)}, options...)...)
}

// budgetedCredentials charges what a server sends to budget, over all of a client's connections to it.
type budgetedCredentials struct {
	credentials.TransportCredentials
	budget *costBudget
}

func (c budgetedCredentials) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	connection, information, err := c.TransportCredentials.ClientHandshake(ctx, authority, raw)
	if err != nil {
		return nil, nil, err
	}
	return c.budget.wrapConnection(connection), information, nil
}

// Dialer opens the connection to address on which TLS then runs.
type Dialer func(ctx context.Context, address string) (net.Conn, error)

// WithDialer is an option of Dial that replaces TCP.
func WithDialer(dial Dialer) grpc.DialOption {
	var allowancesByAddress sync.Map
	return grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := dial(ctx, address)
		if err != nil {
			return nil, err
		}
		allowance, _ := allowancesByAddress.LoadOrStore(address, new(atomic.Int64))
		return &silenceDetector{Conn: wrapSocket(connection), allowance: allowance.(*atomic.Int64)}, nil
	})
}
