package restore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/core/ledger"
)

// discovery holds the buckets that FindBuckets has opened. It opens each URL once.
type discovery struct {
	config   *deployment.NodeConfig
	buckets  []bucket.Reader
	views    []*archive.View
	failures map[string]error
}

// FindBuckets returns the buckets for FillNode. It starts from namedURLs, or else from the node directory, and follows
// the set_archive records of the newest log that it has found, because a backup can name a bucket that was dropped since.
//
// It fails if a bucket that may hold newer records is unreadable. With namedURLs, only those must be readable.
func FindBuckets(ctx context.Context, config *deployment.NodeConfig, namedURLs []string) ([]bucket.Reader, error) {
	trusted, err := deployment.ReadNodeState[deployment.NodeTrustedCheckpoint](config.Directory, deployment.NodeTrustedCheckpointFileName)
	if err != nil {
		return nil, err
	}
	firstURLs := namedURLs
	if len(firstURLs) == 0 {
		if firstURLs = trusted.GetArchives(config.Cluster.Archives); len(firstURLs) == 0 {
			return nil, errors.New("the node directory names no archive; pass --archive URL")
		}
	}
	d := &discovery{config: config, failures: map[string]error{}}
	newest, currentURLs, err := d.followLog(ctx, firstURLs)
	if err != nil {
		return nil, err
	}
	if newest != nil {
		laterURLs, _ := trusted.ListLaterArchives(newest.Generation, newest.Checkpoint.Size)
		currentURLs = slices.Concat(currentURLs, laterURLs)
		d.openBuckets(ctx, laterURLs)
	}
	if err := d.joinFailures(namedURLs); err != nil {
		return nil, err
	}
	switch err := d.joinFailures(currentURLs); {
	case err != nil && len(namedURLs) == 0:
		return nil, fmt.Errorf("%w; it may hold the only copy of a payment; if it is lost or has been dropped, name the current buckets with --archive", err)
	case err != nil:
		slog.Warn("restoring without a bucket of the log, which accept-loss will require unless --lost-bucket names it", "error", err)
	}
	return d.buckets, nil
}

// followLog opens urls, and then the buckets at the end of the newest log, until that log stays the same.
// It returns that log, or nil, and its buckets.
func (d *discovery) followLog(ctx context.Context, urls []string) (newest *archive.View, _ []string, err error) {
	for {
		d.openBuckets(ctx, urls)
		previous := newest
		if newest = selectNewestView(d.views); newest == previous {
			return newest, urls, nil
		}
		if urls, err = readArchiveURLs(ctx, d.config, newReplicatedView(newest, d.buckets)); err != nil {
			return nil, nil, errors.Join(err, d.joinFailures(slices.Collect(maps.Keys(d.failures))))
		}
	}
}

func (d *discovery) openBuckets(ctx context.Context, urls []string) {
	for _, url := range urls {
		if _, isOpened := d.failures[url]; isOpened {
			continue
		}
		var view *archive.View
		objects, err := bucket.Open(url)
		if err == nil {
			view, err = archive.FindPublishedView(ctx, objects, d.config.Cluster, d.config.Committee)
		}
		if d.failures[url] = err; view != nil {
			slog.Info("found an archive", "archive", url, "generation", view.Generation, "record_count", view.Checkpoint.Size)
			d.buckets, d.views = append(d.buckets, objects), append(d.views, view)
		}
	}
}

func (d *discovery) joinFailures(urls []string) (joined error) {
	for _, url := range slices.Compact(slices.Sorted(slices.Values(urls))) {
		if err := d.failures[url]; err != nil {
			joined = errors.Join(joined, fmt.Errorf("cannot read the bucket %s: %w", url, err))
		}
	}
	return joined
}

// readArchiveURLs returns the buckets at the end of the log of copies.
func readArchiveURLs(ctx context.Context, config *deployment.NodeConfig, copies replicatedView) (urls []string, err error) {
	snapshot, err := copies.readSnapshot(ctx)
	urls, firstIndex := config.Cluster.Archives, uint64(0)
	if snapshot != nil {
		firstIndex = snapshot.Size
		urls, err = ledger.ReadSnapshotArchiveURLs(config.Cluster, snapshot.Body)
	}
	if err != nil {
		return nil, err
	}
	err = visitRecords(ctx, copies, firstIndex, copies[0].Checkpoint.Size, func(records [][]byte) (err error) {
		urls, err = ledger.FollowArchiveURLs(urls, records)
		return err
	})
	return urls, err
}
