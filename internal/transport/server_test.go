package transport

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"slices"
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

	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/internal/testutil/memorynet"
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

// startEchoServer serves as node 0.
func startEchoServer(t *testing.T, isAuthorized func(ed25519.PublicKey) bool, options ...grpc.ServerOption) *testNetwork {
	network := newTestNetwork(t, 4)
	server, err := NewServer(simkeys.DeriveReplicaKey(0), isAuthorized, options...)
	require.NoError(t, err)
	rpc.RegisterClientServiceServer(server, echoService{})
	listener := network.Listen(memorynet.GetAddress(0))
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return network
}

func requestStatus(t *testing.T, connection *grpc.ClientConn) (*wire.StatusResponse, error) {
	return rpc.NewClientServiceClient(connection).GetStatus(t.Context(), &wire.StatusRequest{})
}

func TestBothKeysArePinned(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isRevoked atomic.Bool
		network := startEchoServer(t, func(key ed25519.PublicKey) bool {
			return key.Equal(signing.GetPublicKey(simkeys.DeriveReplicaKey(1))) && !isRevoked.Load()
		})
		authorized := network.dialServer(simkeys.DeriveReplicaKey(1))
		response, err := requestStatus(t, authorized)
		require.NoError(t, err)
		require.EqualValues(t, signing.GetPublicKey(simkeys.DeriveReplicaKey(1)), response.GetStatus())

		_, err = requestStatus(t, network.dialServer(simkeys.DeriveReplicaKey(2)))
		require.Equal(t, codes.Unavailable, status.Code(err), "the handshake must refuse an unknown client key")

		mispinned, err := Dial(memorynet.GetAddress(0), simkeys.DeriveReplicaKey(1), signing.GetPublicKey(simkeys.DeriveReplicaKey(3)), WithDialer(network.Dial))
		require.NoError(t, err)
		defer mispinned.Close()
		_, err = requestStatus(t, mispinned)
		require.ErrorContains(t, err, "has key")

		isRevoked.Store(true)
		_, err = requestStatus(t, authorized)
		require.Equal(t, codes.PermissionDenied, status.Code(err), "a revocation must apply to an open connection")
	})
}

func performHandshake(t *testing.T, editClient, editServer func(*tls.Config)) error {
	var configs [2]*tls.Config
	for index, edit := range []func(*tls.Config){editClient, editServer} {
		config, err := newTLSConfig(simkeys.DeriveReplicaKey(index), func(ed25519.PublicKey) error { return nil })
		require.NoError(t, err)
		edit(config)
		configs[index] = config
	}
	client, server := net.Pipe()
	defer client.Close()
	defer server.Close()
	go func() { _, _ = io.Copy(io.Discard, tls.Client(client, configs[0])) }()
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
	synctest.Test(t, func(t *testing.T) {
		network := startEchoServer(t, acceptAnyKey, WithReplicaKeys(acceptAnyKey))
		connections := []*grpc.ClientConn{network.dialServer(simkeys.DeriveReplicaKey(1)), network.dialServer(simkeys.DeriveReplicaKey(1))}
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
		_, err = requestStatus(t, network.dialServer(simkeys.DeriveReplicaKey(2)))
		require.NoError(t, err, "another key has its own limit")
		cancel()
		require.Eventually(t, func() bool { _, err := requestStatus(t, connections[0]); return err == nil }, testTimeout, 5*time.Millisecond)
	})
}

func TestReplicaKeyHasBoundedConnections(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := startEchoServer(t, acceptAnyKey, WithReplicaKeys(acceptAnyKey))
		var accepted *grpc.ClientConn
		for range maxReplicaConnections {
			accepted = network.dialServer(simkeys.DeriveReplicaKey(1))
			_, err := requestStatus(t, accepted)
			require.NoError(t, err)
		}
		refused := network.dialServer(simkeys.DeriveReplicaKey(1))
		_, err := requestStatus(t, refused)
		require.Equal(t, codes.Unavailable, status.Code(err))
		require.NoError(t, accepted.Close())
		require.Eventually(t, func() bool { _, err := requestStatus(t, refused); return err == nil }, testTimeout, 5*time.Millisecond)
	})
}

func TestIdleConnectionStaysOpen(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		connection := startEchoServer(t, acceptAnyKey).dialServer(simkeys.DeriveReplicaKey(1))
		_, err := requestStatus(t, connection)
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), silenceTimeout+time.Second)
		defer cancel()
		require.False(t, connection.WaitForStateChange(ctx, connectivity.Ready))
	})
}

func TestServerBoundsMessages(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		client := rpc.NewClientServiceClient(startEchoServer(t, acceptAnyKey).dialServer(simkeys.DeriveReplicaKey(1)))
		submit := func(item *wire.Item) error {
			_, err := client.Submit(t.Context(), item, grpc.MaxCallSendMsgSize(2*MaxMessageBytes))
			return err
		}
		newAccusation := func(byteCount int) *wire.Item {
			// The bytes look like fields, which must not count as elements.
			return &wire.Item{Kind: &wire.Item_Accusation{Accusation: bytes.Repeat([]byte{0x0a, 0}, byteCount/2)}}
		}
		require.NoError(t, submit(newAccusation(128<<10)))
		require.ErrorContains(t, submit(newAccusation(MaxMessageBytes-100)), "bytes exceed the limit")
		require.Equal(t, codes.ResourceExhausted, status.Code(submit(newAccusation(MaxMessageBytes))))
		err := submit(&wire.Item{Kind: &wire.Item_Admin{Admin: &wire.SignedAdminCommand{Approvals: make([]*wire.AdminApproval, 1000)}}})
		require.ErrorContains(t, err, "elements")
	})
}

func TestClientKeyHasBoundedLargeRequests(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var receivedCount atomic.Int32
		network := startEchoServer(t, acceptAnyKey, grpc.UnaryInterceptor(
			func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
				receivedCount.Add(1)
				return handler(ctx, request)
			}))
		connection := network.dialServer(simkeys.DeriveReplicaKey(1))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		startLookups := func(idBytes, expectedCount int) {
			request := &wire.LookupRequest{ClaimIds: slices.Repeat([]string{strings.Repeat("a", 64)}, idBytes/64)}
			for range 3 * maxLargeRequests {
				go func() { _, _ = rpc.NewClientServiceClient(connection).Lookup(ctx, request) }()
			}
			synctest.Wait()
			require.EqualValues(t, expectedCount, receivedCount.Load())
		}
		startLookups(64, 3*maxLargeRequests)
		startLookups(largeRequestBytes, 4*maxLargeRequests)

		_, err := requestStatus(t, network.dialServer(simkeys.DeriveReplicaKey(2)))
		require.NoError(t, err, "another key has its own limit")
		cancel()
		_, err = requestStatus(t, connection)
		require.NoError(t, err)
	})
}

func TestCallerWithAnotherGenesisIsRefused(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mismatches := make(chan string, 1)
		network := startEchoServer(t, acceptAnyKey, RequireGenesis("original", func(_ ed25519.PublicKey, digest string) { mismatches <- digest }))
		key := simkeys.DeriveReplicaKey(1)
		for _, options := range [][]grpc.DialOption{nil, {WithGenesis("original")}} {
			_, err := requestStatus(t, network.dialServer(key, options...))
			require.NoError(t, err)
		}
		_, err := requestStatus(t, network.dialServer(key, WithGenesis("edited")))
		require.Equal(t, GenesisMismatchCode, status.Code(err))
		require.ErrorContains(t, err, "cluster.json has genesis digest edited and the node's has original")
		require.Equal(t, "edited", <-mismatches)
	})
}
