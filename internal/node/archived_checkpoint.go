package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// archivedCheckpointTimeout is how long a start waits for the buckets. No decision may depend on them.
	archivedCheckpointTimeout       = 2 * time.Second
	archivedCheckpointRetryInterval = 10 * time.Second
)

// showArchivedCheckpoints gives the replica the checkpoint of each bucket once, which reveals a rollback of all machines.
// It returns after archivedCheckpointTimeout at the latest, and leaves the remaining buckets to tasks.
func (n *node) showArchivedCheckpoints(ctx context.Context, tasks *sync.WaitGroup) {
	var firstAttempts sync.WaitGroup
	for _, url := range n.trustedCheckpoint.latest.Load().GetArchives(n.view.Load().ledger.GetArchiveURLs()) {
		firstAttempts.Add(1)
		n.unreadBucketCount.Add(1)
		finishAttempt := sync.OnceFunc(firstAttempts.Done)
		timeout := time.AfterFunc(archivedCheckpointTimeout, finishAttempt)
		tasks.Go(func() {
			defer timeout.Stop()
			// The archive watcher reports a bucket that stays unreadable.
			for isDone := false; !isDone; {
				err := n.showArchivedCheckpoint(ctx, url)
				if isDone = err == nil || errors.Is(err, bucket.ErrNotFound); isDone {
					n.unreadBucketCount.Add(-1)
				}
				finishAttempt()
				isDone = isDone || !delay.Sleep(ctx, archivedCheckpointRetryInterval)
			}
		})
	}
	firstAttempts.Wait()
}

func (n *node) showArchivedCheckpoint(ctx context.Context, url string) error {
	objects, err := bucket.Open(url)
	if err != nil {
		return err
	}
	archived, err := archive.OpenNewestView(ctx, objects, n.config.Cluster, n.config.Committee)
	if err != nil {
		return err
	}
	chain := archived.GetChain()
	defer n.executor.requestAdvance()
	n.executor.mutex.Lock()
	defer n.executor.mutex.Unlock()
	n.archivedSizes[archived.Generation] = max(n.archivedSizes[archived.Generation], archived.Checkpoint.Size)
	_, err = n.replica.ExchangeHistory(&wire.HistoryReport{
		Checkpoints: [][]byte{archived.GetNote()}, LossAcceptance: chain.EncodedAcceptance, EpochCertificates: chain.EncodedCertificates,
	})
	if err != nil {
		n.logger.Warn("the node's epochs do not verify the archived checkpoint", "archive", url, "error", err)
	}
	return nil
}

// getArchivedSize returns the size of the largest archived checkpoint of the current generation at the node's start.
// It requires n.executor.mutex.
func (n *node) getArchivedSize() uint64 {
	var generation uint32
	if acceptance, err := checkpoint.ParseLossAcceptance(n.replica.GetLossAcceptance()); err == nil {
		generation = acceptance.Generation
	}
	return n.archivedSizes[generation]
}
