package ledger

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// ErrNotArchived means that the node skipped the entry in a state transfer and has not yet
// back-filled it, or that the entry is corrupt or older than the retention horizon.
var ErrNotArchived = errors.New("this node does not hold the archive entry")

// maxResponseBytes ends a log range or an archive response; its last element may exceed it.
const maxResponseBytes = 1 << 20

// archive is the hash chain of the blocks and tallies that audits need. It appends, back-fills and deletes
// entries. Of the replicated state it changes only the head of the chain.
type archive struct {
	*replicatedState
	*storageState
	archiveReader

	// overturns holds the locations of the claims that resolutions in the running block have carried.
	overturns []*wire.Tally
	// firstNeededIndex is the first entry of the running commit, or that of the oldest claim that was open before it.
	firstNeededIndex uint64
	// cachedRetention is a final result of findFirstNeededIndex, which would otherwise read the same records at every snapshot.
	cachedRetention struct {
		horizonMs int64
		index     uint64
	}
	// sweptIndex is the first retained index for which PruneSharedBlocks has nothing left to do.
	sweptIndex  uint64
	voteBuffer  voteBuffer
	entryBuffer []byte
	// auditedBlocks is the cache of the views, which may hold void entries that ImportArchive replaces.
	auditedBlocks *openedBlockCache
}

func newArchive(replicated *replicatedState, storage *storageState) *archive {
	return &archive{replicatedState: replicated, storageState: storage, archiveReader: archiveReader{storage.store, &storage.firstRetainedIndex}}
}

// chainArchiveEntry appends entry to the hash chain. Retention compares timeMs, which must never decrease, with the
// horizon. The next call overwrites the encoding.
func (a *archive) chainArchiveEntry(entry *wire.ArchiveEntry, timeMs int64) (index uint64, encoded []byte) {
	entry.PreviousDigest = a.state.ArchiveDigest
	entry.PreviousTimeMs, a.state.ArchiveTimeMs = a.state.ArchiveTimeMs, timeMs
	if getNearestRules(a.state.RulesVersion).Ledger.RetainsOpenClaims {
		entry.NeededPredecessorCount = a.state.ArchiveSize - a.findFirstOverturnIndex(a.firstNeededIndex)
	}
	a.entryBuffer = wire.Append(a.entryBuffer[:0], entry)
	digest := sha256.Sum256(a.entryBuffer)
	a.state.ArchiveDigest = digest[:]
	a.state.ArchiveSize++
	return a.state.ArchiveSize - 1, a.entryBuffer
}

func (a *archive) writeArchiveEntry(index uint64, encoded []byte, entry *wire.ArchiveEntry) {
	a.rows.GetBatch().Put(rowstore.BuildIndexKey(rowstore.PrefixAuditEntry, index), encoded)
	if closed := entry.GetTally(); closed != nil {
		a.rows.GetBatch().Put(rowstore.BuildIndexKey(rowstore.PrefixTally, closed.GetRecordIndex()), rowstore.EncodeIndex(index))
	}
	for _, late := range entry.GetLateVotes().GetVotes() {
		a.rows.GetBatch().Put(buildLateVoteKey(late.DecisionIndex, int(late.Vote.Replica)), rowstore.EncodeIndex(index))
	}
}

// appendClosedTally reduces a closed tally, in place, to the locations of its claim and votes.
func (a *archive) appendClosedTally(closed *tally) {
	closed.Votes = a.voteBuffer.convertLocations(closed.votes)
	closed.Facts, closed.PolicyDigest, closed.ClaimBytes = nil, nil, 0
	a.appendTallyEntry(closed.Tally, a.state.TimeMs)
}

func (a *archive) appendTallyEntry(closed *wire.Tally, timeMs int64) {
	entry := &wire.ArchiveEntry{Kind: &wire.ArchiveEntry_Tally{Tally: closed}}
	index, encoded := a.chainArchiveEntry(entry, timeMs)
	a.writeArchiveEntry(index, encoded, entry)
}

// NextArchiveRequest returns the request for the newest entries that the node lacks, or nil if
// its archive is complete. Any one peer can serve it.
func (a *archive) NextArchiveRequest() *wire.ArchiveRequest {
	if len(a.rows.Manifest.Gaps) == 0 {
		return nil
	}
	gap := a.rows.Manifest.Gaps[len(a.rows.Manifest.Gaps)-1]
	return &wire.ArchiveRequest{FirstIndex: gap.FirstIndex, EndIndex: gap.EndIndex}
}

// ImportArchive stores the entries of an untrusted response as far as they continue the hash
// chain, and reports whether there was one.
func (a *archive) ImportArchive(response *wire.ArchiveResponse) (accepted bool, err error) {
	gapIndex := slices.IndexFunc(a.rows.Manifest.Gaps, func(gap *wire.ArchiveGap) bool { return gap.EndIndex == response.GetEndIndex() })
	if gapIndex < 0 {
		return false, nil
	}
	gap, expiredCount := a.rows.Manifest.Gaps[gapIndex], uint64(0)
	for _, encoded := range response.Entries {
		digest := sha256.Sum256(encoded)
		var entry wire.ArchiveEntry
		if !bytes.Equal(digest[:], gap.Digest) || entry.UnmarshalVTUnsafe(encoded) != nil {
			break
		}
		accepted = true
		gap.EndIndex--
		gap.Digest = bytes.Clone(entry.PreviousDigest)
		a.writeArchiveEntry(gap.EndIndex, encoded, &entry)
		if entry.PreviousTimeMs < a.state.RetentionHorizonMs {
			expiredCount = max(expiredCount, gap.EndIndex)
		}
		if gap.EndIndex == gap.FirstIndex {
			if err := a.extendGapOverVoidEntries(gap); err != nil {
				return false, err
			}
		}
		if gap.EndIndex == gap.FirstIndex {
			a.rows.Manifest.Gaps = slices.Delete(a.rows.Manifest.Gaps, gapIndex, gapIndex+1)
			break
		}
	}
	if !accepted {
		return false, nil
	}
	defer a.auditedBlocks.Purge()
	if expiredCount > a.rows.Manifest.FirstRetainedIndex {
		if err := a.skipExpiredEntries(expiredCount); err != nil {
			return false, err
		}
	}
	return true, a.rows.CommitWithManifest()
}

// voidEntryStep is the number of entries by which one extendGapOverVoidEntries extends a gap.
const voidEntryStep = 256

// extendGapOverVoidEntries lowers the first index of a filled gap if the stored entry before it does not continue
// the hash chain. The node has then executed commits that an accepted loss has voided.
func (a *archive) extendGapOverVoidEntries(gap *wire.ArchiveGap) error {
	isStoredBefore := func(index uint64) bool {
		return index > a.rows.Manifest.FirstRetainedIndex && a.findGap(index-1) == nil
	}
	if !isStoredBefore(gap.FirstIndex) {
		return nil
	}
	previous, err := a.readArchiveEntry(gap.FirstIndex - 1)
	if errors.Is(err, ErrNotArchived) || errors.Is(err, ErrDropped) {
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
