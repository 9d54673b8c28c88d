package auditlog

import (
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// cachedLateEntryCount covers the commits over which the late votes on neighboring decisions are spread.
const cachedLateEntryCount = 128

// lateEntryCache holds the last entries that located late votes, by audit log index. One entry locates all late
// votes of a commit, so each lookup would otherwise decode thousands of locations.
type lateEntryCache = lru.Cache[uint64, lateLocations]

type lateLocations map[lateVoteID]lateLocation

type lateVoteID struct {
	decisionIndex uint64
	replica       uint32
}

type lateLocation struct {
	archiveIndex uint64
	itemIndex    uint32
}

func newLateEntryCache() *lateEntryCache {
	// It fails only on a size below 1.
	cache, _ := lru.New[uint64, lateLocations](cachedLateEntryCount)
	return cache
}

func buildLateVoteKey(decisionIndex uint64, replica int) []byte {
	return append(rowstore.BuildIndexKey(rowstore.PrefixLateVote, decisionIndex), byte(replica))
}

// ReadLateVotes returns the locations of the votes with decision.LateOrdinal on decided, the decision at recordIndex.
// It omits deleted entries, which follow the deletion of the tally.
// A row can be from a commit that an accepted loss has voided, so only the audit log entry that it names is trusted.
func (r Reader) ReadLateVotes(head Head, decided *claim.Decision, recordIndex uint64) (locations []*wire.TallyVote, err error) {
	if !decided.AcceptsLateBallots() {
		return nil, nil
	}
	for _, replica := range decided.Ballots.Missing {
		value, err := r.store.Get(buildLateVoteKey(recordIndex, replica))
		entryIndex := head.Size
		if value != nil {
			entryIndex, err = rowstore.DecodeIndex(value)
		}
		var located lateLocations
		if err == nil && entryIndex < head.Size {
			located, err = r.readLateLocations(entryIndex)
		}
		if ignoreDropped(err) != nil {
			return nil, err
		}
		if location, found := located[lateVoteID{recordIndex, uint32(replica)}]; found {
			locations = append(locations, &wire.TallyVote{Replica: uint32(replica), ArchiveIndex: location.archiveIndex, ItemIndex: location.itemIndex})
		}
	}
	return locations, nil
}

// readLateLocations returns a map that the caller must not change. It is empty for an entry of another kind.
func (r Reader) readLateLocations(entryIndex uint64) (lateLocations, error) {
	if r.isCaching && entryIndex >= r.firstIndex.Load() {
		if cached, found := r.lateEntries.Get(entryIndex); found {
			return cached, nil
		}
	}
	entry, err := r.readStoredEntry(entryIndex)
	if entry.GetLateVotes() == nil {
		return nil, err
	}
	locations := make(lateLocations, len(entry.GetLateVotes().Votes))
	for _, late := range entry.GetLateVotes().Votes {
		locations[lateVoteID{late.DecisionIndex, late.Vote.GetReplica()}] = lateLocation{late.Vote.GetArchiveIndex(), late.Vote.GetItemIndex()}
	}
	if r.isCaching {
		r.lateEntries.Add(entryIndex, locations)
	}
	return locations, nil
}
