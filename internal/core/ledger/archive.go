package ledger

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// ErrNotArchived means that the node skipped the entry in a state transfer and has not yet
// back-filled it, or that the entry is corrupt or older than the retention horizon.
var ErrNotArchived = errors.New("this node does not hold the archive entry")

// maxResponseBytes ends a log range or an archive response; its last element may exceed it.
const maxResponseBytes = 1 << 20

// chainArchiveEntry appends entry to the hash chain. The next call overwrites the encoding.
func (l *Ledger) chainArchiveEntry(entry *wire.ArchiveEntry) (index uint64, encoded []byte) {
	entry.PreviousDigest = l.state.ArchiveDigest
	entry.PreviousTimeMs, l.state.ArchiveTimeMs = l.state.ArchiveTimeMs, l.state.TimeMs
	l.entryBuffer = wire.Append(l.entryBuffer[:0], entry)
	digest := sha256.Sum256(l.entryBuffer)
	l.state.ArchiveDigest = digest[:]
	l.state.ArchiveSize++
	return l.state.ArchiveSize - 1, l.entryBuffer
}

func (l *Ledger) writeArchiveEntry(index uint64, encoded []byte, entry *wire.ArchiveEntry) {
	l.getBatch().Put(buildIndexKey(prefixArchive, index), encoded)
	if closed := entry.GetTally(); closed != nil {
		l.getBatch().Put(buildIndexKey(prefixTally, closed.GetRecordIndex()), encodeIndex(index))
	}
}

// archiveTally reduces a closed tally, in place, to the locations of its claim and votes.
func (l *Ledger) archiveTally(closed *tally) {
	closed.Votes = l.voteBuffer.convertLocations(closed.votes)
	l.state.OpenClaimBytes -= uint64(closed.ClaimBytes)
	closed.Facts, closed.PolicyDigest, closed.ClaimBytes = nil, nil, 0
	l.appendTallyEntry(closed.Tally)
}

func (l *Ledger) appendTallyEntry(closed *wire.Tally) {
	entry := &wire.ArchiveEntry{Kind: &wire.ArchiveEntry_Tally{Tally: closed}}
	index, encoded := l.chainArchiveEntry(entry)
	l.writeArchiveEntry(index, encoded, entry)
}

// readArchivedTally returns the closed tally of the record at recordIndex.
func (l *Ledger) readArchivedTally(recordIndex uint64) (*wire.Tally, error) {
	value, err := l.store.Get(buildIndexKey(prefixTally, recordIndex))
	if err != nil {
		return nil, err
	}
	if value == nil {
		return nil, fmt.Errorf("tally of record %d: %w", recordIndex, ErrNotArchived)
	}
	archiveIndex, err := decodeIndex(value)
	if err != nil {
		return nil, err
	}
	entry, err := l.readArchiveEntry(archiveIndex)
	if err == nil && entry.GetTally() == nil {
		err = fmt.Errorf("archive entry %d is not a closed tally", archiveIndex)
	}
	return entry.GetTally(), err
}

// ReadOverturnClaim returns the claim that the overturning resolution at recordIndex carried. It
// returns nil if the log has no such record there, and ErrNotArchived if the node lacks the claim.
func (l *Ledger) ReadOverturnClaim(recordIndex uint64) (*claim.Claim, error) {
	if recordIndex >= l.GetLogSize() {
		return nil, nil
	}
	if entry, err := l.readEntry(recordIndex); err != nil || entry.Resolution == nil || !entry.Resolution.Overturns {
		return nil, err
	}
	stored, err := l.readArchivedTally(recordIndex)
	if err != nil {
		return nil, err
	}
	return (&claimReader{ledger: l}).readClaim(stored)
}

