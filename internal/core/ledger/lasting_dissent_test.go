package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/testutil/selection"
)

// One replica of each family denies a sorted batch, and then every fifth claim. No person resolves these claims.
func TestLastingHonestDissentKeepsItsContests(t *testing.T) {
	selection.SkipUnlessSelected(t)
	const sortedCount, disputedCount = 20_000, 20_500
	f := newFixture(t, Options{})
	claimCount := disputedCount
	for index := range disputedCount {
		f.decideWithoutTally(fmt.Sprint("C", index), "DAAADAADAADAA")
		for ; claimCount < disputedCount+4*(index+1-sortedCount); claimCount++ {
			f.decideWithoutTally(fmt.Sprint("C", claimCount), "AAAAAAAAAAAAA")
		}
	}
	require.True(t, f.GetStatus().Replicas[4].IsMarked())
	require.Zero(t, f.sumAwardedCents(disputedCount))
	require.EqualValues(t, 4*(disputedCount-sortedCount)*400_000, f.sumAwardedCents(claimCount))
}
