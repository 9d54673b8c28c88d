package node

import (
	"context"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// newArchiveWatcher returns the source of the watermark for which payments wait.
func (n *node) newArchiveWatcher() *archive.Watcher {
	return &archive.Watcher{Config: n.config.Cluster, Committee: n.config.Committee, Logger: n.logger, GetTarget: func() archive.WatchTarget {
		current := n.view.Load()
		return archive.WatchTarget{
			URLs: current.ledger.GetArchiveURLs(), Generation: current.generation, MembershipEpoch: current.ledgerMembershipEpoch, LogSize: current.logSize,
			CertifiedSize: min(current.certifiedSize, current.logSize), ComputeRoot: current.ledger.ComputeLogRoot,
		}
	}}
}

// getArchiveWatermark requires a ready node.
func (n *node) getArchiveWatermark() *wire.ArchiveWatermark {
	membershipEpoch := n.view.Load().ledgerMembershipEpoch
	watermark := n.archiveWatcher.GetWatermark()
	watermark.MembershipEpoch = membershipEpoch
	return watermark
}

func (s *clientService) GetArchiveWatermark(ctx context.Context, _ *wire.ArchiveWatermarkRequest) (*wire.ArchiveWatermark, error) {
	if err := s.authorizeCaller(ctx); err != nil {
		return nil, err
	}
	return s.node.getArchiveWatermark(), nil
}
