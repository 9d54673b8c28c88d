package ledger

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

func TestRoomOfAnExcludedReplicaDoesNotCount(t *testing.T) {
	f := newFixtureWithoutRoom(t, Options{})
	f.executeRound([]int{12}, encodeReportItem(&wire.Report{AdmissionLimit: new(uint64(math.MaxUint64))}))
	f.executeAccusation(f.newBlockEquivocation(12, 1, 0))
	require.True(t, f.IsExcluded(12))
	f.reportRoom(8, 100, 0)
	require.Equal(t, []string{"WAITING"}, listReceiptStatuses(f.executeSubmissions(buildChain("A")...)))
}
