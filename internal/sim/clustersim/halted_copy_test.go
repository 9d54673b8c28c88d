package clustersim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/memstore"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

func TestHaltedReplicaFetchesTheArchive(t *testing.T) {
	t.Parallel()
	runRestore(t, 1, 4, 4, func(r *restore) {
		r.decideClaims(2)
		r.runFor(40 * time.Second)
		disks := []*memstore.Store{r.backUpDisks()[0], nil, nil, nil}
		r.decideClaims(1)
		r.isGatewayRunning = true
		r.restoreDisks(disks, nil)
		r.runFor(20 * time.Second)
		r.requireHalt()
		for _, m := range r.machines[1:] {
			require.Positive(t, m.process.GetCounters().StateTransfers)
			require.Nil(t, m.process.GetLedger().GetAuditLog().GetNextRequest())
			require.Equal(t, readArchiveEntries(r.machines[0], 1), readArchiveEntries(m, 1))
		}
	})
}

func (r *restore) deliverAcceptance() {
	r.generation++
	r.records = nil
	r.exchangeHistory(&wire.HistoryReport{LossAcceptance: r.collectEndorsements(r.describeHaltedLog(), r.generation).Encode()})
}

func TestHaltedQuorumCertifiesTheFirstSnapshotOfItsGeneration(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	runRestore(t, 1, 4, 600, func(r *restore) {
		r.decideClaims(2)
		r.isGatewayRunning = true
		for range 3 {
			r.restoreDisks(slices.Replace(r.backUpDisks(), 0, 1, nil), map[int]time.Duration{3: time.Hour})
			r.machines[0].isDiskRestored, r.network.intercept = true, nil
			r.runFor(40 * time.Second)
			require.Equal(t, r.machines[1].process.GetLedger().GetCommitIndex(), r.machines[0].process.GetLedger().GetCommitIndex(), r.describeMachines())
			// The next crash precedes every certificate of the generation.
			r.network.intercept = func(_ *machine, content *wire.PeerMessage, _ func()) bool {
				return content.GetCheckpointSignature() != nil
			}
			r.deliverAcceptance()
			r.runFor(time.Second)
		}
	})
}

func TestEmptyReplicaIgnoresTheVoidBlocksOfAHaltedPeer(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	runRestore(t, 1, 7, 600, func(r *restore) {
		r.haltReplicaWithVoidRecords()
		emptied := r.machines[5]
		for range 4 {
			r.wipeMachine(emptied, 0)
			r.runFor(10 * time.Second)
			require.True(t, isReady(emptied), r.describeMachines())
		}
	})
}

func TestEmptyReplicaIgnoresVoidBlocksWhileAQuorumStarts(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	runRestore(t, 1, 7, 600, func(r *restore) {
		r.haltReplicaWithVoidRecords()
		emptied := r.machines[5]
		for range 4 {
			for _, m := range r.machines[:5] {
				r.restartMachine(m, time.Second)
			}
			r.wipeMachine(emptied, time.Second)
			r.runFor(20 * time.Second)
			for _, m := range r.machines[:5] {
				require.True(t, isReady(m), r.describeMachines())
			}
			require.True(t, isReady(emptied), r.describeMachines())
		}
	})
}

// haltReplicaWithVoidRecords accepts two losses without replicas 5 and 6, and starts replica 6 on records that the first has voided.
func (r *restore) haltReplicaWithVoidRecords() {
	r.decideClaims(1)
	disks := r.backUpDisks()
	r.decideClaims(2)
	withVoidRecords := r.backUpDisks()
	r.isGatewayRunning = true
	for range 2 {
		r.restoreDisks(disks, map[int]time.Duration{5: time.Hour, 6: time.Hour})
		r.runFor(25 * time.Second)
		r.deliverAcceptance()
		r.runUnderLoad(20 * time.Second)
		disks = r.backUpDisks()
		r.runUnderLoad(6 * time.Second)
	}
	void := r.machines[6]
	r.restartMachine(void, 0)
	void.store = withVoidRecords[6]
	r.runFor(10 * time.Second)
	require.True(r.t, isHalted(void), r.describeMachines())
}
