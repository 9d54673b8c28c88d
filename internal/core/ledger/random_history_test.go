package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// TestRandomHistories interleaves attempts, amendments, resolutions and overturns of two histories
// with snapshots. No request may cause an error, and the derived rows must agree with the records.
// Commits must neither lower a total nor change one after a resolution.
func TestRandomHistories(t *testing.T) {
	const seedCount, stepCount = 6, 80
	overturnCount := 0
	for seed := range uint64(seedCount) {
		random, f := rand.New(rand.NewPCG(seed, 1)), newFixture(t, Options{SnapshotInterval: 1 + seed%3})
		var pending []*Attempt
		for range stepCount {
			claimID := []string{"A", "B"}[random.IntN(2)]
			if suffix := random.IntN(int(f.getState(claimID).AdmittedCount) + 1); suffix > 0 {
				claimID = fmt.Sprint(claimID, "~", suffix)
			}
			state, form := f.getState(claimID), []claim.Form{approval, denial, abstention}[random.IntN(3)]
			switch action := random.IntN(4); {
			case action == 0:
				pending = append(pending, f.executeSubmissions(f.newSubmission(newClaim(claimID, len(state.Attempts)+1))).Admitted...)
			case action == 1 || len(pending) == 0:
				f.executeSubmissions(f.newResolution(claimID, state.DecidedCount, form, newClaim(claimID, max(1, len(state.Attempts)))))
			default:
				index := random.IntN(len(pending))
				f.executeRound(listRange(0, replicaCount), encodeVote(pending[index].Subject, form))
				pending = slices.Delete(pending, index, index+1)
			}
		}

		entries, histories, isFinal := f.listEntries(), map[string][]uint64{}, map[string]bool{}
		owedCents, isResolved := map[string]int64{}, map[string]bool{}
		for index, entry := range entries {
			claimID, sequence, isInHistory := entry.GetHistoryPosition()
			if !isInHistory {
				continue
			}
			originalID := claim.GetOriginalID(claimID)
			histories[originalID] = append(histories[originalID], uint64(index))
			require.Len(t, histories[originalID], int(sequence))
			require.False(t, isFinal[claimID], "seed %d: %s has a record after its final answer", seed, claimID)
			isFinal[claimID] = entry.Resolution != nil || entry.Decision.Outcome == claim.SemanticCommit && entry.Decision.Hold == ""
			if cents, isSet := entry.GetOwedCents(); isSet {
				previousCents := owedCents[originalID]
				require.True(t, entry.Resolution != nil || cents == previousCents || cents > previousCents && !isResolved[originalID],
					"seed %d: the commit of %s changes the total from %d to %d cents", seed, claimID, previousCents, cents)
				owedCents[originalID], isResolved[originalID] = cents, isResolved[originalID] || entry.Resolution != nil
			}
			if entry.Resolution != nil && entry.Resolution.Overturns {
				overturnCount++
			}
		}
		var expectedReviewQueue []uint64
		for originalID, expected := range histories {
			actual, err := f.GetView().ListHistory(originalID, 1, stepCount)
			require.NoError(t, err)
			require.Equal(t, expected, actual, "seed %d", seed)
			if last := expected[len(expected)-1]; entries[last].NeedsResolution() {
				expectedReviewQueue = append(expectedReviewQueue, last)
			}
		}
		queue, err := f.GetView().ListReviewQueue(&wire.QueueRequest{LogSize: f.GetLogSize(), MaxCount: stepCount})
		require.NoError(t, err)
		require.ElementsMatch(t, expectedReviewQueue, queue.RecordIndexes, "seed %d", seed)
	}
	require.Greater(t, overturnCount, seedCount)
}
