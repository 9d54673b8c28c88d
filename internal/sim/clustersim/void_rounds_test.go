package clustersim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/memstore"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/record"
)

// acceptDisks restores disks without the replicas of absent, and accepts the log at which they halt.
func (r *restore) acceptDisks(disks []*memstore.Store, absent map[int]time.Duration) {
	r.isGatewayRunning = true
	r.restoreDisks(disks, absent)
	r.runFor(25 * time.Second)
	r.deliverAcceptance()
}

func TestEmptyReplicaIgnoresTheVoidRoundsOfReadyPeers(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	runRestore(t, 1, 4, 600, func(r *restore) {
		absent := map[int]time.Duration{3: time.Hour}
		r.decideClaims(1)
		old := r.backUpDisks()
		r.decideClaims(3)
		void := r.backUpDisks()
		r.acceptDisks(old, absent)
		r.runUnderLoad(20 * time.Second)

		// Replica 0 fetches all rounds of generation 0, and executes them only up to the accepted commit.
		r.restoreDisks(slices.Replace(void, 0, 1, nil), map[int]time.Duration{0: time.Second, 3: time.Hour})
		r.runFor(25 * time.Second)
		require.EqualValues(t, 1, r.machines[0].process.GetLedger().GetGeneration(), r.describeMachines())
		r.acceptDisks(slices.Repeat(r.backUpDisks()[:1], 4), absent)
		r.runUnderLoad(20 * time.Second)
		require.Equal(t, 3, r.countMachines(isReady), r.describeMachines())

		r.network.intercept = func(_ *machine, content *wire.PeerMessage, _ func()) bool { return content.GetSnapshotOffer() != nil }
		r.wipeMachine(r.machines[3], 0)
		r.runFor(10 * time.Second)
		require.NoError(t, r.machines[3].process.GetLogProblem())
		r.network.intercept = nil
		r.decideClaims(1)
	})
}

func TestEmptyReplicaAwaitsTheAcceptanceOfAQuorum(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	for _, snapshotInterval := range []uint64{4, 600} {
		runRestore(t, 1, 7, snapshotInterval, func(r *restore) {
			r.decideClaims(1)
			old := r.backUpDisks()
			r.decideClaims(2)
			r.runFor(40 * time.Second)
			void := r.backUpDisks()[6]
			r.acceptDisks(old, map[int]time.Duration{5: time.Hour, 6: time.Hour})
			r.runUnderLoad(10 * time.Second)

			const delay = 10 * time.Second
			r.isGatewayRunning = false
			r.restoreDisks(append(r.backUpDisks()[:5], nil, void), map[int]time.Duration{0: delay, 1: delay, 2: delay, 3: delay, 4: delay})
			r.runFor(3 * delay)
			require.True(t, isReady(r.machines[5]), "snapshotInterval %d\n%s", snapshotInterval, r.describeMachines())
		})
	}
}

func TestEmptyReplicaIgnoresAVoidSnapshotWhileAQuorumStarts(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	runRestore(t, 1, 7, 4, func(r *restore) {
		r.haltReplicaWithVoidRecords()
		// Only replica 6 offers a snapshot, and no status names a newer one.
		r.network.intercept = func(receiver *machine, content *wire.PeerMessage, _ func()) bool {
			offered, _ := checkpoint.ParseUnverified(content.GetSnapshotOffer().GetCheckpoint())
			return offered.Generation > 0 || receiver.index == 5 && content.GetStatus() != nil
		}
		r.restoreDisks(slices.Replace(r.backUpDisks(), 5, 6, nil), map[int]time.Duration{0: 10 * time.Second})
		r.runFor(10 * time.Second)
		r.network.intercept = nil
		r.runFor(20 * time.Second)
		require.True(t, isReady(r.machines[5]), r.describeMachines())
	})
}

