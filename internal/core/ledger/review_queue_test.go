package ledger

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/claimindex"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// computeReviewQueue is the definition of the review queue: the newest record of each history, if it needs a person.
func computeReviewQueue(entries []record.Entry, causes []string) []uint64 {
	newestIndexes := map[string]uint64{}
	for index, entry := range entries {
		if claimID, _, ok := entry.GetHistoryPosition(); ok {
			newestIndexes[claim.GetOriginalID(claimID)] = uint64(index)
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Values(newestIndexes)), func(index uint64) bool {
		return !entries[index].NeedsResolution() || len(causes) > 0 && !slices.Contains(causes, entries[index].GetQueueCause())
	})
}

// appendRandomRecord extends a random history by a decision or a resolution, without any votes.
func (f *fixture) appendRandomRecord(random *rand.Rand, historyCount int) record.Entry {
	claimID := fmt.Sprint("C", random.IntN(historyCount))
	sequence := f.getState(claimID).DecidedCount + 1
	if sequence > 1 {
		claimID += fmt.Sprint("~", sequence)
	}
	decided := []claim.Decision{
		{Outcome: claim.Abort, AbortReason: claim.Contested}, {Outcome: claim.Abort, AbortReason: claim.Expired},
		{Outcome: claim.VerdictCommit, Verdict: claim.Approve}, {Outcome: claim.VerdictCommit, Verdict: claim.Deny},
		{Outcome: claim.SemanticCommit, Verdict: claim.Approve, PayoutCents: new(int64(5))},
	}[random.IntN(5)]
	decided.ClaimID, decided.Attempt, decided.Sequence = claimID, 1, sequence
	entry := record.Entry{Decision: &decided}
	if sequence > 1 && random.IntN(4) == 0 {
		entry = record.Entry{Resolution: &record.Resolution{ClaimID: claimID, Sequence: sequence, Verdict: claim.Deny}}
	}
	require.NoError(f.t, f.records.IndexRecord(entry, f.records.AppendRecord(entry)))
	require.NoError(f.t, f.rows.CommitBatch())
	return entry
}

func TestQueuePagesMatchTheDefinitionAtEveryKnownLogSize(t *testing.T) {
	f, random := newFixture(t, Options{}), rand.New(rand.NewPCG(1, 2))
	var entries []record.Entry
	restartSize := 0
	for range 600 {
		entries = append(entries, f.appendRandomRecord(random, 40))
		if random.IntN(20) == 0 {
			_, err := f.SaveSnapshot(nil)
			require.NoError(t, err)
			if random.IntN(3) == 0 {
				f.restartLedger()
				restartSize = len(entries)
			}
		}
		logSize := restartSize + random.IntN(len(entries)-restartSize+1)
		request := &wire.QueueRequest{LogSize: uint64(logSize), MaxCount: 1 + random.Uint32N(9), Causes: record.ListQueueCauses()[:random.IntN(4)]}
		expected, listed := computeReviewQueue(entries[:logSize], request.Causes), []uint64{}
		for {
			response, err := f.GetView().ListReviewQueue(request)
			require.NoError(t, err)
			require.EqualValues(t, len(expected), response.Total)
			if listed = append(listed, response.RecordIndexes...); len(response.RecordIndexes) < int(request.MaxCount) {
				break
			}
			request.FirstIndex = listed[len(listed)-1] + 1
		}
		require.Equal(t, append([]uint64{}, expected...), listed)
	}
	for _, logSize := range []int{restartSize - 1, len(entries) + 1} {
		_, err := f.GetView().ListReviewQueue(&wire.QueueRequest{LogSize: uint64(logSize)})
		require.ErrorIs(t, err, claimindex.ErrReviewQueueUnavailable)
	}
}

func TestRebuildRowsRestoresTheDerivedRows(t *testing.T) {
	f, random := newFixture(t, Options{}), rand.New(rand.NewPCG(3, 4))
	for range 200 {
		f.appendRandomRecord(random, 40)
	}
	_, err := f.SaveSnapshot(nil)
	require.NoError(t, err)
	expected := f.listRows()
	f.rows.GetBatch().DeleteRange([]byte{rowstore.PrefixReviewQueue}, []byte{rowstore.PrefixReviewQueue + 1})
	f.rows.GetBatch().Put(rowstore.BuildNameKey(rowstore.PrefixClaim, "obsolete"), []byte{1})
	require.NoError(t, f.rows.CommitBatch())
	require.NoError(t, f.RebuildRows())
	require.Equal(t, expected, f.listRows())
}
