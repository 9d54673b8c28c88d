package node

import "github.com/lorvane/quorate/internal/archive"

// newArchiveWatcher returns the source of Notification.ArchivedLogSize, for which payments wait.
func (n *node) newArchiveWatcher() *archive.Watcher {
	return &archive.Watcher{Config: n.config.Cluster, Committee: n.config.Committee, Logger: n.logger, GetTarget: func() archive.WatchTarget {
		current := n.view.Load()
		return archive.WatchTarget{
			URLs: current.ledger.GetArchiveURLs(), Generation: current.generation, LogSize: current.logSize,
			CertifiedSize: min(current.certifiedSize, current.logSize), ComputeRoot: current.ledger.ComputeLogRoot,
		}
	}}
}
