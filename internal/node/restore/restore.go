// Package restore fills the data directory of a stopped node from an archive. It trusts no object of the archive.
package restore

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/protocol/signing"
)

const (
	// recordsPerImport are read while the previous ones are imported.
	recordsPerImport     = 256 * archive.BundleSize
	maxConcurrentBundles = 64
	progressInterval     = 10 * time.Second
)

// Result describes the archived log that a node has received.
type Result struct {
	Generation                uint32
	RecordCount, SnapshotSize uint64
}

// FillNode restores up to the newest checkpoint of buckets. Every bucket must be readable, because any one may hold
// the only copy of a payment. A later call resumes an interrupted one.
func FillNode(ctx context.Context, config *deployment.NodeConfig, dataDirectory string, buckets []bucket.Reader) (result Result, err error) {
	archived, err := openArchivedLog(ctx, config, buckets)
	if err != nil {
		return result, err
	}
	identity, err := storage.NewIdentity(config.Cluster, config.Committee, config.Replica, signing.GetPublicKey(config.Key))
	if err != nil {
		return result, err
	}
	directory, err := storage.OpenDirectory(dataDirectory, identity)
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	// The store must count as restored, even if the node directory is a copy from before the first start.
	deployment.ConsumeFirstStart(config.Directory)
	if err := replica.Restore(config.Cluster, config.Committee, directory.Store, archived); err != nil {
		return result, storage.AddRepairInstruction(err)
	}
	knownEpochs, err := deployment.ReadEpochs(config.Directory, config.Committee)
	if err == nil && len(knownEpochs) < len(archived.Chain.EncodedCertificates) {
		err = deployment.WriteEpochs(config.Directory, config.Committee, archived.Chain.EncodedCertificates)
	}
	return Result{archived.Checkpoint.Generation, archived.Checkpoint.Size, archived.Snapshot.Size}, err
}

func openArchivedLog(ctx context.Context, config *deployment.NodeConfig, buckets []bucket.Reader) (archived replica.ArchivedLog, err error) {
	var views []*archive.View
	for _, objects := range buckets {
		if view, err := archive.FindPublishedView(ctx, objects, config.Cluster, config.Committee); err != nil {
			return archived, err
		} else if view != nil {
			views = append(views, view)
		}
	}
	view := selectNewestView(views)
	if view == nil {
		return archived, errors.New("the archive has no record yet, so start the node with its backup or with an empty data directory")
	}
	copies := newReplicatedView(view, buckets)
	archived = replica.ArchivedLog{
		Checkpoint: checkpoint.Certified{Checkpoint: view.Checkpoint, Note: view.GetNote()},
		ComputeRoot: func(size uint64) ([32]byte, error) {
			return readAny(copies, func(view *archive.View) ([32]byte, error) { return view.ComputeRoot(ctx, size) })
		},
		VisitRecords: func(firstIndex, endIndex uint64, visit func([][]byte) error) error {
			return visitRecords(ctx, copies, firstIndex, endIndex, visit)
		},
	}
	snapshot, err := copies.readSnapshot(ctx)
	if err != nil {
		return archived, err
	}
	if snapshot != nil {
		archived.Snapshot, archived.SnapshotBody = checkpoint.Certified{Checkpoint: snapshot.Checkpoint, Note: snapshot.Note}, snapshot.Body
	}
	archived.Chain, err = readAny(copies, func(view *archive.View) (*epochchain.Chain, error) { return view.ReadFinalChain(ctx) })
	return archived, err
}

// selectNewestView returns the first of views that has the most records of the last generation, or nil.
func selectNewestView(views []*archive.View) *archive.View {
	if len(views) == 0 {
		return nil
	}
	return slices.MaxFunc(views, func(left, right *archive.View) int {
		return cmp.Or(cmp.Compare(left.Generation, right.Generation), cmp.Compare(left.Checkpoint.Size, right.Checkpoint.Size))
	})
}

func visitRecords(ctx context.Context, copies replicatedView, firstIndex, endIndex uint64, visit func([][]byte) error) error {
	parts := make(chan [][]byte)
	stages, ctx := errgroup.WithContext(ctx)
	stages.Go(func() error {
		defer close(parts)
		progressLog := rate.Sometimes{Interval: progressInterval}
		for index := firstIndex; index < endIndex; {
			progressLog.Do(func() { slog.Info("reading the archived records", "next_index", index, "end_index", endIndex) })
			records, err := readRecords(ctx, copies, index, min(endIndex, archive.GetBundleStart(index)+recordsPerImport))
			if err != nil {
				return err
			}
			select {
			case parts <- records:
				index += uint64(len(records))
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	stages.Go(func() error {
		for records := range parts {
			if err := visit(records); err != nil {
				return err
			}
		}
		return nil
	})
	return stages.Wait()
}

func readRecords(ctx context.Context, copies replicatedView, firstIndex, endIndex uint64) ([][]byte, error) {
	start := archive.GetBundleStart(firstIndex)
	records := make([][]byte, endIndex-start)
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentBundles)
	for index := start; index < endIndex; index += archive.BundleSize {
		reads.Go(func() error {
			bundle, err := readAny(copies, func(view *archive.View) (*archive.Bundle, error) { return view.ReadBundle(ctx, index) })
			if err == nil {
				copy(records[index-start:], bundle.Records)
			}
			return err
		})
	}
	return records[firstIndex-start:], reads.Wait()
}
