package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/sim/memstore"
	"github.com/lorvane/quorate/record"
)

// decideWaitingPayout decides a commit of cents that awaits the replicas 4 and 7, and returns its record index.
func (f *fixture) decideWaitingPayout(claimID string, cents int64) uint64 {
	f.executeRound([]int{0, 1, 2, 3, 5, 6, 8, 9, 10, 11, 12}, f.encodePinnedVote(f.admitClaim(claimID, 1), claim.Form{Verdict: claim.Approve, PayoutCents: cents, ReasonCodes: approval.ReasonCodes}))
	f.executeWatermarks(listRange(0, replicaCount), f.GetAdmissionCount())
	return f.getState(claimID).GetLatestRecordIndex()
}

func TestWaitingPayoutIsTheHighestThatStillWaits(t *testing.T) {
	f := newFixture(t, Options{})
	var indexes []uint64
	for index, cents := range []int64{400_000, 100_000, 300_000, 300_000, 200_000} {
		indexes = append(indexes, f.decideWaitingPayout([]string{"A", "A~1", "A~2", "A~3", "A~4"}[index], cents))
	}
	f.decideWaitingPayout("AB", 400_000)
	for index, expected := range []int64{300_000, 300_000, 300_000, 200_000, 0} {
		if index%2 == 1 {
			f.restartFromSnapshot()
		}
		f.castLateBallots(indexes[index], "....D..D")
		history, err := f.index.ReadRow("A")
		require.NoError(t, err)
		require.Equal(t, expected, history.WaitingCents, index)
	}
}

func TestWaitingTotalCountsWhatEachCommitAdds(t *testing.T) {
	f := newFixture(t, Options{})
	f.decidePattern("A", allLower)
	f.decideWaitingPayout("A~1", 40_000)
	originalIndex := f.decideWaitingPayout("B", 30_000)
	f.decideWaitingPayout("B~1", 35_000)
	expected := record.CommitTotal{Count: 3, Cents: 45_000}
	require.Equal(t, []record.CommitTotal{expected, expected}, []record.CommitTotal{f.GetStatus().Waiting, f.GetStatus().Replicas[4].Awaited})
	f.castLateBallots(originalIndex, "....L..L")
	require.Equal(t, record.CommitTotal{Count: 2, Cents: 15_000}, f.GetStatus().Waiting)
}

// readCountingStore counts the rows that are read.
type readCountingStore struct {
	kv.Store
	rowCount int
}

func (s *readCountingStore) Get(key []byte) ([]byte, error) {
	s.rowCount++
	return s.Store.Get(key)
}

func (s *readCountingStore) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	return s.Store.Scan(lower, upper, func(key, value []byte) bool {
		s.rowCount++
		return visit(key, value)
	})
}

func TestDecisionBehindAnOpenCommitReadsABoundedNumberOfRows(t *testing.T) {
	const amendmentCount = 120
	for name, pattern := range map[string]string{"aborts": allAbstain, "open aborts": noBallots, "waiting commits": nineApprove} {
		t.Run(name, func(t *testing.T) {
			store := &readCountingStore{Store: memstore.New()}
			f := newFixtureWithStore(t, Options{SnapshotInterval: 1 << 20}, store)
			f.decideWithoutTally("A", nineApprove)
			var rowCounts []int
			for index := range amendmentCount {
				store.rowCount = 0
				f.decideWithoutTally(fmt.Sprint("A~", index), pattern)
				rowCounts = append(rowCounts, store.rowCount)
			}
			require.LessOrEqual(t, rowCounts[amendmentCount-1], rowCounts[2]+10)
		})
	}
}
