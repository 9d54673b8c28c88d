package clustersim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/replica/replicastore"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/memstore"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

func (r *restore) draftAcceptance(state *wire.HistoryState) *checkpoint.LossAcceptance {
	return requireValue(requireValue(epochchain.New(r.config, 0)).AcceptLoss(state.LossAcceptance, 0)).DraftAcceptance(state)
}

// collectEndorsements returns the signed acceptance of state, with the endorsements that the running replicas give.
func (r *restore) collectEndorsements(state *wire.HistoryState, generation uint32) *checkpoint.LossAcceptance {
	acceptance := r.draftAcceptance(state)
	acceptance.SetGeneration(generation, state.LogGeneration)
	acceptance.Endorsements = make([][]byte, len(r.machines))
	acceptance.AddSignature(r.adminKey)
	for _, m := range r.listMachines(isRunning) {
		acceptance.Endorsements[m.index] = m.process.EndorseLoss(acceptance)
	}
	return acceptance
}

func (r *restore) describeHaltedLog() *wire.HistoryState {
	return r.exchangeHistory(&wire.HistoryReport{IsDrafting: true})[0]
}

// restoreQuorum gives backups that lack a record to all replicas but the last, which starts after lateStartDelay.
func (r *restore) restoreQuorum() {
	r.decideClaims(1)
	old := r.backUpDisks()
	r.decideClaims(1)
	r.restoreDisks(append(old[:3], r.backUpDisks()[3]), map[int]time.Duration{3: lateStartDelay})
	for _, m := range r.machines[:3] {
		m.isDiskRestored = true
	}
	r.runUnderLoad(2 * restoreColdStartWait)
	require.Zero(r.t, r.countMachines(isReady))
	require.ErrorContains(r.t, r.machines[0].process.GetLogProblem(), "which replica 3, client key")
}

func (r *restore) confirmClients() {
	for _, m := range r.listMachines(isRunning) {
		for _, client := range m.process.GetLedger().GetClients() {
			m.process.ConfirmClient(client.PublicKey)
		}
	}
}

func TestRestoredQuorumWaitsForEveryReplicaAndClientKey(t *testing.T) {
	t.Parallel()
	for _, areClientsEarly := range []bool{false, true} {
		runRestore(t, 1, 4, 600, func(r *restore) {
			r.restoreQuorum()
			if areClientsEarly {
				r.confirmClients()
				r.runUnderLoad(10 * time.Second)
			} else {
				r.runUnderLoad(lateStartDelay)
			}
			require.Zero(t, r.countMachines(isReady))
			r.confirmClients()
			r.decideClaims(1)
			require.False(t, r.isForked)
		})
	}
}

func TestAcceptedLossEndsOnlyTheWaitOfItsEndorsers(t *testing.T) {
	t.Parallel()
	runRestore(t, 1, 4, 600, func(r *restore) {
		r.restoreQuorum()
		old := r.backUpDisks()
		r.scheduleAfter(5*time.Second, func() { r.startMachine(r.machines[3]) })
		r.acceptLoss()

		r.restoreDisks(old, nil)
		r.runFor(2 * time.Second)
		r.exchangeHistory(&wire.HistoryReport{LossAcceptance: r.trustedAcceptance})
		r.runUnderLoad(2 * restoreColdStartWait)
		require.Zero(t, r.countMachines(isReady))
	})
}

func TestWithheldAcceptanceVoidsNoLaterCertificate(t *testing.T) {
	t.Parallel()
	runRestore(t, 1, 4, 600, func(r *restore) {
		r.restoreQuorum()
		withheld := r.collectEndorsements(r.describeHaltedLog(), 1)
		r.confirmClients()
		r.runUnderLoad(lateStartDelay)
		require.Len(t, r.records, 2, "the endorsers have continued generation 0")

		// The endorsers now have the record that was missing, and endorse that log only for a later generation.
		state := r.describeHaltedLog()
		require.Equal(t, make([][]byte, 3), r.collectEndorsements(state, 1).Endorsements[:3])
		r.generation = 2
		r.exchangeHistory(&wire.HistoryReport{LossAcceptance: r.collectEndorsements(state, 2).Encode()})
		r.decideClaims(1)
		r.exchangeHistory(&wire.HistoryReport{LossAcceptance: withheld.Encode()})
		r.decideClaims(1)
		require.Len(t, r.records, 4)
		require.False(t, r.isForked)
	})
}

func TestReplicaWithAnotherStateDoesNotEnterTheGeneration(t *testing.T) {
	t.Parallel()
	runRestore(t, 1, 4, 600, func(r *restore) {
		r.restoreQuorum()
		state := r.describeHaltedLog()
		state.StateDigest[0]++
		acceptance := r.collectEndorsements(state, 1)
		for _, m := range r.machines {
			require.Nil(t, acceptance.Endorsements[m.index])
			acceptance.Endorsements[m.index] = acceptance.SignEndorsement(m.key)
		}
		r.exchangeHistory(&wire.HistoryReport{LossAcceptance: acceptance.Encode()})
		r.runFor(time.Second)
		require.ErrorContains(t, r.machines[0].process.GetLogProblem(), "is not part of log generation 1")
		require.Equal(t, state.CommitIndex, r.machines[0].process.GetLedger().GetCommitIndex())
	})
}

