package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/core/ledger/claimindex"
	"github.com/lorvane/quorate/internal/core/ledger/query"
	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/node/rationale"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/retrieval"
	"github.com/lorvane/quorate/internal/node/storage"
)

const (
	// erasurePollInterval is the least pause between two passes of the eraser.
	erasurePollInterval = time.Second
	// maxErasuresPerPage bounds the erasures that share one pass over the store's files.
	maxErasuresPerPage = 256
	// maxReplyDelay bounds the time from a history's last record to the expiry of its tally, after which no author disperses a reply on it.
	maxReplyDelay = time.Hour
)

// errErasurePostponed means that the node lacks data without which it cannot find or remove a text.
var errErasurePostponed = errors.New("the erasure needs data from the peers")

// runEraser removes the texts of erased histories, and the bytes of the entries that retention has deleted, from the
// node's files. It returns when ctx ends or the store fails.
func (n *node) runEraser(ctx context.Context, directory *storage.Directory) error {
	var erasedIndex uint64
	warnings := &rate.Sometimes{Interval: time.Minute}
	for pause := erasurePollInterval; delay.Sleep(ctx, pause); {
		isVoter := n.rationales.IsHolder()
		finished, wasAttempted, err := n.attemptErasures(ctx, isVoter, warnings)
		if err == nil {
			err = n.eraseTaggedReplies(ctx, warnings)
		}
		// The pause follows the use of the disk, and the attempts mostly wait for peers.
		start := time.Now()
		if wasAttempted && err == nil {
			err = n.completeErasures(ctx, directory, finished, isVoter)
		}
		if err == nil && !n.view.Load().status.RetentionHorizon.IsZero() {
			erasedIndex, err = n.eraseExpiredEntries(ctx, directory, erasedIndex)
		}
		if errors.Is(err, kv.ErrUnreadableValue) {
			// The failed read has woken the scrubber, which replaces a corrupt entry, and pruning deletes an old snapshot.
			n.logger.Warn("the erasure waits for the repair of a corrupt value", "error", err)
		} else if err != nil {
			return fmt.Errorf("erase texts: %w", err)
		}
		pause = max(erasurePollInterval, storage.ScrubPauseFactor*time.Since(start))
	}
	return ctx.Err()
}

// eraseTaggedReplies keeps no erasure pending, because a faulty author can tag any number of unreadable segments with any history.
func (n *node) eraseTaggedReplies(ctx context.Context, warnings *rate.Sometimes) error {
	postponed, err := n.rationales.EraseTaggedReplies(ctx)
	if postponed != nil {
		warnings.Do(func() {
			n.logger.Warn("a shard may still hold a part of an uncounted reply on an erased history", "error", postponed)
		})
	}
	return err
}

// eraseExpiredEntries returns the number of deleted entries of which no file holds a byte.
func (n *node) eraseExpiredEntries(ctx context.Context, directory *storage.Directory, erasedIndex uint64) (uint64, error) {
	index, err := auditlog.ReadFirstRetainedIndex(n.store)
	if index == erasedIndex || err != nil {
		return erasedIndex, err
	}
	if err := directory.EraseDeletedValues(ctx); err != nil {
		return erasedIndex, err
	}
	n.logger.Info("erased the claims and votes before the retention horizon", "entry_count", index)
	return index, nil
}

// attemptErasures removes the texts of a page of the pending erasures, and returns those that lack only completeErasures. It ends with
// the first repetition that fails, so those that wait for a peer delay a new one by a single attempt.
func (n *node) attemptErasures(ctx context.Context, isVoter bool, warnings *rate.Sometimes) (finished []claimindex.Erasure, wasAttempted bool, err error) {
	pending, err := n.erasures.listPending(n.store, isVoter)
	if len(pending) == 0 || err != nil || !n.view.Load().isCaughtUp() {
		return nil, false, err
	}
	for _, erasure := range pending[:min(len(pending), maxErasuresPerPage)] {
		err := n.removeTexts(ctx, erasure.OriginalID)
		if err == nil {
			finished = append(finished, erasure.Erasure)
			continue
		} else if !errors.Is(err, errErasurePostponed) {
			return nil, false, err
		}
		n.erasures.recordAttempt(erasure.Erasure, err)
		warnings.Do(func() { n.logger.Warn("an erasure is incomplete", "record_index", erasure.RecordIndex, "error", err) })
		if isRepetition := erasure.sequence > 0; isRepetition {
			break
		}
	}
	return finished, true, nil
}