// Generation 2 has no certified snapshot, so only the blocks of generation 0 lead to it.
func TestEmptyReplicaFetchesTheGenerationThatARepeatedRestoreInherits(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	runRestore(t, 1, 4, 600, func(r *restore) {
		absent := map[int]time.Duration{3: time.Hour}
		r.decideClaims(1)
		old := r.backUpDisks()
		r.decideClaims(1)
		void := r.backUpDisks()
		r.acceptDisks(old, absent)
		r.runUnderLoad(10 * time.Second)
		r.network.intercept = func(_ *machine, content *wire.PeerMessage, _ func()) bool {
			return content.GetCheckpointSignature() != nil
		}
		r.acceptDisks(void, absent)
		r.runFor(time.Second)
		r.restoreDisks(slices.Replace(r.backUpDisks(), 0, 1, nil), absent)
		r.network.intercept = nil
		r.runFor(30 * time.Second)
		require.Equal(t, 3, r.countMachines(isReady), r.describeMachines())
		require.EqualValues(t, 2, r.machines[0].process.GetCertified().Generation)
	})
}

// Replicas 0 and 1 enter the generation, but cannot become ready. The operator then copies one of their stores.
func TestRecoveringReplicaWithoutAQuorumFetchesTheArchive(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	runRestore(t, 1, 4, 40, func(r *restore) {
		r.decideClaims(2)
		r.runFor(4 * time.Minute)
		waitUntil(t, r.simulation, time.Minute, func() bool { return r.machines[0].process.GetLedger().GetCommitIndex()%40 < 5 })
		old := r.backUpDisks()
		r.decideClaims(1)
		void := r.backUpDisks()
		// The replicas detect the restore and add no commit, so that the void backups include the accepted state.
		for _, m := range r.machines {
			m.isDiskRestored = true
		}
		r.acceptDisks(old, nil)
		r.runFor(2 * time.Second)
		// A detected restore would halt the replicas, because the simulated gateway proves no client key.
		for _, m := range r.machines {
			m.isDiskRestored = false
		}
		r.restoreDisks(slices.Replace(void, 0, 2, nil, nil), map[int]time.Duration{0: time.Second, 1: time.Second})
		r.runFor(20 * time.Second)
		for _, m := range r.machines[:2] {
			require.NoError(t, m.process.GetLogProblem())
			require.False(t, isReady(m), r.describeMachines())
			require.Positive(t, m.process.GetCounters().StateTransfers)
			require.Nil(t, m.process.GetLedger().GetAuditLog().GetNextRequest())
			require.Equal(t, readArchiveEntries(r.machines[3], 1), readArchiveEntries(m, 1))
		}
	})
}

// acceptDisksAsEarlierRelease is acceptDisks with an acceptance that states neither a state nor skipped generations.
func (r *restore) acceptDisksAsEarlierRelease(disks []*memstore.Store) {
	r.exchangeHistory(r.draftEarlierAcceptance(disks))
	r.runFor(5 * time.Second)
}

func (r *restore) draftEarlierAcceptance(disks []*memstore.Store) *wire.HistoryReport {
	r.restoreDisks(disks, nil)
	r.runFor(25 * time.Second)
	r.generation, r.records = r.generation+1, nil
	acceptance := r.draftAcceptance(r.describeHaltedLog())
	acceptance.Generation, acceptance.SkippedGenerationCount, acceptance.StateDigest = r.generation, 0, nil
	acceptance.AddSignature(r.adminKey)
	for _, m := range r.machines {
		acceptance.Endorsements = append(acceptance.Endorsements, acceptance.SignEndorsement(m.key))
	}
	return &wire.HistoryReport{LossAcceptance: acceptance.Encode()}
}

