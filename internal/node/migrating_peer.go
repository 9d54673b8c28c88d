package node

import (
	"context"
	"sync"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/transport"
)

// migrationPollsPerSecond is twice the rate of an honest peer.
const migrationPollsPerSecond = 20

// pollLimiter bounds the JSON and the checkpoints that one peer makes the node check outside the mesh.
type pollLimiter struct {
	// limiters maps a replica index to a *rate.Limiter.
	limiters sync.Map
}

func (p *pollLimiter) waitForTurn(ctx context.Context, peer int) error {
	limiter, _ := p.limiters.LoadOrStore(peer, rate.NewLimiter(migrationPollsPerSecond, 1))
	return limiter.(*rate.Limiter).Wait(ctx)
}

// MigratingPeerObserver receives each poll of a peer whose data directory is still of format 1. It returns the
// node's commit index, or 0 if the node is not ready.
type MigratingPeerObserver func(context.Context, *wire.HistoryReport) (readyCommitIndex uint64, err error)

// observeMigratingPeer does not count the peer for the cold start, so nodes with empty disks keep waiting for it.
func (s *clientService) observeMigratingPeer(ctx context.Context, report *wire.HistoryReport) (readyCommitIndex uint64, err error) {
	current := s.node.view.Load()
	peer, isPeer := current.membership.FindReplica(transport.GetCallerKey(ctx))
	if !isPeer {
		return 0, status.Error(codes.PermissionDenied, "the TLS key is not the key of a replica")
	}
	if err := s.migrationPolls.waitForTurn(ctx, peer); err != nil {
		return 0, status.Error(codes.ResourceExhausted, err.Error())
	}
	state, err := s.applyHistory(ctx, report)
	if !current.ready || !state.GetIncludesCheckpoints() {
		return 0, err
	}
	return current.commitIndex, nil
}
