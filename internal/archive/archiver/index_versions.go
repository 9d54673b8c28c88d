package archiver

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/internal/archive"
)

// lostEvidenceTask labels the error counter of the slots that an archiver has written as archive.Lost.
const lostEvidenceTask = "lost_evidence"

// deleteEarlierIndexes completes the deletion of keys in a versioned bucket. After the current index was deleted or rolled
// back, an earlier version may hold the only keys of other claims. It stays until a later edit finds those claims repaired.
func (e *packEdit) deleteEarlierIndexes(ctx context.Context) error {
	hasDeletedSlot := slices.ContainsFunc(slices.Collect(maps.Values(e.pack.Slots)), (*archive.Slot).IsDeleted)
	if !e.deletesKeys && (!e.isChanged || !hasDeletedSlot) {
		return nil
	}
	return e.objects.DeleteEarlierVersions(ctx, e.pack.GetIndexKey(), archive.MaxMetadataBytes, func(versionID string, content []byte) bool {
		var earlier archive.Index
		if json.Unmarshal(content, &earlier) != nil {
			return false
		}
		for recordIndex, slot := range earlier.Slots {
			if hasOnlyKeys(slot, e.pack.Slots[recordIndex]) {
				e.Logger.Warn("keeping an earlier version of an index, because the current one lacks its keys; restore it",
					"archive", e.bucketName, "key", e.pack.GetIndexKey(), "version_id", versionID, "record_index", recordIndex)
				return true
			}
		}
		return false
	})
}

// hasOnlyKeys reports whether earlier may hold evidence that current has neither replaced nor deleted. Either may be nil.
func hasOnlyKeys(earlier, current *archive.Slot) bool {
	switch {
	case !earlier.HasExtents():
		return false
	case current == nil:
		return true
	case !bytes.Equal(current.RecordHash, earlier.RecordHash) || current.IsDeleted():
		return false
	}
	isUnlisted := func(extent archive.Extent) bool {
		return !slices.ContainsFunc(current.ListAllExtents(), func(listed archive.Extent) bool { return bytes.Equal(listed.Key, extent.Key) })
	}
	// A slot without MissingRationales may lack any rationale.
	return slices.ContainsFunc(earlier.Extents, isUnlisted) && (current.LacksEvidenceOf(earlier) || current.MissingRationales == nil) ||
		slices.ContainsFunc(earlier.UnreadableExtents, isUnlisted) && current.HasGaps()
}
