package archiver

import (
	"context"
	"errors"
	"time"

	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/concurrency/delay"
)

// droppedBucketTimeout limits the attempts to give a dropped bucket its last records.
const droppedBucketTimeout = time.Minute

// finishDroppedBucket gives a bucket that the cluster has dropped the first recordCount records, which name its successors.
// A restore from an older backup starts there, and would otherwise take the bucket for the whole archive.
func (w *writer) finishDroppedBucket(ctx context.Context, recordCount uint64) {
	attempts, cancel := context.WithTimeout(ctx, droppedBucketTimeout)
	defer cancel()
	err := w.publishLastRecords(attempts, recordCount)
	for err != nil && delay.Sleep(attempts, publishInterval) {
		err = w.publishLastRecords(attempts, recordCount)
	}
	if err != nil && ctx.Err() == nil {
		w.Logger.Warn("the dropped bucket may lack the record that names its successors, so never restore from it alone", "archive", w.bucketName, "error", err)
	}
}

// publishLastRecords returns nil once the bucket has recordCount records. It leaves a bucket alone that is emptied or has another owner.
func (w *writer) publishLastRecords(ctx context.Context, recordCount uint64) error {
	if _, err := w.openBucket(ctx); err != nil {
		return err
	}
	stored, _, err := w.readOwner(ctx)
	if err == nil {
		err = w.checkOwner(stored)
	}
	switch {
	case isMissingOrCorrupt(err), errors.Is(err, bucket.ErrUnavailable), errors.Is(err, errNotOwner), err == nil && !w.hasOwnerProcesses(stored):
		return nil
	case err != nil:
		return err
	}
	if err := w.openGeneration(ctx); err != nil {
		return err
	}
	// The source can lag behind the status that has recordCount.
	if size, err := w.Source.GetLogSize(ctx, w.committee); err != nil || size < recordCount {
		return errors.Join(err, errors.New("the last record is not certified yet"))
	}
	if view, err := w.log.ReadView(ctx); err == nil && view.Checkpoint.Size >= recordCount {
		return nil
	}
	return w.publishCheckpoint(ctx)
}