func TestQuarantinedReplicaKeepsItsCheckpointAndItsHalt(t *testing.T) {
	t.Parallel()
	quarantineStore := func(corrupt *memstore.Store) *memstore.Store {
		successor := memstore.New()
		require.NoError(t, replicastore.CopySafetyRows(corrupt, successor))
		return successor
	}
	runRestore(t, 1, 4, 600, func(r *restore) {
		r.decideClaims(1)
		old := r.backUpDisks()
		r.decideClaims(1)
		r.restoreDisks(append(old[:3:3], quarantineStore(r.machines[3].store)), nil)
		r.requireHalt()

		r.restoreDisks(old, nil)
		r.runUnderLoad(10 * time.Second)
		r.exchangeHistory(&wire.HistoryReport{Checkpoints: [][]byte{r.trusted.Note}})
		r.requireHalt()
		expected := r.machines[3].process.GetLogProblem()
		r.restoreDisks([]*memstore.Store{nil, nil, nil, quarantineStore(r.machines[3].store)}, nil)
		r.runFor(2 * time.Second)
		require.Equal(t, expected, r.machines[3].process.GetLogProblem())
	})
}

// A block names its parents by author, so the shorter side of a fork could execute the later rounds of the longer one.
func TestShorterSideOfAForkGainsNoRecords(t *testing.T) {
	t.Parallel()
	for _, keptDiskCount := range []int{1, 3} {
		runRestore(t, 1, 4, 600, func(r *restore) {
			r.decideClaims(1)
			old := r.backUpDisks()
			r.decideClaims(1)
			kept, keptRecords := r.backUpDisks(), r.records
			r.restoreDisks(old, nil)
			r.runUnderLoad(30 * time.Second)
			r.restoreDisks(append(kept[:keptDiskCount], r.backUpDisks()[keptDiskCount:]...), nil)
			r.requireHalt()
			require.EqualValues(t, len(keptRecords), r.machines[0].process.GetLedger().GetLogSize())
			r.acceptLoss()
			require.Equal(t, keptRecords, r.records[:len(r.records)-2])
		})
	}
}

// The power fails once executorCount of the three surviving replicas have executed the record.
func TestLossIsAcceptedAtAnUncertifiedEpochRecord(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	for seed := range uint64(9) {
		runRestore(t, seed, 4, 600, func(r *restore) {
			r.decideClaims(1)
			r.network.intercept = func(_ *machine, content *wire.PeerMessage, _ func()) bool {
				return content.GetCheckpointSignature() != nil
			}
			r.replaceReplica(3)
			executorCount := 1 + int(seed%3)
			hasExecuted := func(m *machine) bool { return m.index < 3 && m.process.GetLedger().GetMembership().Epoch == 1 }
			require.True(t, r.runUntil(func() bool { return r.countMachines(hasExecuted) >= executorCount }, 50*time.Microsecond, time.Minute))
			r.restoreDisks(append(r.backUpDisks()[:3], nil), map[int]time.Duration{3: lateStartDelay})
			r.admin.isOutstanding, r.network.intercept, r.machines[3].key = false, nil, r.admin.replacement.key
			for _, m := range r.machines {
				m.isDiskRestored = true
			}
			r.runFor(2 * restoreColdStartWait)
			for _, state := range r.exchangeHistory(&wire.HistoryReport{IsDrafting: true}) {
				require.Contains(t, state.Problem, "which replica 3")
				require.NotNil(t, state.StateDigest, "seed %d", seed)
			}
			r.acceptLoss()
			require.EqualValues(t, 1, r.machines[0].process.GetCertified().Epoch)
		})
	}
}

func TestLogOfOneSideOfAForkIsNotAcceptedWithTheEpochsOfTheOther(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	runRestore(t, 1, 4, 600, func(r *restore) {
		r.decideClaims(1)
		old := r.backUpDisks()
		forkEpoch := func() [][]byte {
			r.restoreDisks(old, nil)
			r.waitForAll(isReady)
			r.admin.sequence = 0
			r.replaceReplica(3)
			r.runFor(5 * time.Second)
			r.admin.isOutstanding = false
			require.Len(t, r.machines[0].process.GetEpochCertificates(), 1)
			return r.machines[0].process.GetEpochCertificates()
		}
		discardedEpochs, keptEpochs := forkEpoch(), forkEpoch()
		kept := []*memstore.Store{r.machines[0].store.Clone(), nil, nil, nil}
		r.machines[3].key = r.admin.replacement.key
		repairFork := func(epochCertificates [][]byte) *wire.HistoryState {
			r.restoreDisks(kept, nil)
			for _, m := range r.machines[1:3] {
				m.epochCertificates, m.isDiskRestored = epochCertificates, true
			}
			r.runFor(2 * restoreColdStartWait)
			return r.exchangeHistory(&wire.HistoryReport{IsDrafting: true})[1]
		}
		state := repairFork(discardedEpochs)
		require.Nil(t, state.StateDigest)
		require.Contains(t, state.Problem, "different sides of a fork")
		require.Equal(t, keptEpochs, repairFork(nil).EpochCertificates)
		r.scheduleConnectionUpdate(0)
		r.acceptLoss()
	})
}
