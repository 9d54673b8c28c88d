package transport

import (
	"context"
	"crypto/ed25519"
	"errors"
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
	MaxReplicaStreams = 8
	// maxReplicaConnections allows the mesh and the shard service one connection each, and the
	// predecessors that their client can replace before abandonTimeout ends them.
	maxReplicaConnections = 10
	// Several gateways may share one client key, and each has two connections.
	maxClientStreams     = 1024
	maxClientConnections = 512
	// maxConnectionStreams also counts the ended calls whose response the caller has not read.
	maxConnectionStreams = 256
	// requestWindowBytes is what a call buffers until its handler reads. gRPC then widens the
	// window to the whole message.
	requestWindowBytes = 512 << 10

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
	var genesis genesisOption
	for _, option := range options {
		switch typed := option.(type) {
		case replicaKeysOption:
			isReplica = typed.isReplica
		case silentRefusalOption:
			typed.applyTo(config)
		case genesisOption:
			genesis = typed
		}
	}
	streams, budgets := newQuota(isReplica, MaxReplicaStreams, maxClientStreams), &callerBudgets{}
	admitStream := func(ctx context.Context, call *tap.Info) (context.Context, error) {
		callerKey := GetCallerKey(ctx)
		budgets.getBudget(callerKey).chargeCost(callCost)
		if !isAuthorized(callerKey) {
			return nil, status.Error(codes.PermissionDenied, "the caller's key is not authorized")
		}
		if err := genesis.checkCaller(callerKey, call.Header); err != nil {
			return nil, err
		}
		usage, release, err := streams.acquireUnit(callerKey)
		if err != nil {
			return nil, status.Errorf(codes.ResourceExhausted, "too many concurrent calls: %v", err)
		}
		context.AfterFunc(ctx, release)
		if isReplica(callerKey) {
			return ctx, nil
		}
		return context.WithValue(ctx, requestTicketKey{}, &requestTicket{tokens: usage.requestTokens}), nil
	}
	return grpc.NewServer(append([]grpc.ServerOption{
		grpc.Creds(limitedCredentials{credentials.NewTLS(config), newQuota(isReplica, maxReplicaConnections, maxClientConnections), budgets}),
		grpc.InTapHandle(admitStream),
		grpc.StatsHandler(requestGate{}),
		grpc.ChainUnaryInterceptor((&responseBudget{}).interceptCall),
		grpc.ForceServerCodecV2(codec{}),
		grpc.ConnectionTimeout(abandonTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: pingInterval, Timeout: abandonTimeout}),
		grpc.MaxConcurrentStreams(maxConnectionStreams),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.MaxRecvMsgSize(MaxMessageBytes),
		grpc.StaticStreamWindowSize(requestWindowBytes),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.WriteBufferSize(writeBufferBytes),
	}, options...)...), nil
}
