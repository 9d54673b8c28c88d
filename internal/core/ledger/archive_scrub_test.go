package ledger

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/memstore"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
	"github.com/lorvane/quorate/record"
)

const corruptValue = "corrupt"

// checksummedStore fails a Get of corruptValue.
type checksummedStore struct{ kv.Store }

func (s checksummedStore) Get(key []byte) ([]byte, error) {
	value, err := s.Store.Get(key)
	if string(value) == corruptValue {
		return nil, kv.ErrUnreadableValue
	}
	return value, err
}

func TestCorruptArchiveEntriesAreFetchedAgain(t *testing.T) {
	peer := newFixture(t, Options{})
	for index := range 3 {
		peer.decideClaim(fmt.Sprint(index), 1, approval)
	}
	f := newFixtureWithStore(t, Options{}, checksummedStore{memstore.New()})
	for _, blocks := range peer.commits {
		f.executeCommit(blocks...)
	}
	random := rand.New(rand.NewPCG(1, 2))
	corruptEntries := func() {
		batch := f.store.NewBatch()
		for range 10 {
			batch.Put(rowstore.BuildIndexKey(rowstore.PrefixAuditEntry, random.Uint64N(f.state.ArchiveSize)), []byte(corruptValue))
		}
		require.NoError(t, batch.Commit())
	}
	scrubArchive := func() {
		for page := (auditlog.Page{}); !page.IsLast; {
			var err error
			page, err = auditlog.ReadPage(f.store, max(page.EndIndex, page.Gap.GetEndIndex()))
			require.NoError(t, err)
			if page.Corrupt != nil {
				require.NoError(t, f.auditLog.AddGap(page.Corrupt))
			}
		}
	}
	for range 20 {
		// The second damage lies between, beside and inside the gaps of the first.
		for range 2 {
			corruptEntries()
			scrubArchive()
		}
		for request := f.auditLog.GetNextRequest(); request != nil; request = f.auditLog.GetNextRequest() {
			own, err := f.auditLog.ServeEntries(request)
			require.NoError(t, err, "a peer's request for a corrupt entry must not stop the node")
			require.Empty(t, own.Entries)
			response, err := peer.auditLog.ServeEntries(request)
			require.NoError(t, err)
			isAccepted, err := f.auditLog.ImportEntries(response)
			require.NoError(t, err)
			require.True(t, isAccepted)
		}
		for index := range f.state.ArchiveSize {
			request := &wire.ArchiveRequest{FirstIndex: index, EndIndex: index + 1}
			expected, _ := peer.auditLog.ServeEntries(request)
			actual, err := f.auditLog.ServeEntries(request)
			require.NoError(t, err)
			require.Len(t, actual.Entries, 1)
			require.True(t, expected.EqualVT(actual))
		}
	}
}

func TestErasureCompletesWithACorruptEntryOfItsHistory(t *testing.T) {
	peer := newFixture(t, Options{})
	peer.decideClaim("A", 1, approval)
	// isErasable applies the conditions of a node's eraser to an audit log whose entry at corruptIndex no peer supplies.
	isErasable := func(corruptIndex uint64) bool {
		f := newFixtureWithStore(t, Options{}, checksummedStore{memstore.New()})
		for _, blocks := range peer.commits {
			f.executeCommit(blocks...)
		}
		require.Empty(t, f.executeHistoryCommand(record.ActionEraseHistory, "A"))
		batch := f.store.NewBatch()
		batch.Put(rowstore.BuildIndexKey(rowstore.PrefixAuditEntry, corruptIndex), []byte(corruptValue))
		require.NoError(t, batch.Commit())
		texts, err := f.GetView().LocateTexts("A")
		require.NoError(t, err)
		return texts.IsComplete && !slices.ContainsFunc(texts.EntryIndexes, func(index uint64) bool { return f.auditLog.RemoveErasedTexts(index) != nil })
	}
	require.True(t, isErasable(math.MaxUint64), "no entry has that index")
	var blockingIndexes []uint64
	for index := range peer.state.ArchiveSize {
		if !isErasable(index) {
			blockingIndexes = append(blockingIndexes, index)
		}
	}
	require.LessOrEqual(t, len(blockingIndexes), 2, "only the entries of the claim and its tally may block the erasure")
	knownissue.ExpectFailure(t, "texts-survive-an-erasure.md", func(t testing.TB) { require.Empty(t, blockingIndexes) })
}

func TestArchivePageListsTheSegmentsOfVotes(t *testing.T) {
	f := newFixture(t, Options{})
	vote := newVote(f.admitClaim("A", 1), approval)
	vote.RationaleDigest, vote.RationaleSegment = make([]byte, 32), 77
	f.executeRound([]int{5}, encodeVoteItem(vote))
	// The second cursor is from a longer audit log that a restore has replaced.
	for _, cursor := range []uint64{0, 1000} {
		page, err := auditlog.ReadPage(f.store, cursor)
		require.NoError(t, err)
		require.True(t, page.IsLast)
		require.Equal(t, f.state.ArchiveSize, page.EndIndex)
		require.Len(t, page.Segments, 1)
		require.EqualValues(t, []uint64{5, 77}, []uint64{uint64(page.Segments[0].Author), page.Segments[0].Segment})
	}
}

func TestLogExtendsOnlyItsPrefixes(t *testing.T) {
	long, short, forked := newFixture(t, Options{}), newFixture(t, Options{}), newFixture(t, Options{})
	require.NoError(t, recordlog.CheckLogExtends(long.store, 0, short.store))
	long.decideClaim("A", 1, approval)
	long.decideClaim("B", 1, approval)
	short.decideClaim("A", 1, approval)
	forked.decideClaim("C", 1, approval)
	require.NoError(t, recordlog.CheckLogExtends(long.store, 2, short.store))
	require.ErrorContains(t, recordlog.CheckLogExtends(short.store, 1, long.store), "record 1")
	require.ErrorContains(t, recordlog.CheckLogExtends(long.store, 2, forked.store), "record 0")
}

func TestLogExtendsALogWhoseLastRecordIsUnreadable(t *testing.T) {
	newLog := func(claimIDs ...string) kv.Store {
		f := newFixture(t, Options{})
		for _, claimID := range claimIDs {
			f.decideClaim(claimID, 1, approval)
		}
		return checksummedStore{f.store}
	}
	damaged := newLog("A", "B")
	batch := damaged.NewBatch()
	batch.Put(rowstore.BuildIndexKey(rowstore.PrefixRecord, 1), []byte(corruptValue))
	require.NoError(t, batch.Commit())
	require.NoError(t, recordlog.CheckLogExtends(newLog("A", "B"), 2, damaged))
	require.ErrorContains(t, recordlog.CheckLogExtends(newLog("A"), 1, damaged), "record 1")
	require.ErrorContains(t, recordlog.CheckLogExtends(newLog("C", "B"), 2, damaged), "record 0")
}
