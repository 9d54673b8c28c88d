package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/record"
)

const bucketPollInterval = time.Second

// SetArchive makes urls the buckets of every committee. Unless abandonsCurrent is set, it drops a current bucket, which may hold
// the only copy of old claims, only if it keeps a full one. It waits for that until ctx ends.
func (s *Session) SetArchive(ctx context.Context, urls []string, abandonsCurrent bool) ([]Outcome, error) {
	if err := cluster.ValidateArchives(urls); err != nil {
		return nil, err
	}
	statuses, err := s.readStatuses(ctx)
	if err != nil {
		return nil, err
	}
	for _, status := range statuses {
		if !rules.GetNearestDefinition(status.RulesVersion).Ledger.HasArchiveSettings {
			return nil, fmt.Errorf("committee %d has rules version %d; run quorate admin activate-rules first", status.Committee, status.RulesVersion)
		}
		if abandonsCurrent {
			continue
		}
		if err := s.checkKeptBucket(ctx, status, urls); err != nil {
			return nil, err
		}
	}
	return s.applyToAll(ctx, record.AdminCommand{Action: record.ActionSetArchive, Archives: urls})
}

// checkKeptBucket returns nil if urls drops no bucket of status, or once the one that it keeps holds the whole log.
func (s *Session) checkKeptBucket(ctx context.Context, status record.Status, urls []string) error {
	kept := slices.DeleteFunc(slices.Clone(status.Archives), func(url string) bool { return !slices.Contains(urls, url) })
	switch len(kept) {
	case len(status.Archives):
		return nil
	case 0:
		return fmt.Errorf("the new list keeps none of %q, which may hold the only copy of old claims; "+
			"keep one until the new bucket is full, or pass --abandon-current", status.Archives)
	}
	objects, err := bucket.Open(kept[0])
	if err == nil {
		for err = s.checkBucketFull(ctx, objects, status); err != nil && delay.Sleep(ctx, bucketPollInterval); {
			err = s.checkBucketFull(ctx, objects, status)
		}
	}
	if err != nil {
		return fmt.Errorf("the dropped bucket may hold the only copy of old claims, because %s is not known to be full: %w; "+
			"repeat the command when the archiver has filled it, or pass --abandon-current", kept[0], err)
	}
	return nil
}

// checkBucketFull trusts the archiver's cursors.
func (s *Session) checkBucketFull(ctx context.Context, objects bucket.Reader, status record.Status) error {
	view, err := archive.OpenNewestView(ctx, objects, s.config.Cluster, status.Committee)
	if err != nil {
		return err
	}
	gap, _, err := archive.ReadJSON[archive.Backfill](ctx, objects, view.GetKey(archive.BackfillName))
	if err != nil {
		return err
	}
	completeCount, err := archive.ReadCursor(ctx, objects, status.Committee, view.Generation, archive.CompleteCursor)
	if gap.NextIndex < gap.EndIndex {
		completeCount = min(completeCount, gap.NextIndex)
	}
	if completeCount = min(completeCount, view.Checkpoint.Size); err == nil && completeCount < status.LogSize {
		return fmt.Errorf("it has %d of %d records with their claims", completeCount, status.LogSize)
	}
	return err
}
