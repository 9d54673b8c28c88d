package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueuedCommitExpiresWithTheDissentThatHoldsIt(t *testing.T) {
	f, all := newFixture(t, Options{}), listRange(0, replicaCount)
	f.reportClocks(all, startTime)
	f.decideWithoutTally("HELD", evenSplit)
	f.decideWithoutTally("SETTLED", evenSplit)
	f.requireResolution("ADMITTED", newAnswer("SETTLED", approval))
	f.reportClocks(all, startTime.Add(time.Minute))
	f.reportClocks(all, startTime.Add(2*time.Minute))
	settledIndex, heldIndex := f.decideWithoutTally("SETTLED~1", evenSplit), f.decideWithoutTally("HELD", allApprove)
	f.requireHistory("HELD", 0, "earlier_dissent")
	found, err := f.GetView().FindSubmittedBefore([]uint64{settledIndex, heldIndex}, startTime.Add(30*time.Second).UnixMilli())
	require.NoError(t, err)
	require.Equal(t, &heldIndex, found)
}
