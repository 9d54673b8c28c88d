package auditlog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// ErrErased means that the admin has erased the history. It wraps ErrDropped, because no node will hold the text again.
var ErrErased error = erasedError{}

type erasedError struct{}

func (erasedError) Error() string { return "the history is erased" }
func (erasedError) Unwrap() error { return ErrDropped }

// AddRejectedClaim passes a claim that will have no closed tally to the next AppendRejectedClaims.
func (l *Log) AddRejectedClaim(originalID string, location *wire.ItemLocation) {
	l.rejected = append(l.rejected, &wire.RejectedClaim{OriginalId: originalID, ArchiveIndex: location.GetArchiveIndex()})
}

// AppendRejectedClaims appends the claims that were rejected since the last call, with at most maxCount in an entry unless that is 0.
func (l *Log) AppendRejectedClaims(maxCount int) {
	for claims := range slices.Chunk(l.rejected, cmp.Or(maxCount, math.MaxInt)) {
		l.appendEntry(&wire.ArchiveEntry{Kind: &wire.ArchiveEntry_RejectedClaims{RejectedClaims: &wire.RejectedClaims{Claims: claims}}}, l.state.TimeMs)
	}
	l.rejected = nil
}

// IndexRejectedClaims is AppendRejectedClaims without an entry, so only this node can locate the claims.
func (l *Log) IndexRejectedClaims() {
	l.writeRejectedClaimRows(l.rejected)
	l.rejected = nil
}

func (l *Log) writeRejectedClaimRows(claims []*wire.RejectedClaim) {
	for _, rejected := range claims {
		l.rows.GetBatch().Put(buildRejectedClaimKey(rejected.OriginalId, rejected.ArchiveIndex), nil)
	}
}

func buildRejectedClaimKey(originalID string, entryIndex uint64) []byte {
	return binary.BigEndian.AppendUint64(append(rowstore.BuildNameKey(rowstore.PrefixRejectedClaim, originalID), 0), entryIndex)
}

// ListRejectedClaims returns the indexes of the entries with a claim of the history that the admission queue has rejected,
// or that an accepted loss has discarded.
func (r Reader) ListRejectedClaims(originalID string) (entryIndexes []uint64, err error) {
	err = r.store.Scan(buildRejectedClaimKey(originalID, 0), buildRejectedClaimKey(originalID, math.MaxUint64), func(key, _ []byte) bool {
		entryIndexes = append(entryIndexes, binary.BigEndian.Uint64(key[len(key)-8:]))
		return true
	})
	return entryIndexes, err
}

// SearchClaimsAtGaps returns the indexes of the entries with a text of the history whose tally may be in a gap. It reads
// the entries from the oldest claim that was open where a gap begins, including those that the node had executed beyond it.
// It skips a corrupt entry, which belongs to a gap itself and would otherwise keep the erasure of every history incomplete.
func (r Reader) SearchClaimsAtGaps(originalID string) (entryIndexes []uint64, err error) {
	if !r.mayHaveGaps.Load() {
		return nil, nil
	}
	stored, err := openReadOnly(r.store)
	if err != nil {
		return nil, err
	}
	isSearched := func(id string) (bool, error) { return id == originalID, nil }
gaps:
	for _, gap := range stored.rows.Manifest.Gaps {
		lastIndex := max(gap.FirstIndex, 1) - 1
		last, _ := r.readStoredEntry(lastIndex) // The loop reads it again, and handles the error.
		for index := lastIndex - last.GetNeededPredecessorCount(); index < gap.EndIndex; index++ {
			entry, err := r.readEntry(index)
			switch {
			case err == nil:
				if hasText, _ := removeErasedTexts(entry, isSearched); hasText {
					entryIndexes = append(entryIndexes, index)
				}
			case !errors.Is(err, ErrNotStored):
				return nil, err
			case errors.Is(err, kv.ErrUnreadableValue):
				// Intact entries may follow it.
			case index >= gap.FirstIndex:
				continue gaps
			}
		}
	}
	return entryIndexes, nil
}

// ReadVote returns the vote at a location. A late vote has only the fields that locate its rationale.
func (r Reader) ReadVote(location *wire.TallyVote) (*wire.Vote, error) {
	opened, err := r.openArchivedBlock(location.ArchiveIndex)
	if err != nil {
		return nil, err
	}
	encoded, err := opened.findItem(location.ItemIndex)
	return new(wire.ItemDecoder).DecodeItem(encoded).GetVote(), err
}

// RemoveErasedTexts rewrites the entry at index without the texts of erased histories. It does nothing if that entry
// is deleted. The entry must precede the last snapshot, because a replay would write it again.
func (l *Log) RemoveErasedTexts(index uint64) error {
	stored, err := l.readStoredEntry(index)
	var entry *wire.ArchiveEntry
	if err == nil {
		entry, err = l.readEntry(index)
	}
	if errors.Is(err, ErrDropped) {
		return nil
	} else if err != nil {
		return err
	}
	if isChanged, err := removeErasedTexts(entry, l.IsErased); !isChanged || err != nil {
		return err
	}
	if blockID := stored.GetBlock().SharedBlockId; blockID != nil {
		l.rows.GetBatch().Delete(rowstore.BuildNameKey(rowstore.PrefixSharedBlock, blockID))
	}
	l.writeEntry(index, encodeEntry(entry), entry)
	defer l.blockCache.Remove(index)
	return l.rows.CommitBatch()
}

// removeErasedTexts changes entry only if it holds a text of an erased history.
func removeErasedTexts(entry *wire.ArchiveEntry, isErased func(originalID string) (bool, error)) (isChanged bool, err error) {
	archived, texts := entry.GetBlock(), entry.SubmissionTexts
	isConverted := archived != nil && len(texts) == 0
	if isConverted {
		archived, texts = separateSubmissions(archived)
	}
	for position, submission := range archived.GetSubmissions() {
		if matches, err := isErased(submission.OriginalId); err != nil {
			return false, fmt.Errorf("look up the history %s: %w", submission.OriginalId, err)
		} else if matches && len(texts[position]) > 0 {
			texts[position], isChanged = nil, true
		}
	}
	if isChanged && isConverted {
		entry.OriginalDigest = computeEntryDigest(entry)
		entry.Kind, entry.SubmissionTexts = &wire.ArchiveEntry_Block{Block: archived}, texts
	}
	return isChanged, nil
}

// separateSubmissions converts a block from before rules version 5. Every node derives the same result, so that more
// than f of them can vouch for it. The notes of that time are in the records, so only the claims remain.
func separateSubmissions(original *wire.ArchivedBlock) (converted *wire.ArchivedBlock, texts [][]byte) {
	converted = &wire.ArchivedBlock{Header: original.Header}
	for position, itemIndex := range original.ItemIndexes {
		item := original.Items[position]
		if !isBatch(item) {
			converted.Items, converted.ItemIndexes = append(converted.Items, item), append(converted.ItemIndexes, itemIndex)
			continue
		}
		for submissionIndex, submission := range new(wire.ItemDecoder).DecodeItem(item).GetSubmissions().GetSubmissions() {
			if parsed, err := claim.Parse(submission.Claim); err == nil {
				archived, text := newArchivedSubmission(itemIndex, uint32(submissionIndex), parsed.ID, &wire.SubmissionText{Claim: submission.Claim})
				converted.Submissions, texts = append(converted.Submissions, archived), append(texts, text)
			}
		}
	}
	if texts != nil {
		converted.OmittedHashes = newPayloadTree(original).computeHashes(listOmittedNodes(converted))
	}
	return converted, texts
}
