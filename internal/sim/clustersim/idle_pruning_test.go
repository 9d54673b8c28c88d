package clustersim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/testutil/selection"
)

// Retention deletes its rows together with the last snapshot from before its command. The node's final erasure
// follows 90 minutes later, and must outlast the snapshots of that moment. Both fit into the documented three hours.
func TestIdleCommitteePrunesASnapshotWithinNinetyMinutes(t *testing.T) {
	selection.SkipUnlessSelected(t)
	for _, restartInterval := range []time.Duration{2 * time.Hour, 15 * time.Minute} {
		idle := buildProductionParameters(time.Millisecond)
		idle.replicaCount = 4
		s := newSimulation(buildOptions(1, idle.replicaCount), rand.New(rand.NewPCG(1, 0)), idle)
		require.NoError(t, s.runScript(func() {
			m := s.machines[0]
			getSnapshotIndex := func() uint64 { return m.process.GetLedger().GetSnapshotInfo().CommitIndex }
			s.runFor(time.Minute)
			require.True(t, s.runUntil(func() bool { return getSnapshotIndex() > 0 }, time.Second, time.Hour))
			snapshotIndex, start := getSnapshotIndex(), s.now
			isPruned := func() bool { return requireValue(m.process.GetLedger().ReadSnapshot(snapshotIndex, 0)) == nil }
			for s.now-start < 90*time.Minute && !s.runUntil(isPruned, time.Second, restartInterval) {
				s.crashMachine(m)
				s.startMachine(m)
			}
			t.Logf("pruned after %v, with restarts every %v", s.now-start, restartInterval)
			require.Less(t, s.now-start, 90*time.Minute)
		}))
	}
}
