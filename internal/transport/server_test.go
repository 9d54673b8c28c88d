package transport

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/sim/simkeys"
)

// echoService returns the caller's key as the status, and keeps every Watch open.
type echoService struct {
	rpc.UnimplementedClientServiceServer
}

func (echoService) GetStatus(ctx context.Context, _ *wire.StatusRequest) (*wire.StatusResponse, error) {
	return &wire.StatusResponse{Status: GetCallerKey(ctx)}, nil
}

// Lookup blocks until its call ends.
func (echoService) Lookup(ctx context.Context, _ *wire.LookupRequest) (*wire.LookupResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func (echoService) Submit(context.Context, *wire.Item) (*wire.SubmitResponse, error) {
	return &wire.SubmitResponse{}, nil
}

func (echoService) Watch(_ *wire.WatchRequest, stream rpc.ClientService_WatchServer) error {
	if err := stream.Send(&wire.Notification{}); err != nil {
		return err
	}
	<-stream.Context().Done()
	return nil
}

func acceptAnyKey(ed25519.PublicKey) bool { return true }

// startEchoServer serves with key 0.
func startEchoServer(t *testing.T, isAuthorized func(ed25519.PublicKey) bool, options ...grpc.ServerOption) (address string) {
	server, err := NewServer(simkeys.DeriveReplicaKey(0), isAuthorized, options...)
	require.NoError(t, err)
	rpc.RegisterClientServiceServer(server, echoService{})
	listener := listenOnLoopback(t)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func dialServer(t *testing.T, address string, key ed25519.PrivateKey, options ...grpc.DialOption) *grpc.ClientConn {
	connection, err := Dial(address, key, signing.GetPublicKey(simkeys.DeriveReplicaKey(0)), options...)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

func requestStatus(t *testing.T, connection *grpc.ClientConn) (*wire.StatusResponse, error) {
	return rpc.NewClientServiceClient(connection).GetStatus(t.Context(), &wire.StatusRequest{})
}

func TestBothKeysArePinned(t *testing.T) {
	t.Parallel()
	var isRevoked atomic.Bool
	address := startEchoServer(t, func(key ed25519.PublicKey) bool {
		return key.Equal(signing.GetPublicKey(simkeys.DeriveReplicaKey(1))) && !isRevoked.Load()
	})
	authorized := dialServer(t, address, simkeys.DeriveReplicaKey(1))
	response, err := requestStatus(t, authorized)
	require.NoError(t, err)
	require.EqualValues(t, signing.GetPublicKey(simkeys.DeriveReplicaKey(1)), response.GetStatus())

	_, err = requestStatus(t, dialServer(t, address, simkeys.DeriveReplicaKey(2)))
	require.Equal(t, codes.Unavailable, status.Code(err), "the handshake must refuse an unknown client key")

	mispinned, err := Dial(address, simkeys.DeriveReplicaKey(1), signing.GetPublicKey(simkeys.DeriveReplicaKey(3)))
	require.NoError(t, err)
	defer mispinned.Close()
	_, err = requestStatus(t, mispinned)
	require.ErrorContains(t, err, "has key")

	isRevoked.Store(true)
	_, err = requestStatus(t, authorized)
	require.Equal(t, codes.PermissionDenied, status.Code(err), "a revocation must apply to an open connection")
}

func performHandshake(t *testing.T, editClient, editServer func(*tls.Config)) error {
	var configs [2]*tls.Config
	for index, edit := range []func(*tls.Config){editClient, editServer} {
		config, err := newTLSConfig(simkeys.DeriveReplicaKey(index), func(ed25519.PublicKey) error { return nil })
		require.NoError(t, err)
		edit(config)
		configs[index] = config
	}
	listener := listenOnLoopback(t)
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	server, err := listener.Accept()
	require.NoError(t, err)
	defer server.Close()
	go func() { _ = tls.Client(client, configs[0]).Handshake() }()
	return tls.Server(server, configs[1]).Handshake()
}

func TestHandshakeDependsOnKeyAlone(t *testing.T) {
	t.Parallel()
	setYear := func(year int) func(*tls.Config) {
		return func(config *tls.Config) {
			config.Time = func() time.Time { return time.Date(year, time.January, 1, 0, 0, 0, 0, time.UTC) }
		}
	}
	require.NoError(t, performHandshake(t, setYear(1960), setYear(12000)))
	require.ErrorContains(t, performHandshake(t, func(config *tls.Config) {
		config.Certificates[0].PrivateKey, config.Certificates[0].Leaf = simkeys.DeriveReplicaKey(5), &x509.Certificate{}
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &config.Certificates[0], nil }
	}, setYear(2027)), "invalid signature", "a copied certificate must not authenticate")
	require.ErrorContains(t, performHandshake(t, func(config *tls.Config) {
		config.MinVersion, config.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	}, setYear(2027)), "unsupported versions")
}

func TestReplicaKeyHasBoundedStreams(t *testing.T) {
	t.Parallel()
	address := startEchoServer(t, acceptAnyKey, WithReplicaKeys(acceptAnyKey))
	connections := []*grpc.ClientConn{dialServer(t, address, simkeys.DeriveReplicaKey(1)), dialServer(t, address, simkeys.DeriveReplicaKey(1))}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for index := range MaxReplicaStreams {
		stream, err := rpc.NewClientServiceClient(connections[index%2]).Watch(ctx, &wire.WatchRequest{})
		require.NoError(t, err)
		_, err = stream.Recv()
		require.NoError(t, err)
	}
	_, err := requestStatus(t, connections[0])
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
	_, err = requestStatus(t, dialServer(t, address, simkeys.DeriveReplicaKey(2)))
	require.NoError(t, err, "another key has its own limit")
	cancel()
	require.Eventually(t, func() bool { _, err := requestStatus(t, connections[0]); return err == nil }, testTimeout, 5*time.Millisecond)
}

func TestReplicaKeyHasBoundedConnections(t *testing.T) {
	t.Parallel()
	address := startEchoServer(t, acceptAnyKey, WithReplicaKeys(acceptAnyKey))
	var accepted *grpc.ClientConn
	for range maxReplicaConnections {
		accepted = dialServer(t, address, simkeys.DeriveReplicaKey(1))
		_, err := requestStatus(t, accepted)
		require.NoError(t, err)
	}
	refused := dialServer(t, address, simkeys.DeriveReplicaKey(1))
	_, err := requestStatus(t, refused)
	require.Equal(t, codes.Unavailable, status.Code(err))
	require.NoError(t, accepted.Close())
	require.Eventually(t, func() bool { _, err := requestStatus(t, refused); return err == nil }, testTimeout, 5*time.Millisecond)
}

func TestIdleConnectionStaysOpen(t *testing.T) {
	t.Parallel()
	connection := dialServer(t, startEchoServer(t, acceptAnyKey), simkeys.DeriveReplicaKey(1))
	_, err := requestStatus(t, connection)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), silenceTimeout+time.Second)
	defer cancel()
	require.False(t, connection.WaitForStateChange(ctx, connectivity.Ready))
}

