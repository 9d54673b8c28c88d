package transport

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
)

const (
	// MaxReplicaStreams bounds the concurrent calls of one replica key over all its connections.
	// Each call buffers at most one message and one stream window.
	MaxReplicaStreams     = 8
	maxReplicaConnections = 8
	// Several gateways may share one client key.
	maxClientStreams     = 2048
	maxClientConnections = 256

	// pingInterval exceeds the idle interval of consensus, so an idle mesh needs no pings.
	pingInterval = 1250 * time.Millisecond
)

type replicaKeysOption struct {
	grpc.EmptyServerOption
	isReplica func(ed25519.PublicKey) bool
}

// WithReplicaKeys is an option of NewServer that applies the lower connection and stream limits
// of a replica, which may be Byzantine, to the keys that isReplica accepts.
func WithReplicaKeys(isReplica func(ed25519.PublicKey) bool) grpc.ServerOption {
	return replicaKeysOption{isReplica: isReplica}
}

// NewServer returns a server that holds key. It calls isAuthorized, which must not block, for
// every connection and again for every call, so a revocation applies to open connections.
func NewServer(key ed25519.PrivateKey, isAuthorized func(ed25519.PublicKey) bool, options ...grpc.ServerOption) (*grpc.Server, error) {
	config, err := newTLSConfig(key, func(remoteKey ed25519.PublicKey) error {
		if !isAuthorized(remoteKey) {
			return errors.New("the caller's key is not authorized")
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	isReplica := func(ed25519.PublicKey) bool { return false }
	for _, option := range options {
		if replicaKeys, matches := option.(replicaKeysOption); matches {
			isReplica = replicaKeys.isReplica
		}
	}
	streams := newQuota(isReplica, MaxReplicaStreams, maxClientStreams)
	admitStream := func(ctx context.Context, _ *tap.Info) (context.Context, error) {
		callerKey := GetCallerKey(ctx)
		if !isAuthorized(callerKey) {
			return nil, status.Error(codes.PermissionDenied, "the caller's key is not authorized")
		}
		release, err := streams.acquire(callerKey)
		if err != nil {
			return nil, status.Errorf(codes.ResourceExhausted, "too many concurrent calls: %v", err)
		}
		context.AfterFunc(ctx, release)
		return ctx, nil
	}
	return grpc.NewServer(append([]grpc.ServerOption{
		grpc.Creds(limitedCredentials{credentials.NewTLS(config), newQuota(isReplica, maxReplicaConnections, maxClientConnections)}),
		grpc.InTapHandle(admitStream),
		grpc.ForceServerCodecV2(codec{}),
		grpc.ConnectionTimeout(silenceTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: pingInterval, Timeout: silenceTimeout - pingInterval}),
		grpc.MaxConcurrentStreams(maxClientStreams),
		grpc.MaxHeaderListSize(8 << 10),
		grpc.MaxRecvMsgSize(MaxMessageBytes),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.WriteBufferSize(writeBufferBytes),
	}, options...)...), nil
}

// quota counts one resource for each key.
type quota struct {
	isReplica                 func(ed25519.PublicKey) bool
	replicaLimit, clientLimit int

	mutex  sync.Mutex
	counts map[string]int
}

func newQuota(isReplica func(ed25519.PublicKey) bool, replicaLimit, clientLimit int) *quota {
	return &quota{isReplica: isReplica, replicaLimit: replicaLimit, clientLimit: clientLimit, counts: map[string]int{}}
}

// acquire takes one unit for key. Calls of release after the first have no effect.
func (q *quota) acquire(key ed25519.PublicKey) (release func(), err error) {
	limit, name := q.clientLimit, string(key)
	if q.isReplica(key) {
		limit = q.replicaLimit
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.counts[name] >= limit {
		return nil, fmt.Errorf("the limit for one key is %d", limit)
	}
	q.counts[name]++
	return sync.OnceFunc(func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if q.counts[name]--; q.counts[name] == 0 {
			delete(q.counts, name)
		}
	}), nil
}

// limitedCredentials bounds the open connections of each key.
type limitedCredentials struct {
	credentials.TransportCredentials
	connections *quota
}

func (c limitedCredentials) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	connection, information, err := c.TransportCredentials.ServerHandshake(raw)
	if err != nil {
		return nil, nil, err
	}
	release, err := c.connections.acquire(getCertificateKey(information.(credentials.TLSInfo).State))
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("too many connections: %w", err), connection.Close())
	}
	return countedConnection{connection, release}, information, nil
}

type countedConnection struct {
	net.Conn
	release func()
}

func (c countedConnection) Close() error {
	c.release()
	return c.Conn.Close()
}
