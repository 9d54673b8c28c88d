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

// IsSkipped reports whether the entry at index is in a gap, or precedes the retained ones.
func (l *Log) IsSkipped(index uint64) bool {
	return index < l.rows.Manifest.FirstRetainedIndex || l.findGap(index) != nil
}

// CountMissingEntries returns the total length of the gaps.
func (l *Log) CountMissingEntries() (entryCount uint64) {
	for _, gap := range l.rows.Manifest.Gaps {
		entryCount += gap.EndIndex - gap.FirstIndex
	}
	return entryCount
}

// TrustEntry takes entry endIndex-1 as an honest peer has encoded it. ImportEntries then accepts its erasures, and follows
// the hash chain from it even if endIndex is inside a gap, unless there are too many gaps.
func (l *Log) TrustEntry(endIndex uint64, encoded []byte) error {
	var entry wire.ArchiveEntry
	if err := entry.UnmarshalVTUnsafe(encoded); err != nil {
		return nil //nolint:nilerr // Only more than f faulty peers can agree on such an entry.
	}
	l.agreedDigest = sha256.Sum256(encoded)
	gaps, upper := l.rows.Manifest.Gaps, l.findGap(endIndex)
	if upper == nil || upper.FirstIndex == endIndex || len(gaps) >= maxGapCount {
		return nil
	}
	l.rows.Manifest.Gaps = slices.Insert(gaps, slices.Index(gaps, upper), &wire.ArchiveGap{FirstIndex: upper.FirstIndex, EndIndex: endIndex, Digest: computeEntryDigest(&entry)})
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
		entry, err := l.openImportedEntry(encoded, gap.Digest)
		if err != nil {
			return false, err
		} else if entry == nil {
			break
		}
		accepted = true
		gap.EndIndex--
		gap.Digest = bytes.Clone(entry.PreviousDigest)
		l.writeEntry(gap.EndIndex, encodeEntry(entry), entry)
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
	defer l.lateEntries.Purge()
	if expiredCount > l.rows.Manifest.FirstRetainedIndex {
		if err := l.skipExpiredEntries(expiredCount); err != nil {
			return false, err
		}
	}
	return true, l.rows.CommitWithManifest()
}

// openImportedEntry returns the entry without the texts of erased histories, or nil unless it has expectedDigest and
// all other texts. The digest of a converted entry proves nothing, so that needs TrustEntry.
func (l *Log) openImportedEntry(encoded, expectedDigest []byte) (*wire.ArchiveEntry, error) {
	hashedPart, textCount := cutTexts(encoded)
	entry := &wire.ArchiveEntry{}
	isChained := hasDigest(hashedPart, expectedDigest)
	if !isChained && sha256.Sum256(encoded) != l.agreedDigest || entry.UnmarshalVTUnsafe(hashedPart) != nil ||
		!isChained && !bytes.Equal(entry.OriginalDigest, expectedDigest) ||
		textCount != len(entry.GetBlock().GetSubmissions()) || entry.UnmarshalVTUnsafe(encoded[len(hashedPart):]) != nil {
		return nil, nil //nolint:nilerr // Only a storage failure is an error.
	}
	for position, submission := range entry.GetBlock().GetSubmissions() {
		text := entry.SubmissionTexts[position]
		if hasDigest(text, submission.TextDigest) {
			continue
		}
		// An accepted loss can void the record of an erasure that the peers have carried out.
		isErased, err := l.IsErased(submission.OriginalId)
		if err != nil || len(text) > 0 || !isErased && sha256.Sum256(encoded) != l.agreedDigest {
			return nil, err
		}
	}
	if l.state.ErasedHistoryCount > 0 {
		if _, err := removeErasedTexts(entry, l.IsErased); err != nil {
			return nil, err
		}
	}
	return entry, nil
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
	if !bytes.Equal(computeEntryDigest(previous), gap.Digest) {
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
