package clustersim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// restartQuorumWithEmptyDisk applies 2 s of load, then restarts replicas 0 to 2, replica 0 with an empty disk.
// Replica 3 starts 2 s after it returns.
func (r *restore) restartQuorumWithEmptyDisk(dropsUnsyncedWrites bool) {
	for range 20 {
		r.submitClaim()
		r.runFor(100 * time.Millisecond)
	}
	disks := r.backUpDisks()
	if dropsUnsyncedWrites {
		for _, disk := range disks {
			disk.Crash(0)
		}
	}
	disks[0] = nil
	r.restoreDisks(disks, map[int]time.Duration{3: 41 * time.Second})
	r.machines[0].isDiskRestored = true
	r.runFor(40 * time.Second)
	require.Zero(r.t, r.countMachines(isReady))
}

// The run that keeps the unsynced writes is the control.
func TestEmptyReplicaOfAHaltedQuorumCopiesEveryGeneration(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	for _, dropsUnsyncedWrites := range []bool{false, true} {
		runRestore(t, 1, 4, 600, func(r *restore) {
			r.decideClaims(1)
			r.isGatewayRunning = true
			r.decideClaims(1)
			for range 2 {
				r.restartQuorumWithEmptyDisk(dropsUnsyncedWrites)
				r.generation++
				r.records = nil
				r.exchangeHistory(&wire.HistoryReport{LossAcceptance: r.collectEndorsements(r.describeHaltedLog(), r.generation).Encode()})
				r.runFor(4 * time.Second)
			}
			r.restartQuorumWithEmptyDisk(dropsUnsyncedWrites)
			require.Equal(t, r.machines[1].process.GetLedger().GetLogSize(), r.machines[0].process.GetLedger().GetLogSize(), r.describeMachines())
		})
	}
}
