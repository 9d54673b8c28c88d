package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	maxArchivePageEntries = 1024
	// maxArchiveGaps bounds the manifest, which each response of a back-fill rewrites.
	maxArchiveGaps = 64
)

// ArchivePage describes consecutive entries of the archive that were read without an error.
type ArchivePage struct {
	// FirstRetainedIndex is the start of the whole archive.
	FirstRetainedIndex uint64
	// EndIndex follows the last entry of the page.
	EndIndex  uint64
	ByteCount int
	// Segments holds the rationale segments that their votes name.
	Segments []*wire.ShardSummary
	// IsLast means that the archive ends at EndIndex.
	IsLast bool
	// Gap, unless it is nil, holds the entries from EndIndex that the node is already fetching.
	Gap *wire.ArchiveGap
	// Corrupt, unless it is nil, holds the entries from EndIndex that need AddArchiveGap.
	Corrupt *wire.ArchiveGap
}

// openStoredArchive returns an archive that supports only reads.
func openStoredArchive(store kv.Store) (*archive, error) {
	rows, err := rowstore.Open(store)
	if err != nil {
		return nil, err
	}
	a := newArchive(nil, &storageState{store: store, rows: rows})
	a.firstRetainedIndex.Store(rows.Manifest.FirstRetainedIndex)
	return a, nil
}

// ReadFirstRetainedIndex returns the number of archive entries that retention has deleted from store.
func ReadFirstRetainedIndex(store kv.Store) (uint64, error) {
	a, err := openStoredArchive(store)
	if err != nil {
		return 0, err
	}
	return a.rows.Manifest.FirstRetainedIndex, nil
}

// GetArchiveSize returns the index that follows the last entry, whether or not the node has all entries.
func (a *archive) GetArchiveSize() uint64 { return a.state.ArchiveSize }

// ReadArchivePage reads the retained entries from firstIndex. It needs no lock, so it may run while a
// Ledger writes to store. If the archive ends before firstIndex, as after a restore, it starts again.
func ReadArchivePage(store kv.Store, firstIndex uint64) (page ArchivePage, err error) {
	a, err := openStoredArchive(store)
	if err != nil {
		return page, err
	}
	page.FirstRetainedIndex = a.rows.Manifest.FirstRetainedIndex
	if page.EndIndex = page.FirstRetainedIndex; firstIndex > page.EndIndex {
		if previous, err := store.Get(rowstore.BuildIndexKey(rowstore.PrefixAuditEntry, firstIndex-1)); previous != nil || err != nil || a.findGap(firstIndex-1) != nil {
			page.EndIndex = firstIndex
		}
	}
	for count := 0; count < maxArchivePageEntries && page.ByteCount < maxResponseBytes; count++ {
		if page.Gap = a.findGap(page.EndIndex); page.Gap != nil {
			break
		}
		entry, err := a.readArchiveEntry(page.EndIndex)
		switch {
		case errors.Is(err, kv.ErrUnreadableValue):
			page.Corrupt = a.findCorruptEntries(page.EndIndex)
			return page, nil
		case errors.Is(err, ErrNotArchived):
			// A gap or a deletion may have followed the manifest, so only the absence of later rows proves the end.
			page.IsLast = true
			err = store.Scan(rowstore.BuildIndexKey(rowstore.PrefixAuditEntry, page.EndIndex), []byte{rowstore.PrefixAuditEntry + 1}, func(key, _ []byte) bool {
				page.IsLast = bytes.Equal(key, rowstore.BuildIndexKey(rowstore.PrefixAuditEntry, page.EndIndex))
				return false
			})
			return page, err
		case err != nil:
			return page, err
		}
		page.EndIndex++
		page.ByteCount += entry.SizeVT()
		page.Segments = appendVotedSegments(page.Segments, entry.GetBlock())
	}
	return page, nil
}

func (a *archive) findGap(index uint64) *wire.ArchiveGap {
	for _, gap := range a.rows.Manifest.Gaps {
		if gap.FirstIndex <= index && index < gap.EndIndex {
			return gap
		}
	}
	return nil
}

// findCorruptEntries returns the unreadable entries from firstIndex. The result has a digest only if a
// readable entry follows them.
func (a *archive) findCorruptEntries(firstIndex uint64) *wire.ArchiveGap {
	for end := firstIndex + 1; ; end++ {
		if a.findGap(end) != nil {
			return &wire.ArchiveGap{FirstIndex: firstIndex, EndIndex: end}
		}
		if entry, err := a.readArchiveEntry(end); !errors.Is(err, kv.ErrUnreadableValue) {
			return &wire.ArchiveGap{FirstIndex: firstIndex, EndIndex: end, Digest: bytes.Clone(entry.GetPreviousDigest())}
		}
	}
}

// appendVotedSegments skips a segment that the previous vote has named too.
func appendVotedSegments(segments []*wire.ShardSummary, archived *wire.ArchivedBlock) []*wire.ShardSummary {
	var decoder itemDecoder
	var previous *wire.ShardSummary
	for _, encoded := range archived.GetItems() {
		if number, _, _ := protowire.ConsumeTag(encoded); number != wire.VoteFieldNumber {
			continue
		}
		vote := decoder.decodeItem(encoded).GetVote()
		if len(vote.GetRationaleDigest()) > 0 && (previous == nil || previous.Segment != vote.RationaleSegment) {
			previous = &wire.ShardSummary{Author: archived.Header.Author, Segment: vote.RationaleSegment}
			segments = append(segments, previous)
		}
	}
	return segments
}

// AddArchiveGap has the entries of ArchivePage.Corrupt fetched again, and verified against the hash chain.
// It does nothing if the ledger has since changed around them or has too many gaps. The caller then
// finds them again on the next page.
func (a *archive) AddArchiveGap(corrupt *wire.ArchiveGap) error {
	gaps := a.rows.Manifest.Gaps
	if corrupt.FirstIndex < a.rows.Manifest.FirstRetainedIndex || corrupt.EndIndex > a.state.ArchiveSize || len(gaps) >= maxArchiveGaps ||
		slices.ContainsFunc(gaps, func(gap *wire.ArchiveGap) bool {
			return gap.FirstIndex < corrupt.EndIndex && corrupt.FirstIndex < gap.EndIndex
		}) {
		return nil
	}
	if corrupt.EndIndex == a.state.ArchiveSize {
		corrupt.Digest = a.state.ArchiveDigest
	}
	if following := a.findGap(corrupt.EndIndex); following != nil {
		following.FirstIndex = corrupt.FirstIndex
	} else if corrupt.Digest != nil {
		a.rows.Manifest.Gaps = append(a.rows.Manifest.Gaps, corrupt)
		slices.SortFunc(a.rows.Manifest.Gaps, func(a, b *wire.ArchiveGap) int { return cmp.Compare(a.FirstIndex, b.FirstIndex) })
	}
	return a.rows.CommitWithManifest()
}
