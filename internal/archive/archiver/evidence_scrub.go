package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/verify"
)

// readBackPackCount is the number of packs whose content a step of the scrub verifies. Each has about 27 MB.
const readBackPackCount = 1

// evidenceScrub checks the indexes of many packs and the content of few, and repairs what they lack.
type evidenceScrub struct {
	*writer
	// lastCompleteIndex is the value of the complete cursor in the last step, or nil.
	lastCompleteIndex *uint64
}

// scrubEvidence also does the work of the complete cursor for the later records, while one record stops that cursor.
func (s *evidenceScrub) scrubEvidence(ctx context.Context) error {
	completeIndex, err := archive.ReadCursor(ctx, s.objects, s.committee, s.generation, archive.CompleteCursor)
	if err != nil {
		return err
	}
	// A read-back holds the lock of its pack, so it leaves the last pack to the cursors while they move.
	limit, readBackLimit := completeIndex, completeIndex
	if s.lastCompleteIndex != nil && *s.lastCompleteIndex != completeIndex {
		readBackLimit = archive.GetBundleStart(completeIndex)
	} else if s.lastCompleteIndex != nil {
		if limit, err = archive.ReadCursor(ctx, s.objects, s.committee, s.generation, archive.RecentCursor); err != nil {
			return err
		}
	}
	s.lastCompleteIndex = &completeIndex
	return errors.Join(
		s.scrubPacks(ctx, archive.ScrubCursor, limit, backgroundPackCount, s.repairPack),
		s.scrubPacks(ctx, archive.ReadBackCursor, readBackLimit, readBackPackCount, s.readPackBack),
	)
}

// packScrubber checks and repairs the records [first, end) of one pack.
type packScrubber func(ctx context.Context, first, end uint64) (hasRead bool, _ error)

// scrubPacks moves a cursor that returns to 0 at limit, until scrub has read or failed on maxReadCount packs.
func (w *writer) scrubPacks(ctx context.Context, cursorName string, limit uint64, maxReadCount int, scrub packScrubber) error {
	key := archive.GetCursorKey(w.committee, w.generation, cursorName)
	cursor, version, err := archive.ReadJSON[archive.Cursor](ctx, w.objects, key)
	if err != nil && !archive.IsDamage(err) {
		return err
	}
	next, err := w.scrubRange(ctx, archive.GetBundleStart(cursor.NextIndex), limit, maxReadCount, scrub)
	if next >= limit {
		next = 0
	}
	if next == cursor.NextIndex {
		return err
	}
	return errors.Join(err, ignoreError(putJSON(ctx, w.objects, key, archive.Cursor{NextIndex: next}, version), bucket.ErrConflict))
}

// scrubRange scrubs the packs from the one that starts at next, and returns the start of the first that it has left.
func (w *writer) scrubRange(ctx context.Context, next, limit uint64, maxReadCount int, scrub packScrubber) (uint64, error) {
	// A pack that cannot be repaired does not keep the scrub from the later ones.
	var packErrors []error
	for end, readCount := min(limit, next+stepRecordCount), 0; next < end && readCount < maxReadCount; next += archive.BundleSize {
		hasRead, err := scrub(ctx, next, min(limit, next+archive.BundleSize))
		if packErrors = append(packErrors, ignoreError(err, bucket.ErrConflict)); hasRead || err != nil {
			readCount++
		}
	}
	return next, errors.Join(packErrors...)
}

// readPackBack verifies the content of the records [first, end), and compares it with the nodes, the other buckets and the log.
func (w *writer) readPackBack(ctx context.Context, first, end uint64) (hasRead bool, _ error) {
	events, err := w.mergePack(ctx, first, end, depthReadBack, nil)
	return true, errors.Join(err, ignoreError(w.reconcileFollowUps(ctx, listFollowUps(events), depthScrub, backgroundPackCount), bucket.ErrConflict))
}

// repairPack reads the records [first, end) from the cluster only if their objects are missing, or a source may fill a gap.
func (w *writer) repairPack(ctx context.Context, first, end uint64) (hasRead bool, _ error) {
	var missingKeys map[string]bool
	pack, err := w.openPack(ctx, first)
	if needsRepair := errors.Is(err, archive.ErrCorrupt); !needsRepair {
		if err == nil {
			missingKeys, err = w.findMissingKeys(ctx, pack)
		}
		if needsRepair = len(missingKeys) > 0; err == nil && !needsRepair {
			needsRepair, err = w.hasFillableGap(ctx, pack, first, end)
		}
		if err != nil {
			return false, err
		} else if !needsRepair {
			return false, pack.CheckEarlierVersions(ctx, pack.Slots)
		}
	}
	_, err = w.mergePack(ctx, first, end, depthScrub, missingKeys)
	return true, err
}

// findMissingKeys returns the keys of the parts and policies to which pack refers, and which do not exist.
func (w *writer) findMissingKeys(ctx context.Context, pack *archive.Pack) (map[string]bool, error) {
	var keys []string
	for _, name := range pack.ListParts() {
		keys = append(keys, pack.GetPartKey(name))
	}
	for _, digest := range pack.Policies {
		keys = append(keys, archive.GetPolicyKey(w.committee, digest))
	}
	var mutex sync.Mutex
	missingKeys := map[string]bool{}
	return missingKeys, runConcurrently(ctx, keys, func(ctx context.Context, key string) error {
		exists, err := w.objects.HasObject(ctx, key)
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil && !exists {
			missingKeys[key] = true
		}
		return err
	})
}

// hasFillableGap is cheap for the evicted claims of a replica that withholds its rationales, which can be all of the log.
func (w *writer) hasFillableGap(ctx context.Context, pack *archive.Pack, first, end uint64) (bool, error) {
	var indexes []uint64
	for index := first; index < end; index++ {
		if slot := pack.Slots[index]; slot.HasGaps() {
			if !lacksOnlyAbsentRationales(slot) {
				return true, nil
			}
			indexes = append(indexes, index)
		}
	}
	states, err := w.listAuditStates(ctx, indexes, end)
	if err != nil || slices.ContainsFunc(states, func(state client.AuditState) bool { return state.Status != client.AuditMissing }) {
		return err == nil, err
	}
	others := otherPacks{writer: w, recordIndex: first}
	hasMore := slices.ContainsFunc(indexes, func(index uint64) bool { return others.listsMoreEvidence(ctx, index, pack.Slots[index]) })
	return hasMore, others.err
}

// mergePack updates the slots of the records [first, end), and reports the damage that remains.
func (w *writer) mergePack(ctx context.Context, first, end uint64, depth editDepth, missingKeys map[string]bool) ([]*verify.Event, error) {
	edit, events, err := w.editRange(ctx, first, end, depth, func(edit *packEdit, events []*verify.Event) error {
		edit.missingKeys = missingKeys
		return edit.updateSlots(ctx, slices.DeleteFunc(events, func(event *verify.Event) bool {
			return depth < depthReadBack && !edit.findSlot(event).HasGaps() && !edit.refersToMissingObject(event)
		}))
	})
	if err == nil && edit.unrepairedCount > 0 {
		err = fmt.Errorf("%s: an object with the evidence of %d records is missing or corrupt, and neither the nodes nor another bucket have them",
			edit.pack.GetIndexKey(), edit.unrepairedCount)
	}
	if edit != nil {
		err = cmp.Or(err, edit.others.err)
	}
	return events, err
}
