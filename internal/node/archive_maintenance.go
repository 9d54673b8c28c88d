package node

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/node/rationale/repair"
	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// archivePollInterval separates the reads of a scrubber that waits for the replica.
const archivePollInterval = 50 * time.Millisecond

// runArchiveScrubber reads the whole archive at the start, once in each storage.ScrubInterval, and after
// any other read has found a corrupt value. It returns when ctx ends or the store fails.
func (n *node) runArchiveScrubber(ctx context.Context, directory *storage.Directory) error {
	for {
		nextPass := time.After(storage.ScrubInterval)
		if err := n.scrubArchive(ctx, directory); err != nil {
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
// While a gap keeps it from returning, it starts again on the occasions of runArchiveScrubber.
func (n *node) scrubArchive(ctx context.Context, directory *storage.Directory) error {
	warnings, nextPass := rate.Sometimes{Interval: time.Minute}, time.NewTicker(storage.ScrubInterval)
	defer nextPass.Stop()
	var firstSkippedIndex *uint64
	for index, pause := uint64(0), time.Duration(0); delay.Sleep(ctx, pause); {
		if pause = archivePollInterval; !n.view.Load().isCaughtUp() {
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
		default:
			select {
			case <-directory.GetCorruptionSignal():
				index, firstSkippedIndex = 0, nil
			case <-nextPass.C:
				index, firstSkippedIndex = 0, nil
			default:
			}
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
		GapEndCursor: page.Gap.GetEndIndex(), IsGapPermanent: n.hasPermanentGap(n.view.Load()),
		FirstCursor: page.FirstRetainedIndex, EndCursor: n.view.Load().archiveSize,
	}, err
}