// readArchiveEntry returns the entry as the hash chain covers it.
func (l *Ledger) readArchiveEntry(index uint64) (*wire.ArchiveEntry, error) {
	entry, err := l.readStoredEntry(index)
	if archived := entry.GetBlock(); archived.GetSharedBlockId() != nil {
		err = l.restoreItems(archived)
	}
	if errors.Is(err, kv.ErrUnreadableValue) {
		return nil, fmt.Errorf("entry %d: %w, so %w", index, kv.ErrUnreadableValue, ErrNotArchived)
	}
	return entry, err
}

// readStoredEntry returns the entry as it is stored, in which a shared block has no items.
func (l *Ledger) readStoredEntry(index uint64) (*wire.ArchiveEntry, error) {
	if index < l.manifest.FirstRetainedIndex {
		return nil, ErrDropped
	}
	encoded, err := l.store.Get(buildIndexKey(prefixArchive, index))
	if err != nil {
		return nil, err
	}
	if encoded == nil {
		return nil, fmt.Errorf("entry %d: %w", index, ErrNotArchived)
	}
	entry := &wire.ArchiveEntry{}
	if err := entry.UnmarshalVTUnsafe(encoded); err != nil {
		return nil, fmt.Errorf("decode archive entry %d: %w", index, err)
	}
	return entry, nil
}

// NextArchiveRequest returns the request for the newest entries that the node lacks, or nil if
// its archive is complete. Any one peer can serve it.
func (l *Ledger) NextArchiveRequest() *wire.ArchiveRequest {
	if len(l.manifest.Gaps) == 0 {
		return nil
	}
	gap := l.manifest.Gaps[len(l.manifest.Gaps)-1]
	return &wire.ArchiveRequest{FirstIndex: gap.FirstIndex, EndIndex: gap.EndIndex}
}

// ServeArchive returns about 1 MiB of the requested entries, newest first. It stops at an entry
// that the node lacks.
func (l *Ledger) ServeArchive(request *wire.ArchiveRequest) (*wire.ArchiveResponse, error) {
	response := &wire.ArchiveResponse{EndIndex: request.GetEndIndex()}
	byteCount := 0
	for end := request.GetEndIndex(); end > request.GetFirstIndex() && byteCount < maxResponseBytes; end-- {
		entry, err := l.readArchiveEntry(end - 1)
		if errors.Is(err, ErrNotArchived) {
			break
		} else if err != nil {
			return nil, err
		}
		encoded := wire.Encode(entry)
		response.Entries = append(response.Entries, encoded)
		byteCount += len(encoded)
	}
	return response, nil
}

// ImportArchive stores the entries of an untrusted response as far as they continue the hash
// chain, and reports whether there was one.
func (l *Ledger) ImportArchive(response *wire.ArchiveResponse) (accepted bool, err error) {
	gapIndex := slices.IndexFunc(l.manifest.Gaps, func(gap *wire.ArchiveGap) bool { return gap.EndIndex == response.GetEndIndex() })
	if gapIndex < 0 {
		return false, nil
	}
	gap := l.manifest.Gaps[gapIndex]
	for _, encoded := range response.Entries {
		digest := sha256.Sum256(encoded)
		var entry wire.ArchiveEntry
		if !bytes.Equal(digest[:], gap.Digest) || entry.UnmarshalVTUnsafe(encoded) != nil {
			break
		}
		accepted = true
		gap.EndIndex--
		gap.Digest = bytes.Clone(entry.PreviousDigest)
		l.writeArchiveEntry(gap.EndIndex, encoded, &entry)
		if gap.EndIndex > 0 && entry.PreviousTimeMs < l.state.RetentionHorizonMs {
			// The peers have deleted all earlier entries, or will.
			l.dropArchivePrefix(gap.EndIndex)
			break
		}
		if gap.EndIndex == gap.FirstIndex {
			l.manifest.Gaps = slices.Delete(l.manifest.Gaps, gapIndex, gapIndex+1)
			break
		}
	}
	if !accepted {
		return false, nil
	}
	return true, l.commitWithManifest()
}
