package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/record"
)

// The pause between two reads of the kept bucket is at least minBucketPollInterval, and as long as the last read.
const minBucketPollInterval = time.Second

// archiveOptions holds the options of a set_archive command.
type archiveOptions struct {
	AbandonsCurrent  bool `json:"abandon_current,omitzero"`
	AllowsSingleCopy bool `json:"allow_single_copy,omitzero"`
	AllowsLost       bool `json:"allow_lost,omitzero"`
}

// AllowSingleCopy lets SetArchive leave evicted claims in one bucket without versioning.
func (s *Session) AllowSingleCopy() { s.archiveOptions.AllowsSingleCopy = true }

// AllowLostEvidence lets SetArchive keep a bucket that lists evidence as lost, if the dropped one lacks that too.
func (s *Session) AllowLostEvidence() { s.archiveOptions.AllowsLost = true }

// SetArchive makes urls the buckets of every committee. Unless abandonsCurrent is set, it drops a current bucket, which may hold
// the only copy of old claims, only once it has read them back from the other. It waits for the archiver until ctx ends.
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
	}
	s.archiveOptions.AbandonsCurrent, s.checkedStatuses = abandonsCurrent, statuses
	if err := s.checkDroppedBuckets(ctx, urls, s.archiveOptions); err != nil {
		return nil, err
	}
	return s.applyToAll(ctx, record.AdminCommand{Action: record.ActionSetArchive, Archives: urls})
}

// checkDroppedBuckets returns nil if no committee gets a foreign bucket, and none loses evidence, or the second copy of evicted claims, when urls replaces its buckets.
func (s *Session) checkDroppedBuckets(ctx context.Context, urls []string, options archiveOptions) error {
	if err := s.checkAddedBuckets(ctx, urls); err != nil {
		return err
	}
	statuses, err := s.readStatuses(ctx)
	s.abandonedURLs = map[int][]string{}
	for _, status := range statuses {
		if options.AbandonsCurrent {
			s.abandonedURLs[status.Committee] = slices.DeleteFunc(slices.Clone(status.Archives), func(url string) bool { return slices.Contains(urls, url) })
			continue
		}
		droppedIndex := slices.IndexFunc(status.Archives, func(url string) bool { return !slices.Contains(urls, url) })
		keptIndex := slices.IndexFunc(status.Archives, func(url string) bool { return slices.Contains(urls, url) })
		switch {
		case droppedIndex < 0:
			continue
		case keptIndex < 0:
			return fmt.Errorf("the new list keeps none of %q, which may hold the only copy of old claims; "+
				"keep one until the new bucket is full, or pass --abandon-current", status.Archives)
		}
		// A bucket that was just added gets its ID while it fills.
		if err := s.checkSecondCopy(ctx, status, urls, status.Archives[keptIndex], options); err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return err
		}
		if err := s.waitForKeptBucket(ctx, status, status.Archives[keptIndex], status.Archives[droppedIndex], options); err != nil {
			return err
		}
		// The first eviction may have occurred during the wait.
		if err := s.checkSecondCopy(ctx, status, urls, status.Archives[keptIndex], options); err != nil {
			return err
		}
	}
	return err
}

// checkSecondCopy fails if the nodes lack claims that urls, which includes keptURL, may hold only once.
func (s *Session) checkSecondCopy(ctx context.Context, status record.Status, urls []string, keptURL string, options archiveOptions) error {
	if options.AllowsSingleCopy {
		return nil
	}
	cause := proveSecondCopy(ctx, status.Committee, urls, keptURL)
	if cause == nil {
		return nil
	}
	if lacksClaims, err := s.mayNodesLackClaims(ctx, status); err != nil || !lacksClaims {
		return err
	}
	return fmt.Errorf("the nodes have evicted claims or were restored without them, and the new list may hold only one copy of them: %w; "+
		"name a second bucket, or pass --allow-single-copy", cause)
}

// mayNodesLackClaims reports whether the buckets may hold the only copies of a claim.
// A restore brings no claim back to the nodes, and they do not report that as an eviction.
func (s *Session) mayNodesLackClaims(ctx context.Context, status record.Status) (bool, error) {
	if hasGap, err := s.haveNodesAuditGaps(ctx, status.Committee); hasGap || err != nil {
		return hasGap, err
	}
	hasEvicted := slices.ContainsFunc(s.client.ListNodeHealth()[status.Committee], func(node client.NodeHealth) bool { return node.EvictedTimeMs > 0 })
	if hasEvicted {
		return true, nil
	}
	isMissing, err := s.isOldestClaimMissing(ctx, status)
	// An accepted loss can keep records whose claims no node has ever stored.
	return isMissing || len(s.client.GetLossAcceptance(status.Committee)) > 0, err
}

// haveNodesAuditGaps returns false only once more than f nodes, and so an honest one, report an audit log without a gap.
func (s *Session) haveNodesAuditGaps(ctx context.Context, committee int) (bool, error) {
	for {
		nodes, completeCount, gapCount := s.client.ListNodeHealth()[committee], 0, 0
		for _, node := range nodes {
			if node.HasAuditGap {
				gapCount++
			} else if node.Reachable {
				completeCount++
			}
		}
		if faultLimit := cluster.ComputeFaultLimit(len(nodes)); completeCount > faultLimit || completeCount+gapCount >= len(nodes)-faultLimit {
			return completeCount <= faultLimit, nil
		}
		if !delay.Sleep(ctx, minBucketPollInterval/10) {
			return false, fmt.Errorf("too few nodes have reported whether they hold all claims: %w", ctx.Err())
		}
	}
}

