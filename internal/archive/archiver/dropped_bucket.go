package archiver

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/record"
)

// maxDroppedBucketInterval limits the pause between two attempts to give a dropped bucket its last records.
const maxDroppedBucketInterval = time.Minute

// listDroppedBuckets returns the buckets that an archiver has to finish when the current ones change from previousURLs to those
// of status. previousURLs is nil at its start. Before rules version 6, only an archiver that sees a bucket leave knows of it.
func listDroppedBuckets(previousURLs []string, status record.Status) (dropped []record.DroppedArchive) {
	if previousURLs == nil {
		return status.DroppedArchives
	}
	for _, url := range previousURLs {
		if !slices.Contains(status.Archives, url) {
			dropped = append(dropped, record.DroppedArchive{URL: url, RecordCount: status.LogSize})
		}
	}
	return dropped
}

// finishDroppedBucket gives a bucket that the cluster has dropped the first recordCount records, which name its successors.
// A restore from an older backup starts there, and would otherwise take the bucket for the whole archive.
// It never gives up, because a bucket that was dropped as dead can return at any time.
func (w *writer) finishDroppedBucket(ctx context.Context, recordCount uint64) {
	// A dropped bucket has no gauges.
	cancelled := make(chan struct{})
	close(cancelled)
	w.cancelled = cancelled
	for interval := publishInterval; ; interval = min(2*interval, maxDroppedBucketInterval) {
		err := w.publishLastRecords(ctx, recordCount)
		if err == nil || !delay.Sleep(ctx, interval) {
			return
		}
		if interval < maxDroppedBucketInterval && 2*interval >= maxDroppedBucketInterval {
			w.Logger.Warn("a dropped bucket may lack the record that names its successors; unless it is deleted, never restore from it alone", "archive", w.bucketName, "error", err)
		}
	}
}

// publishLastRecords returns nil once the bucket has recordCount records, or if it belongs to another instance.
// It writes only a bucket that holds a prefix of the cluster's log, and so none that is emptied or unmounted.
func (w *writer) publishLastRecords(ctx context.Context, recordCount uint64) error {
	if _, err := w.openBucket(ctx); err != nil {
		return err
	}
	stored, _, err := w.readOwner(ctx)
	if err == nil {
		err = w.checkOwner(stored)
	}
	if errors.Is(err, errNotOwner) && stored.Generation < w.generation && recordCount <= w.inheritedSize && !w.Config.IsRehearsal {
		err = w.takeOverDroppedBucket(ctx, recordCount)
	}
	if err != nil {
		return ignoreError(err, errNotOwner)
	}
	view, err := w.findArchivedLog(ctx)
	if view != nil {
		if view.Generation == w.generation && view.Checkpoint.Size >= recordCount {
			return nil
		}
		err = w.checkConsistency(ctx, view)
	}
	if err != nil {
		return err
	}
	if err := w.openGeneration(ctx); err != nil {
		return err
	}
	// The source can lag behind the status that has recordCount.
	if size, err := w.Source.GetLogSize(ctx, w.committee); err != nil || size < recordCount {
		return errors.Join(err, errors.New("the last record is not certified yet"))
	}
	return w.publishCheckpoint(ctx)
}

// takeOverDroppedBucket takes a bucket that the log had dropped before the accepted loss, so that its owner writes nothing
// else there. It returns errNotOwner unless the bucket lacks the record that has dropped it.
func (w *writer) takeOverDroppedBucket(ctx context.Context, recordCount uint64) error {
	view, err := w.findArchivedLog(ctx)
	if view == nil || view.Checkpoint.Size >= recordCount {
		return cmp.Or(err, errNotOwner)
	}
	t := &takeover{writer: w}
	if err := t.challengeOwner(ctx, nil, false); err != nil || t.challenge == "" {
		return err
	}
	_, err = replaceOwners(ctx, []*takeover{t}, ChallengeTimeout)
	return err
}
