package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/node/rationale/repair"
	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// archivePollInterval separates the reads of a scrubber that waits for the replica.
	archivePollInterval = 50 * time.Millisecond
	// retentionPollInterval separates the checks for entries that retention has deleted.
	retentionPollInterval = time.Second
	// finalErasureDelay exceeds the time for which an idle node keeps a snapshot. One that was retained at a
	// deletion may hold facts of the last dropped claims.
	finalErasureDelay    = 90 * time.Minute
	erasureRetryInterval = time.Minute
)

// runArchiveScrubber reads the whole archive at the start, once in each storage.ScrubInterval, and after
// any other read has found a corrupt value. It returns when ctx ends or the store fails.
func (n *node) runArchiveScrubber(ctx context.Context, directory *storage.Directory) error {
	for {
		nextPass := time.After(storage.ScrubInterval)
		if err := n.scrubArchive(ctx); err != nil {
			return fmt.Errorf("verify the archive: %w", err)
		}
		n.removeQuarantine(directory)
		n.isArchiveScrubbed.Store(true)
		select {
		case <-directory.GetCorruptionSignal(): // The pass itself has sent it.
		default:
		}
		select {
		case <-directory.GetCorruptionSignal():
		case <-nextPass:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// scrubArchive returns once it has read every entry, which includes those that it has had fetched again.
func (n *node) scrubArchive(ctx context.Context) error {
	warnings := rate.Sometimes{Interval: time.Minute}
	var firstSkippedIndex *uint64
	for index, pause := uint64(0), time.Duration(0); delay.Sleep(ctx, pause); {
		if pause = archivePollInterval; !n.view.Load().ready {
			continue
		}
		start := time.Now()
		page, err := auditlog.ReadPage(n.store, index)
		switch index = page.EndIndex; {
		case err != nil:
			return err
		case page.Corrupt != nil:
			warnings.Do(func() { n.logger.Warn("fetching corrupt archive entries from the peers", "first_index", index) })
			if err := n.addArchiveGap(page.Corrupt); err != nil {
				return err
			}
		case page.Gap != nil:
			if index = page.Gap.EndIndex; firstSkippedIndex == nil {
				firstSkippedIndex = &page.EndIndex
			}
		case !page.IsLast:
			pause = storage.ScrubPauseFactor * time.Since(start)
		case firstSkippedIndex == nil:
			return nil
		case !n.view.Load().hasArchiveGap:
			index, firstSkippedIndex = *firstSkippedIndex, nil
		}
	}
	return ctx.Err()
}

func (n *node) addArchiveGap(corrupt *wire.ArchiveGap) error {
	defer n.executor.requestAdvance()
	n.executor.mutex.Lock()
	defer n.executor.mutex.Unlock()
	return n.replica.GetLedger().GetAuditLog().AddGap(corrupt)
}

// listVotedSegments implements rationale.Config.ListVotedSegments.
func (n *node) listVotedSegments(cursor uint64) (repair.VotedSegments, error) {
	if !n.view.Load().ready {
		return repair.VotedSegments{Cursor: cursor, IsLast: true}, nil
	}
	page, err := auditlog.ReadPage(n.store, cursor)
	return repair.VotedSegments{
		Segments: page.Segments, Cursor: page.EndIndex, IsLast: page.IsLast || page.Gap != nil || page.Corrupt != nil, IsComplete: page.IsLast,
		GapEndCursor: page.Gap.GetEndIndex(), FirstCursor: page.FirstRetainedIndex, EndCursor: n.view.Load().archiveSize,
	}, err
}

// runEraser removes the bytes of the entries that retention deletes from the store's files, at once and
// again after finalErasureDelay. It returns when ctx ends or the store fails.
func (n *node) runEraser(ctx context.Context, directory *storage.Directory) error {
	finalIndex, err := directory.GetErasureMark()
	erasedIndex, erasureTime := finalIndex, time.Time{}
	for err == nil && delay.Sleep(ctx, retentionPollInterval) {
		var index uint64
		switch index, err = auditlog.ReadFirstRetainedIndex(n.store); {
		case err != nil:
		case index != erasedIndex:
			if err = n.eraseDeletedValues(ctx, directory); err == nil {
				n.logger.Info("erased the claims and votes before the retention horizon", "entry_count", index)
			}
			erasedIndex, erasureTime = index, time.Now()
		case index != finalIndex && time.Since(erasureTime) >= finalErasureDelay:
			if err = n.eraseDeletedValues(ctx, directory); err == nil {
				finalIndex, err = index, directory.SetErasureMark(index)
			}
		}
	}
	if err != nil {
		return fmt.Errorf("erase the data before the retention horizon: %w", err)
	}
	return ctx.Err()
}

// eraseDeletedValues retries while a corrupt value prevents the erasure. The failed read has woken the
// scrubber, which replaces a corrupt archive entry, and pruning deletes an old snapshot.
func (n *node) eraseDeletedValues(ctx context.Context, directory *storage.Directory) error {
	for {
		err := directory.EraseDeletedValues(ctx)
		if !errors.Is(err, kv.ErrUnreadableValue) {
			return err
		}
		if n.logger.Warn("the erasure waits for the repair of a corrupt value", "error", err); !delay.Sleep(ctx, erasureRetryInterval) {
			return ctx.Err()
		}
	}
}