// completeErasures overwrites the values that attemptErasures has deleted, also those of postponed erasures.
func (n *node) completeErasures(ctx context.Context, directory *storage.Directory, finished []claimindex.Erasure, wasVoter bool) error {
	if err := directory.EraseDeletedValues(ctx); err != nil {
		return err
	}
	for _, erasure := range finished {
		if err := n.erasures.completeErasure(n.store, erasure, wasVoter); err != nil {
			return err
		}
		n.logger.Info("erased a history", "record_index", erasure.RecordIndex)
	}
	return nil
}

// removeTexts removes all texts of a history that it can, and returns errErasurePostponed if others may remain.
func (n *node) removeTexts(ctx context.Context, originalID string) error {
	current := n.view.Load()
	texts, err := current.ledger.LocateTexts(originalID)
	if errors.Is(err, claimindex.ErrStaleReader) {
		return errErasurePostponed
	} else if err != nil {
		return err
	}
	// A history with an open tally cannot be erased, so the ledger's time bounds its replies too.
	endTime := slices.MinFunc([]time.Time{current.rationaleState.Time, texts.LastTime.Add(maxReplyDelay)}, time.Time.Compare)
	if err := n.rationales.AddErasedHistory(originalID, texts.FirstTime, endTime.Add(2*timing.MaxSegmentLead)); err != nil {
		return err
	}
	var cause error
	// No node can read the votes in a permanent gap, so only their tags locate those rationales.
	if !texts.IsComplete || (texts.HasCorruptVote || current.hasArchiveGap) && !n.hasPermanentGap(current) {
		cause = errors.New("the audit log has missing or corrupt entries, which may locate further texts")
	}
	// No peer can replace a corrupt entry in a permanent gap, which would keep every erasure pending.
	if err := n.unshareBlocks(ctx); err != nil && (ctx.Err() != nil || !n.hasPermanentGap(current)) {
		cause = fmt.Errorf("delete the shared blocks of format 2: %w", err)
	}
	for _, index := range texts.EntryIndexes {
		// The import of a missing entry omits the erased texts.
		if err := n.removeErasedTexts(index); errors.Is(err, kv.ErrUnreadableValue) && errors.Is(err, auditlog.ErrNotStored) {
			cause = err
		} else if err != nil && !errors.Is(err, auditlog.ErrNotStored) {
			return err
		}
	}
	var stalled stalledErasureError
	for id, replies := range groupBySegment(texts.Rationales) {
		err := n.rationales.EraseReplies(ctx, id, replies)
		if stall, isStalled := errors.AsType[rationale.StalledErasureError](err); isStalled {
			stalled.error = fmt.Errorf("%w: segment %d of replica %d: %w", errErasurePostponed, id.Number, id.Author, err)
			stalled.Merge(stall.Unresolved)
		} else if errors.Is(err, retrieval.ErrNoQuorum) {
			cause = fmt.Errorf("segment %d of replica %d: %w", id.Number, id.Author, err)
		} else if err != nil {
			return err
		}
	}
	if cause != nil {
		return fmt.Errorf("%w: %w", errErasurePostponed, cause)
	} else if stalled.error != nil {
		return stalled
	}
	return nil
}

func (n *node) removeErasedTexts(entryIndex uint64) error {
	n.executor.mutex.Lock()
	defer n.executor.mutex.Unlock()
	return n.replica.GetLedger().GetAuditLog().RemoveErasedTexts(entryIndex)
}

// unshareBlocks returns nil once the store has no shared block.
func (n *node) unshareBlocks(ctx context.Context) (err error) {
	for index, isDone := uint64(0), false; !isDone && err == nil; err = cmp.Or(err, ctx.Err()) {
		n.executor.mutex.Lock()
		index, isDone, err = n.replica.GetLedger().GetAuditLog().UnshareBlocks(index)
		n.executor.mutex.Unlock()
	}
	return err
}

func groupBySegment(rationales []query.RationaleLocation) map[codec.SegmentID][]codec.ErasedReply {
	groups := map[codec.SegmentID][]codec.ErasedReply{}
	for _, location := range rationales {
		id := codec.SegmentID{Number: location.Segment, Author: uint32(location.Author)}
		groups[id] = append(groups[id], codec.ErasedReply{Digest: location.Digest, Subject: location.Subject})
	}
	return groups
}

// countPendingErasures returns the number of erased histories whose text the node may still hold, up to maxErasuresPerPage.
func (n *node) countPendingErasures(*view) float64 {
	pending, _ := n.erasures.listPending(n.store, n.rationales.IsHolder()) // runEraser reports the error.
	return float64(min(len(pending), maxErasuresPerPage))
}
