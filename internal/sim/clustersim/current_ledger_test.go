package clustersim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/testutil/selection"
)

func TestPartitionedReplicaHasNoCurrentLedgerUntilItHasCaughtUp(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	runRestore(t, 1, 4, 64, func(r *restore) {
		hasCurrentLedger := func(m *machine) bool { return m.process.HasCurrentLedger() }
		r.decideClaims(2)
		r.runFor(time.Minute)
		require.Equal(t, 4, r.countMachines(hasCurrentLedger), "an idle committee is current")
		isolated := r.machines[3]
		r.partitionNetwork(func(m *machine) bool { return m == isolated }, false)
		r.runUnderLoad(10 * time.Second)
		r.runFor(10 * time.Second)
		require.False(t, hasCurrentLedger(isolated))
		require.Equal(t, 3, r.countMachines(hasCurrentLedger))
		logSize := r.machines[0].process.GetLedger().GetLogSize()
		require.Less(t, isolated.process.GetLedger().GetLogSize(), logSize)
		r.healPartition()
		r.waitForAll(hasCurrentLedger)
		require.GreaterOrEqual(t, isolated.process.GetLedger().GetLogSize(), logSize)
	})
}