func TestServerBoundsMessages(t *testing.T) {
	t.Parallel()
	client := rpc.NewClientServiceClient(dialServer(t, startEchoServer(t, acceptAnyKey), simkeys.DeriveReplicaKey(1)))
	submit := func(item *wire.Item) error {
		_, err := client.Submit(t.Context(), item, grpc.MaxCallSendMsgSize(2*MaxMessageBytes))
		return err
	}
	newAccusation := func(byteCount int) *wire.Item {
		// The bytes look like fields, which must not count as elements.
		return &wire.Item{Kind: &wire.Item_Accusation{Accusation: bytes.Repeat([]byte{0x0a, 0}, byteCount/2)}}
	}
	require.NoError(t, submit(newAccusation(MaxMessageBytes-100)))
	require.Equal(t, codes.ResourceExhausted, status.Code(submit(newAccusation(MaxMessageBytes))))
	err := submit(&wire.Item{Kind: &wire.Item_Vote{Vote: &wire.Vote{ReasonCodes: make([]string, maxElementCount)}}})
	require.ErrorContains(t, err, "elements")
}

// The server runs on in-memory connections, so that synctest.Wait can tell when every request has
// either reached its handler or is blocked.
func TestClientKeyHasBoundedLargeRequests(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var receivedCount atomic.Int32
		server, err := NewServer(simkeys.DeriveReplicaKey(0), acceptAnyKey, grpc.UnaryInterceptor(
			func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
				receivedCount.Add(1)
				return handler(ctx, request)
			}))
		require.NoError(t, err)
		rpc.RegisterClientServiceServer(server, echoService{})
		listener := bufconn.Listen(1 << 20)
		go func() { _ = server.Serve(listener) }()
		defer server.Stop()
		dialWithKey := func(keyIndex int) *grpc.ClientConn {
			return dialServer(t, "memory", simkeys.DeriveReplicaKey(keyIndex),
				grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
		}

		connection := dialWithKey(1)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		startLookups := func(idBytes, expectedCount int) {
			request := &wire.LookupRequest{ClaimIds: []string{strings.Repeat("a", idBytes)}}
			for range 3 * maxLargeRequests {
				go func() { _, _ = rpc.NewClientServiceClient(connection).Lookup(ctx, request) }()
			}
			synctest.Wait()
			require.EqualValues(t, expectedCount, receivedCount.Load())
		}
		startLookups(10, 3*maxLargeRequests)
		startLookups(largeRequestBytes, 4*maxLargeRequests)

		_, err = requestStatus(t, dialWithKey(2))
		require.NoError(t, err, "another key has its own limit")
		cancel()
		_, err = requestStatus(t, connection)
		require.NoError(t, err)
	})
}

func TestCallerWithAnotherGenesisIsRefused(t *testing.T) {
	t.Parallel()
	mismatches := make(chan string, 1)
	address := startEchoServer(t, acceptAnyKey, RequireGenesis("original", func(_ ed25519.PublicKey, digest string) { mismatches <- digest }))
	key := simkeys.DeriveReplicaKey(1)
	for _, options := range [][]grpc.DialOption{nil, {WithGenesis("original")}} {
		_, err := requestStatus(t, dialServer(t, address, key, options...))
		require.NoError(t, err)
	}
	_, err := requestStatus(t, dialServer(t, address, key, WithGenesis("edited")))
	require.Equal(t, GenesisMismatchCode, status.Code(err))
	require.ErrorContains(t, err, "cluster.json has genesis digest edited and the node's has original")
	require.Equal(t, "edited", <-mismatches)
}
