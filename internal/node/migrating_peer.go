package node

import (
	"context"
	"fmt"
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

// observeMigratingPeer receives each poll of a peer whose data directory is still of format 1.
func (s *clientService) observeMigratingPeer(ctx context.Context, report *wire.HistoryReport) error {
	current := s.node.view.Load()
	peer, isPeer := current.membership.FindReplica(transport.GetCallerKey(ctx))
	if !isPeer {
		return status.Error(codes.PermissionDenied, "the TLS key is not the key of a replica")
	}
	if err := s.migrationPolls.waitForTurn(ctx, peer); err != nil {
		return status.Error(codes.ResourceExhausted, err.Error())
	}
	if !current.ready {
		s.migratingPeer.Store(&peer)
	}
	if err := s.checkMigratingPeer(current); err != nil {
		return err
	}
	_, err := s.applyHistory(ctx, report)
	return err
}

// checkMigratingPeer stops a node that has become ready on an empty log although a peer holds data of
// format 1, because it would decide that peer's claims again. The peer cannot prove its log before
// its first snapshot. A migrated log is never empty, so a false report stops no log that has a record.
// A cluster that was created with format 2 ignores the report, which only a Byzantine peer can make.
func (s *clientService) checkMigratingPeer(current *view) error {
	peer := s.migratingPeer.Load()
	if peer == nil || s.node.config.Cluster.Version > 1 || !current.ready || current.logSize > 0 {
		return nil
	}
	s.fail(fmt.Errorf(`the log is empty, but replica %d reports data of format 1; follow "Restore backups of format 1" in docs/runbooks.md, `+
		"or stop that replica to start a new log", *peer))
	return errNotReady
}
