package clustersim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// restartPartially leaves replica 0 running and stops replica 3. It restarts the other two, restoredCount of them on backups.
func (r *restore) restartPartially(restoredCount int) {
	r.decideClaims(1)
	backups := r.backUpDisks()
	r.decideClaims(1)
	r.crashMachine(r.machines[3])
	for _, m := range r.machines[1:3] {
		r.runFor(r.drawDuration(0, time.Second))
		if r.restartMachine(m, 2*time.Second); m.index <= restoredCount {
			m.store, m.isDiskRestored = backups[m.index], true
		}
	}
	r.runFor(2 * restoreColdStartWait)
}

// One further restore, which no replica can detect, could hide a record from such a quorum.
func TestBareQuorumWithARestoredDiskHaltsUntilAnotherReplicaStarts(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	for seed := range uint64(10) {
		runRestore(t, seed, 4, 600, func(r *restore) {
			r.restartPartially(1)
			require.Equal(t, r.getQuorum(), r.countMachines(isHalted), "seed %d\n%s", seed, r.describeMachines())
			r.startMachine(r.machines[3])
			r.runUnderLoad(10 * time.Second)
			require.Greater(t, len(r.records), 2)
			require.False(t, r.isForked)
		})
	}
}

func TestRunningReplicaHaltsAndResumesWithItsRestoredPeers(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	for seed := range uint64(20) {
		runRestore(t, seed, 4, 600, func(r *restore) {
			r.restartPartially(2)
			require.Equal(t, r.getQuorum(), r.countMachines(isHalted), "seed %d\n%s", seed, r.describeMachines())
			if seed%4 == 0 {
				r.startMachine(r.machines[3])
				r.confirmClients()
			} else {
				acceptance := r.collectEndorsements(r.describeHaltedLog(), 1)
				require.NoError(t, acceptance.VerifyEndorsements(r.machines[0].process.GetMembership()), "seed %d\n%s", seed, r.describeMachines())
				r.generation = 1
				r.exchangeHistory(&wire.HistoryReport{LossAcceptance: acceptance.Encode()})
			}
			r.runUnderLoad(10 * time.Second)
			require.True(t, isReady(r.machines[0]), "seed %d\n%s", seed, r.describeMachines())
			require.Greater(t, len(r.records), 2)
			require.False(t, r.isForked)
		})
	}
}

// The absent parties appear after two of the three halted replicas have endorsed.
func TestInterruptedAcceptanceHaltsAQuorumForItsRepetition(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	runRestore(t, 1, 4, 600, func(r *restore) {
		r.restoreQuorum()
		interrupted := r.draftAcceptance(r.describeHaltedLog())
		interrupted.Generation = 1
		interrupted.AddSignature(r.adminKey)
		for _, m := range r.machines[:2] {
			require.NotNil(t, m.process.EndorseLoss(interrupted))
		}
		r.runFor(lateStartDelay)
		r.confirmClients()
		r.runFor(restoreColdStartWait)
		r.requireHalt()
		expected := r.records
		r.generation = interrupted.Generation
		r.acceptLoss()
		require.Equal(t, expected, r.records[:len(expected)])
	})
}