func TestEmptyReplicasCopyABackupUnderTheAcceptanceOfAnEarlierRelease(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	runRestore(t, 1, 4, 600, func(r *restore) {
		r.config.RulesVersion = 3
		r.restoreDisks(make([]*memstore.Store, 4), nil)
		r.decideClaims(1)
		old := r.backUpDisks()
		r.isGatewayRunning = true
		r.decideClaims(1)
		// The acceptance of generation 2 inherits generation 0, as after a repeated restore of old.
		r.generation = 1
		// The replicas would order beyond old until the gateway halts them, and old would then lack the accepted commit.
		r.partitionNetwork(func(m *machine) bool { return m.index < 2 }, false)
		r.scheduleAfter(5*time.Second, r.healPartition)
		r.acceptDisksAsEarlierRelease(old)
		r.decideClaims(1)

		r.restoreDisks([]*memstore.Store{nil, nil, old[2], old[3]}, map[int]time.Duration{0: 5 * time.Second, 1: 5 * time.Second})
		r.runFor(40 * time.Second)
		expected := r.machines[3].process.GetLedger()
		require.EqualValues(t, 2, expected.GetGeneration(), r.describeMachines())
		require.Equal(t, expected.GetLogRoot(), r.machines[0].process.GetLedger().GetLogRoot(), r.describeMachines())
		r.deliverAcceptance()
		r.decideClaims(1)
	})
}

func TestEmptyReplicasIgnoreAVoidLogUnderTheAcceptanceOfAnEarlierRelease(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	runRestore(t, 1, 4, 600, func(r *restore) {
		r.config.RulesVersion = 3
		r.restoreDisks(make([]*memstore.Store, 4), nil)
		r.decideClaims(1)
		old := r.backUpDisks()
		r.isGatewayRunning = true
		r.decideClaims(1)
		void := r.backUpDisks()
		r.acceptDisksAsEarlierRelease(old)
		r.decideClaims(2)
		valid := r.backUpDisks()
		r.decideClaims(1)
		r.restoreDisks(valid, nil)
		r.runFor(25 * time.Second)
		valid = r.backUpDisks() // These are halted at the commit that the next loss accepts.
		r.acceptDisksAsEarlierRelease(valid)
		r.decideClaims(1)

		r.restoreDisks([]*memstore.Store{nil, nil, valid[2], void[3]}, map[int]time.Duration{0: 5 * time.Second, 1: 5 * time.Second})
		// Without a snapshot, the empty replicas can reach only the commits of the void generation.
		r.network.intercept = func(_ *machine, content *wire.PeerMessage, _ func()) bool { return content.GetSnapshotOffer() != nil }
		r.runFor(40 * time.Second)
		require.EqualValues(t, 2, r.machines[2].process.GetLedger().GetGeneration(), r.describeMachines())
		require.Zero(t, r.machines[0].process.GetLedger().GetCommitIndex())
		r.network.intercept = nil
		r.runFor(40 * time.Second)
		require.Equal(t, r.machines[2].process.GetLedger().GetLogRoot(), r.machines[0].process.GetLedger().GetLogRoot(), r.describeMachines())
	})
}

func TestWithheldAcceptanceOfAnEarlierReleaseIsRefusedAfterAnActivation(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	runRestore(t, 1, 4, 600, func(r *restore) {
		r.config.RulesVersion = 3
		r.restoreDisks(make([]*memstore.Store, 4), nil)
		r.decideClaims(1)
		old := r.backUpDisks()
		r.isGatewayRunning = true
		r.decideClaims(1)
		newest := r.backUpDisks()
		withheld := r.draftEarlierAcceptance(old)
		r.generation = 0
		r.restoreDisks(newest, nil)
		r.waitForAll(isReady)
		r.issueCommand(record.AdminCommand{Action: record.ActionActivateRules, RulesVersion: 4})
		r.waitForAll(func(m *machine) bool { return m.process.GetLedger().GetRules().Version == 4 })
		for _, m := range r.machines {
			_, err := m.process.ExchangeHistory(withheld)
			require.ErrorContains(t, err, "has no state_digest")
		}
		r.runUnderLoad(5 * time.Second)
		require.Equal(t, 4, r.countMachines(isReady), r.describeMachines())
	})
}
