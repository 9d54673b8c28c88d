package rationale

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/rationale/clusterview"
)

func TestBusyNodeRebuildsSlowlyAndThenAtFullSpeed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := startTestCommittee(t, 4)
		saved := committee.storeSegments(100, 200<<10, false)
		committee.wipeReplicas(0)
		rebuilding := committee.replicas[0]
		rebuilding.SetLedgerState(clusterview.LedgerState{IsBusy: true})
		time.Sleep(10 * time.Second)
		require.Positive(t, rebuilding.store.SumStoredBytes())
		require.Less(t, rebuilding.store.SumStoredBytes(), committee.replicas[1].store.SumStoredBytes()/2)
		rebuilding.SetLedgerState(clusterview.LedgerState{})
		time.Sleep(2 * time.Second)
		require.True(t, committee.hasShards(0, saved))
	})
}
