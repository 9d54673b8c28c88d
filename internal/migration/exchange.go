package migration

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/transport"
)

const (
	pollInterval = 100 * time.Millisecond
	pollTimeout  = 2 * time.Second
	// stablePollCount is the number of polls without a change in any status after which a node
	// signs. By then the peers have converted each other's cuts, so they choose the same one.
	stablePollCount = 10
	// failurePollCount is the number of such polls after which a quorum without a note gives up.
	failurePollCount  = 300
	reportedPollCount = 100
)

// service answers the peers that are migrating.
type service struct {
	rpc.UnimplementedMigrationServiceServer
	getStatus func(context.Context, *wire.MigrationRequest) (*wire.MigrationStatus, error)
}

func (s *service) GetMigrationStatus(ctx context.Context, request *wire.MigrationRequest) (*wire.MigrationStatus, error) {
	return s.getStatus(ctx, request)
}

// registerService lets a node of format 2 give the note of its migration to a peer that starts late.
// observePeer receives the checkpoint that the peer shows.
func registerService(server *grpc.Server, store kv.Store, observePeer node.MigratingPeerObserver) {
	rpc.RegisterMigrationServiceServer(server, &service{getStatus: func(ctx context.Context, request *wire.MigrationRequest) (*wire.MigrationStatus, error) {
		readyCommitIndex, err := observePeer(ctx, request.History)
		if err != nil {
			return nil, err
		}
		certificate, err := store.Get([]byte{keyCertificate})
		return &wire.MigrationStatus{Certificate: certificate, ServesMigratedLog: readyCommitIndex >= firstCommitIndex}, err
	}})
}

// exchange connects an agreement to the peers.
type exchange struct {
	*agreement
	peers     map[int]rpc.MigrationServiceClient
	published atomic.Pointer[wire.MigrationStatus]
	// elapsedWait is the part of the cold-start wait for absent peers that the exchange has completed.
	elapsedWait time.Duration
}

// runExchange agrees with the peers on the first snapshot of format 2, and passes its quorum-signed
// note to applyNote. It serves the note to slower peers until that returns.
func runExchange(ctx context.Context, old *source, logger *slog.Logger, applyNote func(note []byte, elapsedWait time.Duration) error) error {
	state, err := newAgreement(old)
	if err != nil {
		return err
	}
	e := &exchange{agreement: state, peers: map[int]rpc.MigrationServiceClient{}}
	e.published.Store(proto.CloneOf(e.own))
	server, err := e.startServer()
	if err != nil {
		return err
	}
	defer server.Stop()
	membership := old.peerMembership
	for index := range membership.Replicas {
		if index == old.config.Replica {
			continue
		}
		addresses := transport.ListPeerAddresses(membership, old.config.PeerAddresses, index)
		connection, err := transport.Dial(addresses[0], old.config.Key, membership.Keys[index],
			transport.WithAddresses(addresses), transport.WithGenesis(membership.GenesisDigest))
		if err != nil {
			return err
		}
		defer connection.Close()
		e.peers[index] = rpc.NewMigrationServiceClient(connection)
	}
	if err := e.pollUntilCertified(ctx, logger); err != nil {
		return err
	}
	return applyNote(e.own.Certificate, e.elapsedWait)
}

func (e *exchange) startServer() (*grpc.Server, error) {
	server, err := transport.NewServer(e.config.Key, func(key ed25519.PublicKey) bool {
		_, isReplica := e.peerMembership.FindReplica(key)
		return isReplica
	}, grpc.WaitForHandlers(true), transport.WithSilentRefusal(func() bool { return true }))
	if err != nil {
		return nil, err
	}
	rpc.RegisterMigrationServiceServer(server, &service{getStatus: func(_ context.Context, request *wire.MigrationRequest) (status *wire.MigrationStatus, err error) {
		status = proto.CloneOf(e.published.Load())
		status.RequesterHeader, err = e.readHeader(request.Replica)
		return status, err
	}})
	listener, err := net.Listen("tcp", e.config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("listen_address: %w", err)
	}
	go func() { _ = server.Serve(listener) }()
	return server, nil
}

func (e *exchange) pollUntilCertified(ctx context.Context, logger *slog.Logger) error {
	lastArrivalTime, unchangedCount := time.Now(), 0
	for {
		peerCount, changeCount := len(e.statuses), e.changeCount
		pollError := e.pollPeers(ctx)
		if errors.Is(pollError, errStore) {
			return pollError
		}
		if len(e.statuses) > peerCount {
			lastArrivalTime = time.Now()
		}
		if unchangedCount++; e.changeCount > changeCount {
			unchangedCount = 0
		}
		hasWaited := len(e.statuses) == e.getMembership().GetSize() || time.Since(lastArrivalTime) >= e.config.ColdStartWait
		if hasWaited && (unchangedCount >= stablePollCount || e.hasCommonCut()) {
			e.signCandidate()
		}
		e.own.Certificate = e.findCertificate()
		e.published.Store(proto.CloneOf(e.own))
		if e.own.Certificate != nil {
			// Only a peer that was already of format 2 can hold more than the migrated log, and the
			// cold start must hear it again.
			if len(e.statuses) >= e.getMembership().GetQuorum() && !e.hasMigratedPeer {
				e.elapsedWait = time.Since(lastArrivalTime)
			}
			return nil
		}
		if unchangedCount >= stablePollCount && e.isMigratedLogServed() {
			return errNoteUnavailable
		}
		if hasWaited && len(e.statuses) >= e.getMembership().GetQuorum() && unchangedCount >= failurePollCount {
			return errors.Join(e.describeFailure(), e.conversionError)
		}
		if unchangedCount%reportedPollCount == reportedPollCount-1 {
			logger.Warn("the migration needs a quorum of nodes that run this release and hold data of format 1",
				"log_sizes", e.listLogSizes(), "unreachable", pollError)
		}
		if !delay.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
}

// errNoteUnavailable means that the peers have lost the note with their disks, or that it is of an epoch which this node has missed.
var errNoteUnavailable = errors.New("the peers serve the migrated log, but have no note of the migration that this node can verify")

var errStore = errors.New("the store is not readable")

// pollPeers records the status of each peer that replies, and returns the errors of the others.
func (e *exchange) pollPeers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	replies, errs := make([]*wire.MigrationStatus, e.getMembership().GetSize()), make([]error, e.getMembership().GetSize())
	var group sync.WaitGroup
	for index, peer := range e.peers {
		group.Go(func() {
			replies[index], errs[index] = peer.GetMigrationStatus(ctx, &wire.MigrationRequest{Replica: uint32(e.config.Replica), History: e.history})
		})
	}
	group.Wait()
	for index := range e.peers {
		if errs[index] != nil {
			errs[index] = fmt.Errorf("replica %d: %w", index, errs[index])
		} else if err := e.recordStatus(index, replies[index]); err != nil {
			return fmt.Errorf("%w: %w", errStore, err)
		}
	}
	return errors.Join(errs...)
}

func (e *exchange) listLogSizes() (sizes []string) {
	for _, replica := range slices.Sorted(maps.Keys(e.statuses)) {
		sizes = append(sizes, fmt.Sprintf("%d:%d", replica, e.statuses[replica].GetCut().GetLogSize()))
	}
	return sizes
}

func (e *exchange) describeFailure() error {
	return fmt.Errorf("no quorum can sign one log (replica:records %v), and nothing was changed. Start all nodes. "+
		"If some are empty or were restored, follow \"Upgrade from format 1\" in docs/old-versions.md. "+
		"Otherwise run the previous release on all nodes for a minute without submissions, stop them, and start this release again", e.listLogSizes())
}
