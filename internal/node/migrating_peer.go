package node

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/transport"
)

// migrationPollsPerSecond is twice the rate of an honest peer.
const migrationPollsPerSecond = 20

// migrationPollExpiry is the time after its last poll for which a peer counts as running. A running peer polls
// at least every 2.1 s.
const migrationPollExpiry = 10 * time.Second

type migrationPoll struct {
	peer int
	time time.Duration
}

// pollLimiter bounds the JSON and the checkpoints that one peer makes the node check outside the mesh.
type pollLimiter struct {
	// limiters maps a replica index to a *rate.Limiter.
	limiters sync.Map
}

func (p *pollLimiter) waitForPollSlot(ctx context.Context, peer int) error {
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
	if err := s.migrationPolls.waitForPollSlot(ctx, peer); err != nil {
		return 0, status.Error(codes.ResourceExhausted, err.Error())
	}
	s.node.lastMigrationPoll.Store(&migrationPoll{peer, s.node.getTime()})
	state, err := s.applyHistory(ctx, report)
	if !current.ready || !state.GetIncludesCheckpoints() {
		return 0, err
	}
	return current.commitIndex, nil
}

// checkMigratingPeer fails if logSize is 0 while a running peer holds data of format 1, which an accepted loss would void.
// Such a peer answers no client. A migrated log is never empty, and only a cluster of version 1 can have such data.
func (n *node) checkMigratingPeer(logSize uint64) error {
	poll := n.lastMigrationPoll.Load()
	if poll == nil || n.getTime()-poll.time >= migrationPollExpiry || n.config.Cluster.Version > 1 || logSize > 0 {
		return nil
	}
	return fmt.Errorf("the log is empty, but replica %d reports data of format 1; restore that data as in "+
		`"Upgrade from format 1" in docs/old-versions.md, or, to discard it, stop that replica and accept the loss`, poll.peer)
}