// isOldestClaimMissing skips the claims that an erasure or retention deletes.
func (s *Session) isOldestClaimMissing(ctx context.Context, status record.Status) (_ bool, err error) {
	var index uint64
	if !status.RetentionHorizon.IsZero() {
		if index, err = s.client.FindTimeIndex(ctx, status.Committee, status.RetentionHorizon); err != nil {
			return false, err
		}
	}
	for index < status.LogSize {
		events, err := s.client.ReadLog(ctx, status.Committee, index, int(min(status.LogSize-index, client.MaxAuditBatchSize)))
		if err != nil {
			return false, err
		}
		index += uint64(len(events))
		for _, event := range events {
			if !archive.HasEvidence(event.Record) {
				continue
			}
			states, err := s.client.ListAuditStates(ctx, status.Committee, []uint64{event.Certificate.Index}, status.LogSize)
			if err != nil {
				return false, err
			}
			if state := states[0].Status; state != client.AuditErased && state != client.AuditDropped {
				return state == client.AuditMissing, nil
			}
		}
	}
	return false, nil
}

// proveSecondCopy counts a bucket that has yet to be filled as a copy. That bucket is another one only if keptURL has an ID, which it lacks.
func proveSecondCopy(ctx context.Context, committee int, urls []string, keptURL string) error {
	var buckets []bucket.Reader
	for _, url := range urls {
		objects, err := bucket.Open(url)
		if err != nil {
			return err
		}
		buckets = append(buckets, objects)
	}
	_, _, keptErr := archive.ReadBucketID(ctx, buckets[slices.Index(urls, keptURL)], committee)
	_, err := archive.CheckSecondCopy(ctx, committee, buckets)
	if keptErr == nil && len(urls) > 1 && (errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrUnavailable)) {
		return nil
	}
	return err
}

// waitForKeptBucket returns nil once it has read back from keptURL the whole log of status, and all evidence that droppedURL has.
func (s *Session) waitForKeptBucket(ctx context.Context, status record.Status, keptURL, droppedURL string, options archiveOptions) error {
	kept, keptErr := bucket.Open(keptURL)
	dropped, droppedErr := bucket.Open(droppedURL)
	if err := errors.Join(keptErr, droppedErr); err != nil {
		return err
	}
	var cause error
	for pause := time.Duration(0); cause == nil || delay.Sleep(ctx, pause); {
		start := time.Now()
		err := s.verifyKeptBucket(ctx, status, kept, dropped, options)
		if err == nil {
			return nil
		}
		if pause = max(minBucketPollInterval, time.Since(start)); cause == nil || ctx.Err() == nil {
			cause = err
		}
	}
	return fmt.Errorf("the dropped bucket may hold the only copy of old claims, because %s is not known to be full: %w; "+
		"repeat the command when the archiver has filled it, with a --timeout that suffices to read it, or pass --abandon-current", keptURL, cause)
}

func (s *Session) verifyKeptBucket(ctx context.Context, status record.Status, kept, dropped bucket.Reader, options archiveOptions) error {
	view, err := archive.OpenNewestView(ctx, kept, s.config.Cluster, status.Committee)
	if err != nil {
		return err
	}
	// A bucket of an earlier generation, or of a rehearsal's original, holds other records.
	if view.Checkpoint.Size >= status.LogSize && status.LogSize > 0 {
		if err := s.checkLastRecord(ctx, view, status); err != nil {
			return err
		}
	}
	switch err := view.VerifyCovers(ctx, status.LogSize, dropped); {
	case errors.Is(err, archive.ErrListsLosses) && !options.AllowsLost:
		return fmt.Errorf("%w; check that the dropped one is mounted, and pass --allow-lost if a restore explains the loss", err)
	case err != nil && !errors.Is(err, archive.ErrListsLosses):
		return err
	}
	return s.checkDroppedBucketLeadsOn(ctx, view, dropped, status.LogSize)
}

// checkLastRecord fails unless view has the last record of status.
func (s *Session) checkLastRecord(ctx context.Context, view *archive.View, status record.Status) error {
	events, err := s.client.ReadLog(ctx, status.Committee, status.LogSize-1, 1)
	if err != nil {
		return err
	}
	archived, err := view.ReadRecord(ctx, status.LogSize-1)
	if err == nil && !bytes.Equal(archived.Certificate.Record, events[0].Certificate.Record) {
		return fmt.Errorf("its record %d is from another log", status.LogSize-1)
	}
	return err
}

// checkDroppedBucketLeadsOn fails while dropped lacks a set_archive record among the first recordCount of kept. A restore from an old
// backup follows those records to the current buckets. A bucket that cannot be read misleads no restore.
func (s *Session) checkDroppedBucketLeadsOn(ctx context.Context, kept *archive.View, dropped bucket.Reader, recordCount uint64) error {
	view, err := archive.OpenNewestView(ctx, dropped, s.config.Cluster, kept.Committee)
	if err != nil || view.Generation != kept.Generation {
		return ctx.Err()
	}
	for index := view.Checkpoint.Size; index < recordCount; {
		bundle, err := kept.ReadBundle(ctx, index)
		if err != nil {
			return err
		}
		for ; index < min(recordCount, bundle.FirstIndex+archive.BundleSize); index++ {
			entry, err := record.Decode(bundle.Records[index-bundle.FirstIndex])
			if err != nil {
				return err
			}
			if isArchiveChange(entry) {
				return fmt.Errorf("the dropped bucket lacks record %d, which names the other one for a restore", index)
			}
		}
	}
	return nil
}
