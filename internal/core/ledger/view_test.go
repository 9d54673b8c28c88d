package ledger

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/lorvane/quorate/internal/core/ledger/claimindex"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/memstore"
	"github.com/lorvane/quorate/record"
)

// admitAndEncodeVote admits a claim, and returns an approving vote on it.
func (f *fixture) admitAndEncodeVote(claimID string) []byte {
	batch := encodeBatch(f.signBatch(clientKey, f.newSubmission(newClaim(claimID, 1))))
	return encodeVote(f.executeCommit(f.signBlock(0, batch)).Admitted[0].Subject, approval)
}

func TestViewAnswersAsOfItsCommitUntilASnapshotReplacesItsRows(t *testing.T) {
	f := newFixture(t, Options{})
	claimIDs := []string{"A", "A~1", "B", "A~2"}
	expected := map[*View][]*wire.ClaimState{}
	recordView := func() {
		view := f.GetView()
		for _, claimID := range claimIDs {
			state, err := f.newHistoryReader().ReadClaimState(claimID)
			require.NoError(t, err)
			expected[view] = append(expected[view], proto.CloneOf(state.ClaimState))
		}
	}
	firstView := f.GetView()
	for _, claimID := range claimIDs {
		recordView()
		vote := f.admitAndEncodeVote(claimID)
		recordView()
		f.executeRound(listRange(0, replicaCount), vote)
	}
	require.Len(t, expected, 2*len(claimIDs))
	for view, states := range expected {
		for index, claimID := range claimIDs {
			actual, err := view.Lookup(claimID)
			require.NoError(t, err)
			require.True(t, states[index].EqualVT(actual), "%s is %v; expected %v", claimID, actual, states[index])
		}
	}

	_, err := f.SaveSnapshot(nil)
	require.NoError(t, err)
	_, err = firstView.Lookup("A")
	require.ErrorIs(t, err, claimindex.ErrStaleReader)
	_, err = firstView.ListReviewQueue(&wire.QueueRequest{})
	require.ErrorIs(t, err, claimindex.ErrStaleReader)
	require.EqualValues(t, 3, f.getState("A").DecidedCount)
}

// Each tally stays open for its last vote after its decision, and closes while the readers audit it.
func TestViewsAreReadWhileTheLedgerExecutes(t *testing.T) {
	f := newFixture(t, Options{SnapshotInterval: 7})
	f.decideClaim("0", 1, approval)
	var newest atomic.Pointer[View]
	newest.Store(f.GetView())
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for view := newest.Load(); view != nil; view = newest.Load() {
				recordIndex := view.GetLogSize() - 1
				if audit, err := view.ReadAudit(recordIndex); !assert.NoError(t, err) || !assert.GreaterOrEqual(t, len(audit.Votes), replicaCount-1) {
					return
				}
				if state, err := view.Lookup(fmt.Sprint(recordIndex)); err != nil {
					assert.ErrorIs(t, err, claimindex.ErrStaleReader)
				} else {
					assert.Equal(t, recordIndex, state.GetLatestRecordIndex())
				}
			}
		})
	}
	defer readers.Wait()
	defer newest.Store(nil)
	for index := 1; index < 30; index++ {
		vote := f.admitAndEncodeVote(fmt.Sprint(index))
		f.executeRound(listRange(1, replicaCount), vote)
		newest.Store(f.GetView())
		f.executeRound([]int{0}, vote)
	}
}

// These methods query the newest view.

func (f *fixture) Lookup(claimID string) (*wire.ClaimState, error) {
	return f.GetView().Lookup(claimID)
}

func (f *fixture) ReadAudit(recordIndex uint64) (*record.Audit, error) {
	return f.GetView().ReadAudit(recordIndex)
}

func TestRepeatedLookupReadsNoRecordAndFollowsAnAmendment(t *testing.T) {
	store := &readCountingStore{Store: memstore.New()}
	f := newFixtureWithStore(t, Options{}, store)
	var rowCounts []int
	for _, claimID := range []string{"A", "A~1"} {
		f.decideClaim(claimID, 1, approval)
		_, err := f.SaveSnapshot(nil)
		require.NoError(t, err)
		for range 2 {
			expected, err := f.newHistoryReader().ReadClaimState("A")
			require.NoError(t, err)
			view := f.GetView()
			store.rowCount = 0
			actual, err := view.Lookup("A")
			require.NoError(t, err)
			rowCounts = append(rowCounts, store.rowCount)
			require.True(t, expected.EqualVT(actual), "A is %v; expected %v", actual, expected)
		}
	}
	require.Equal(t, []int{2, 1, 1, 1}, rowCounts)
}
