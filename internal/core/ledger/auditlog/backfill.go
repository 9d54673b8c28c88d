package auditlog

import (
	"slices"

	"bytes"
	"crypto/sha256"
	"errors"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// FindGapBelow returns the newest gap that begins below endIndex, or nil. The caller must not change it.
func (l *Log) FindGapBelow(endIndex uint64) *wire.ArchiveGap {
	for _, gap := range slices.Backward(l.rows.Manifest.Gaps) {
		if gap.FirstIndex < endIndex {
			return gap
		}
	}
	return nil
}

// SplitGap lets ImportEntries follow the hash chain from entry endIndex-1, for whose digest an honest peer
// must vouch. It does nothing unless endIndex is inside a gap, or if there are too many gaps.
func (l *Log) SplitGap(endIndex uint64, digest []byte) error {
	gaps, upper := l.rows.Manifest.Gaps, l.findGap(endIndex)
	if upper == nil || upper.FirstIndex == endIndex || len(gaps) >= maxGapCount {
		return nil
	}
	l.rows.Manifest.Gaps = slices.Insert(gaps, slices.Index(gaps, upper), &wire.ArchiveGap{FirstIndex: upper.FirstIndex, EndIndex: endIndex, Digest: digest})
	upper.FirstIndex = endIndex
	return l.rows.CommitWithManifest()
}

// findFirstMissingIndex returns the start of the gap that holds missingIndex, or missingIndex if none does.
func (r Reader) findFirstMissingIndex(missingIndex uint64) (uint64, error) {
	stored, err := openReadOnly(r.store)
	if err != nil {
		return 0, err
	}
	if gap := stored.findGap(missingIndex); gap != nil {
		return gap.FirstIndex, nil
	}
	return missingIndex, nil
}

// GetNextRequest returns the request for the newest entries that the node lacks, or nil if
// its audit log is complete. Any one peer can serve it.
func (l *Log) GetNextRequest() *wire.ArchiveRequest {
	if len(l.rows.Manifest.Gaps) == 0 {
		return nil
	}
	gap := l.rows.Manifest.Gaps[len(l.rows.Manifest.Gaps)-1]
	return &wire.ArchiveRequest{FirstIndex: gap.FirstIndex, EndIndex: gap.EndIndex}
}

// ImportEntries stores the entries of an untrusted response as far as they continue the hash
// chain, and reports whether there was one.
func (l *Log) ImportEntries(response *wire.ArchiveResponse) (accepted bool, err error) {
	gapIndex := slices.IndexFunc(l.rows.Manifest.Gaps, func(gap *wire.ArchiveGap) bool { return gap.EndIndex == response.GetEndIndex() })
	if gapIndex < 0 {
		return false, nil
	}
	gap, expiredCount := l.rows.Manifest.Gaps[gapIndex], uint64(0)
	for _, encoded := range response.Entries {
		digest := sha256.Sum256(encoded)
		var entry wire.ArchiveEntry
		if !bytes.Equal(digest[:], gap.Digest) || entry.UnmarshalVTUnsafe(encoded) != nil {
			break
		}
		accepted = true
		gap.EndIndex--
		gap.Digest = bytes.Clone(entry.PreviousDigest)
		l.writeEntry(gap.EndIndex, encoded, &entry)
		if entry.PreviousTimeMs < l.state.RetentionHorizonMs {
			expiredCount = max(expiredCount, gap.EndIndex)
		}
		if gap.EndIndex == gap.FirstIndex {
			if err := l.extendGapOverVoidEntries(gap); err != nil {
				return false, err
			}
		}
		if gap.EndIndex == gap.FirstIndex {
			l.rows.Manifest.Gaps = slices.Delete(l.rows.Manifest.Gaps, gapIndex, gapIndex+1)
			break
		}
	}
	if !accepted {
		return false, nil
	}
	defer l.blockCache.Purge()
	if expiredCount > l.rows.Manifest.FirstRetainedIndex {
		if err := l.skipExpiredEntries(expiredCount); err != nil {
			return false, err
		}
	}
	return true, l.rows.CommitWithManifest()
}

// voidEntryStep is the number of entries by which one extendGapOverVoidEntries extends a gap.
const voidEntryStep = 256

// extendGapOverVoidEntries lowers the first index of a filled gap if the stored entry before it does not continue
// the hash chain. The node has then executed commits that an accepted loss has voided.
func (l *Log) extendGapOverVoidEntries(gap *wire.ArchiveGap) error {
	isStoredBefore := func(index uint64) bool {
		return index > l.rows.Manifest.FirstRetainedIndex && l.findGap(index-1) == nil
	}
	if !isStoredBefore(gap.FirstIndex) {
		return nil
	}
	previous, err := l.readEntry(gap.FirstIndex - 1)
	if errors.Is(err, ErrNotStored) || errors.Is(err, ErrDropped) {
		return nil
	} else if err != nil {
		return err
	}
	if digest := sha256.Sum256(wire.Encode(previous)); !bytes.Equal(digest[:], gap.Digest) {
		for gap.EndIndex-gap.FirstIndex < voidEntryStep && isStoredBefore(gap.FirstIndex) {
			gap.FirstIndex--
		}
	}
	return nil
}

// AddSkippedEntries adds the gap between the head before a state transfer and the restored one to the manifest.
func (l *Log) AddSkippedEntries(previousSize uint64, previousDigest []byte) {
	state := l.state
	// The stored audit log is at least as long only if it ends with void entries.
	if state.ArchiveSize > 0 && !bytes.Equal(state.ArchiveDigest, previousDigest) {
		l.rows.Manifest.Gaps = append(l.rows.Manifest.Gaps, &wire.ArchiveGap{
			FirstIndex: min(previousSize, state.ArchiveSize-1), EndIndex: state.ArchiveSize, Digest: state.ArchiveDigest,
		})
	}
}
