package auditlog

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
	maxPageEntries = 1024
	// maxGapCount bounds the manifest, which each response of a back-fill rewrites.
	maxGapCount = 64
)

// Page describes consecutive entries of the audit log that were read without an error.
type Page struct {
	// FirstRetainedIndex is the start of the whole audit log.
	FirstRetainedIndex uint64
	// EndIndex follows the last entry of the page.
	EndIndex  uint64
	ByteCount int
	// Segments holds the rationale segments that their votes name.
	Segments []*wire.ShardSummary
	// IsLast means that the audit log ends at EndIndex.
	IsLast bool
	// Gap, unless it is nil, holds the entries from EndIndex that the node is already fetching.
	Gap *wire.ArchiveGap
	// Corrupt, unless it is nil, holds the entries from EndIndex that need AddGap.
	Corrupt *wire.ArchiveGap
}

// openReadOnly returns an audit log that supports only reads.
func openReadOnly(store kv.Store) (*Log, error) {
	rows, err := rowstore.Open(store)
	if err != nil {
		return nil, err
	}
	return Open(rows, nil, nil), nil
}

// ReadFirstRetainedIndex returns the number of audit log entries that retention has deleted from store.
func ReadFirstRetainedIndex(store kv.Store) (uint64, error) {
	l, err := openReadOnly(store)
	if err != nil {
		return 0, err
	}
	return l.rows.Manifest.FirstRetainedIndex, nil
}

// GetSize returns the index that follows the last entry, whether or not the node has all entries.
func (l *Log) GetSize() uint64 { return l.state.ArchiveSize }

// ReadPage reads the retained entries from firstIndex. It needs no lock, so it may run while a
// Ledger writes to store. If the audit log ends before firstIndex, as after a restore, it starts again.
func ReadPage(store kv.Store, firstIndex uint64) (page Page, err error) {
	l, err := openReadOnly(store)
	if err != nil {
		return page, err
	}
	page.FirstRetainedIndex = l.rows.Manifest.FirstRetainedIndex
	if page.EndIndex = page.FirstRetainedIndex; firstIndex > page.EndIndex {
		if previous, err := store.Get(rowstore.BuildIndexKey(rowstore.PrefixAuditEntry, firstIndex-1)); previous != nil || err != nil || l.findGap(firstIndex-1) != nil {
			page.EndIndex = firstIndex
		}
	}
	for count := 0; count < maxPageEntries && page.ByteCount < maxResponseBytes; count++ {
		if page.Gap = l.findGap(page.EndIndex); page.Gap != nil {
			break
		}
		entry, err := l.readEntry(page.EndIndex)
		switch {
		case errors.Is(err, kv.ErrUnreadableValue):
			page.Corrupt = l.findCorruptEntries(page.EndIndex)
			return page, nil
		case errors.Is(err, ErrNotStored):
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

func (l *Log) findGap(index uint64) *wire.ArchiveGap {
	for _, gap := range l.rows.Manifest.Gaps {
		if gap.FirstIndex <= index && index < gap.EndIndex {
			return gap
		}
	}
	return nil
}

// findCorruptEntries returns the unreadable entries from firstIndex. The result has a digest only if a
// readable entry follows them.
func (l *Log) findCorruptEntries(firstIndex uint64) *wire.ArchiveGap {
	for end := firstIndex + 1; ; end++ {
		if l.findGap(end) != nil {
			return &wire.ArchiveGap{FirstIndex: firstIndex, EndIndex: end}
		}
		if entry, err := l.readEntry(end); !errors.Is(err, kv.ErrUnreadableValue) {
			return &wire.ArchiveGap{FirstIndex: firstIndex, EndIndex: end, Digest: bytes.Clone(entry.GetPreviousDigest())}
		}
	}
}

// appendVotedSegments skips a segment that the previous vote has named too.
func appendVotedSegments(segments []*wire.ShardSummary, archived *wire.ArchivedBlock) []*wire.ShardSummary {
	var decoder wire.ItemDecoder
	var previous *wire.ShardSummary
	for _, encoded := range archived.GetItems() {
		if number, _, _ := protowire.ConsumeTag(encoded); number != wire.VoteFieldNumber {
			continue
		}
		vote := decoder.DecodeItem(encoded).GetVote()
		if len(vote.GetRationaleDigest()) > 0 && (previous == nil || previous.Segment != vote.RationaleSegment) {
			previous = &wire.ShardSummary{Author: archived.Header.Author, Segment: vote.RationaleSegment}
			segments = append(segments, previous)
		}
	}
	return segments
}

// AddGap has the entries of Page.Corrupt fetched again, and verified against the hash chain.
// It does nothing if the ledger has since changed around them or has too many gaps. The caller then
// finds them again on the next page.
func (l *Log) AddGap(corrupt *wire.ArchiveGap) error {
	gaps := l.rows.Manifest.Gaps
	if corrupt.FirstIndex < l.rows.Manifest.FirstRetainedIndex || corrupt.EndIndex > l.state.ArchiveSize || len(gaps) >= maxGapCount ||
		slices.ContainsFunc(gaps, func(gap *wire.ArchiveGap) bool {
			return gap.FirstIndex < corrupt.EndIndex && corrupt.FirstIndex < gap.EndIndex
		}) {
		return nil
	}
	if corrupt.EndIndex == l.state.ArchiveSize {
		corrupt.Digest = l.state.ArchiveDigest
	}
	if following := l.findGap(corrupt.EndIndex); following != nil {
		following.FirstIndex = corrupt.FirstIndex
	} else if corrupt.Digest != nil {
		l.rows.Manifest.Gaps = append(l.rows.Manifest.Gaps, corrupt)
		slices.SortFunc(l.rows.Manifest.Gaps, func(left, right *wire.ArchiveGap) int { return cmp.Compare(left.FirstIndex, right.FirstIndex) })
	}
	return l.rows.CommitWithManifest()
}
