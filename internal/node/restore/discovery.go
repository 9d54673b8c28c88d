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
	config *deployment.NodeConfig
	// urls, buckets and views describe the buckets that have records.
	urls     []string
	buckets  []bucket.Reader
	views    []*archive.View
	failures map[string]error
	// conflicts holds the failures of the buckets whose log differs from that of an earlier one.
	conflicts []error
}

// FindBuckets returns the buckets for FillNode. It starts from namedURLs, or else from the node directory, and follows
// the set_archive records of the newest log that it has found, because a backup can name a bucket that was dropped since.
//
// It fails if a bucket that may hold newer records is unreadable, or if two hold different logs. With namedURLs,
// it leaves out such a bucket unless it is one of those.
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
		if err := d.openInheritedBuckets(ctx, newest, trusted); err != nil {
			return nil, err
		}
	}
	if err := d.joinFailures(namedURLs); err != nil {
		return nil, err
	}
	if err := errors.Join(d.conflicts...); err != nil && len(namedURLs) == 0 {
		return nil, fmt.Errorf("%w; one may be a rehearsal's, or have records that an accepted loss has discarded; name the right one with --archive", err)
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
		if view != nil {
			err = d.checkSameLog(ctx, url, objects, view)
		}
		if d.failures[url] = err; view != nil && err == nil {
			slog.Info("found an archive", "archive", url, "generation", view.Generation, "record_count", view.Checkpoint.Size)
			d.urls, d.buckets, d.views = append(d.urls, url), append(d.buckets, objects), append(d.views, view)
		}
	}
}

// checkSameLog fails if neither view nor an earlier bucket extends the other. A later generation does not outrank
// records that it lacks, because a rehearsal can sign one.
func (d *discovery) checkSameLog(ctx context.Context, url string, objects bucket.Reader, view *archive.View) error {
	for position, other := range d.views {
		newer, older := selectNewestView([]*archive.View{other, view}), view
		if newer == view {
			older = other
		}
		if size := older.Checkpoint.Size; size <= newer.Checkpoint.Size {
			readers := slices.Concat(d.buckets, []bucket.Reader{objects})
			root, err := readAny(newReplicatedView(newer, readers), func(view *archive.View) ([32]byte, error) { return view.ComputeRoot(ctx, size) })
			if err != nil {
				return err
			} else if root == older.Checkpoint.Root {
				continue
			}
		}
		d.conflicts = append(d.conflicts, fmt.Errorf("%s has %d records of generation %d, and %s has another log, with %d records of generation %d",
			d.urls[position], other.Checkpoint.Size, other.Generation, url, view.Checkpoint.Size, view.Generation))
		return d.conflicts[len(d.conflicts)-1]
	}
	return nil
}

// openInheritedBuckets opens the buckets that the log had at its last accepted loss, if neither trusted nor an open bucket
// knows the time before. A rehearsal has left those to the original, which has continued there.
func (d *discovery) openInheritedBuckets(ctx context.Context, newest *archive.View, trusted *deployment.NodeTrustedCheckpoint) error {
	acceptance := newest.GetChain().Acceptance
	if acceptance == nil || trusted != nil && newest.CheckGenerationKnown(trusted.LossAcceptance) == nil {
		return nil
	}
	for _, objects := range d.buckets {
		if isPresent, err := objects.HasObject(ctx, archive.GetManifestKey(newest.Committee, acceptance.GetInheritedGeneration())); isPresent || err != nil {
			return err
		}
	}
	urls := d.config.Cluster.Archives
	err := visitRecords(ctx, newReplicatedView(newest, d.buckets), 0, acceptance.Size, func(records [][]byte) (err error) {
		urls, err = ledger.FollowArchiveURLs(urls, records)
		return err
	})
	d.openBuckets(ctx, urls)
	return err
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
