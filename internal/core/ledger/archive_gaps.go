package ledger

import (
	"slices"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// FindArchiveGapBelow returns the newest gap that begins below endIndex, or nil. The caller must not change it.
func (a *archive) FindArchiveGapBelow(endIndex uint64) *wire.ArchiveGap {
	for _, gap := range slices.Backward(a.rows.Manifest.Gaps) {
		if gap.FirstIndex < endIndex {
			return gap
		}
	}
	return nil
}

// SplitArchiveGap lets ImportArchive follow the hash chain from entry endIndex-1, for whose digest an honest peer
// must vouch. It does nothing unless endIndex is inside a gap, or if there are too many gaps.
func (a *archive) SplitArchiveGap(endIndex uint64, digest []byte) error {
	gaps, upper := a.rows.Manifest.Gaps, a.findGap(endIndex)
	if upper == nil || upper.FirstIndex == endIndex || len(gaps) >= maxArchiveGaps {
		return nil
	}
	a.rows.Manifest.Gaps = slices.Insert(gaps, slices.Index(gaps, upper), &wire.ArchiveGap{FirstIndex: upper.FirstIndex, EndIndex: endIndex, Digest: digest})
	upper.FirstIndex = endIndex
	return a.rows.CommitWithManifest()
}

// findFirstMissingIndex returns the start of the gap that holds missingIndex, or missingIndex if none does.
func (r archiveReader) findFirstMissingIndex(missingIndex uint64) (uint64, error) {
	stored, err := openStoredArchive(r.entryStore)
	if err != nil {
		return 0, err
	}
	if gap := stored.findGap(missingIndex); gap != nil {
		return gap.FirstIndex, nil
	}
	return missingIndex, nil
}
