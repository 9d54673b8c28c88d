package clustersim

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/memstore"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// All times in this file are virtual. Every script runs under all the checks of a random run.

// runScripted runs script on a loaded, honest committee, then heals it and checks liveness.
func runScripted(t *testing.T, seed uint64, replicaCount int, script func(*simulation)) Report {
	t.Helper()
	s := newSimulation(buildOptions(seed, replicaCount), rand.New(rand.NewPCG(seed, 0)), parameters{
		replicaCount: replicaCount, garbageDepth: 6, snapshotInterval: 4, minRoundInterval: 50 * time.Millisecond,
		leaderTimeout: 60 * time.Millisecond, expiry: 5 * time.Second,
		maxNetworkDelay: 5 * time.Millisecond, maxSyncDelay: 2 * time.Millisecond, maxInputDelay: 1250 * time.Microsecond, historyCount: 3,
	})
	require.NoError(t, s.runScript(func() {
		s.runFor(2 * time.Second)
		script(s)
		s.network.intercept = nil
		s.healAndCheckLiveness()
	}), "seed %d", seed)
	return s.report
}

func waitUntil(t *testing.T, s *simulation, timeout time.Duration, isDone func() bool) {
	t.Helper()
	require.True(t, s.runUntil(isDone, 200*time.Microsecond, timeout), "timeout at %v\n%s", s.now, s.describeMachines())
}

func requireNewCertificate(t *testing.T, s *simulation, timeout time.Duration) {
	t.Helper()
	size := uint64(len(s.log.records))
	waitUntil(t, s, timeout, func() bool { return s.log.certifiedSize > size })
}

// TestCatchUpRacesLiveCommit delays a replica's blocks until it has downloaded a snapshot, and
// releases them before the snapshot's records arrive. The replica then executes up to a commit
// before, at or after the snapshot's, depending on how many rounds stay delayed.
func TestCatchUpRacesLiveCommit(t *testing.T) {
	t.Parallel()
	comparisons := map[int]bool{}
	for delayedRoundCount := range uint64(14) {
		runScripted(t, 1, 4, func(s *simulation) {
			lagging := s.machines[3]
			var records []func()
			blocksByRound := map[uint64][]func(){}
			var snapshotIndex uint64
			s.network.intercept = func(receiver *machine, content *wire.PeerMessage, deliver func()) bool {
				switch {
				case receiver != lagging:
					return false
				case content.GetBlock() != nil:
					round := requireValue(block.Decode(content.GetBlock())).Round
					blocksByRound[round] = append(blocksByRound[round], deliver)
				case content.GetLogResponse() != nil:
					records = append(records, deliver)
				case content.GetSnapshotChunk() != nil:
					snapshotIndex = content.GetSnapshotChunk().CommitIndex
					return false
				default:
					return false
				}
				return true
			}
			waitUntil(t, s, 20*time.Second, func() bool { return len(records) > 0 })
			s.runFor(100 * time.Millisecond)
			for round := range s.machines[0].process.GetRound() - delayedRoundCount {
				for _, deliver := range blocksByRound[round] {
					deliver()
				}
			}
			s.runFor(50 * time.Millisecond)
			state := lagging.process.GetLedger()
			executedIndex := state.GetCommitIndex()
			comparisons[cmp.Compare(executedIndex, snapshotIndex)] = true
			s.network.intercept = nil
			for _, deliver := range records {
				deliver()
			}
			s.runFor(time.Second)
			require.GreaterOrEqual(t, state.GetCommitIndex(), max(executedIndex, snapshotIndex))
		})
	}
	require.Len(t, comparisons, 3)
}

func TestDecisionsResumeAfterLongOutage(t *testing.T) {
	t.Parallel()
	runScripted(t, 1, 7, func(s *simulation) {
		s.partitionNetwork(func(m *machine) bool { return m.index < 3 }, false)
		s.runFor(5 * time.Second)
		size := len(s.log.records)
		s.runFor(10 * time.Minute)
		require.Len(t, s.log.records, size)
		s.healPartition()
		requireNewCertificate(t, s, 3*time.Second)

		// A backed-off timeout would show in the pause that a silent leader causes.
		s.machines[0].process.resumeTime = s.now + 10*time.Second
		for range 40 {
			commitCount := len(s.log.commits)
			waitUntil(t, s, 1500*time.Millisecond, func() bool { return len(s.log.commits) > commitCount })
		}
	})
}

func TestFetchOfPrunedRoundsBecomesStateTransfer(t *testing.T) {
	t.Parallel()
	runScripted(t, 1, 4, func(s *simulation) {
		lagging := s.machines[0].process
		s.network.intercept = func(receiver *machine, _ *wire.PeerMessage, _ func()) bool { return receiver == lagging.machine }
		s.runFor(8 * time.Second)

		// A status from before the pruning makes the replica request rounds that its peers lack.
		missingRound, requestCount := lagging.GetRound()+1, 0
		s.network.intercept = func(receiver *machine, content *wire.PeerMessage, _ func()) bool {
			if request := content.GetSyncRequest(); request != nil && request.FirstRound <= missingRound {
				requestCount++
			}
			if status := content.GetStatus(); status != nil && receiver == lagging.machine {
				status.RetainedRound = 0
			}
			return false
		}
		s.runFor(5 * time.Second)
		require.Positive(t, requestCount)
		require.Less(t, lagging.GetRound(), missingRound)

		s.network.intercept = nil
		commitCount := uint64(len(s.log.commits))
		waitUntil(t, s, 3*time.Second, func() bool { return lagging.IsReady() && lagging.GetLedger().GetCommitIndex() > commitCount })
		require.Positive(t, lagging.GetCounters().StateTransfers)
	})
}

// TestCrashDuringStateTransfer fails each write of an empty replica in turn.
func TestCrashDuringStateTransfer(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	counts := map[CoveragePoint]int{}
	for writeIndex := 0; writeIndex < 30 || writeIndex < 80 && counts[CoverageCrashInTransfer] == 0; writeIndex++ {
		report := runScripted(t, uint64(writeIndex), 4, func(s *simulation) {
			s.runFor(time.Second)
			m := s.machines[1]
			s.wipeMachine(m, 0)
			if writeIndex < 30 {
				s.failWrite(m, writeIndex/2, func() bool { return true })
			} else {
				// The import is not always among the first writes.
				s.failWrite(m, writeIndex%2, func() bool { return m.process.GetLedger().IsImporting() })
			}
			waitUntil(t, s, 10*time.Second, func() bool { return s.report.Counts[CoverageStorageFailure] > 0 })
		})
		for point, count := range report.Counts {
			counts[point] += count
		}
	}
	requireReached(t, counts, CoverageStateTransfer, CoverageCrashInTransfer)
}

// TestStateTransferRejectsFalseData alters one byte of the first snapshot and the first records
// that an empty replica verifies. It ignores the chunks of a snapshot that a newer offer has replaced.
func TestStateTransferRejectsFalseData(t *testing.T) {
	t.Parallel()
	runScripted(t, 1, 7, func(s *simulation) {
		s.runFor(2 * time.Second)
		m, hasAlteredRecords := s.machines[0], false
		s.network.intercept = func(_ *machine, content *wire.PeerMessage, _ func()) bool {
			if data := content.GetSnapshotChunk().GetData(); len(data) > 0 && m.process.GetCounters().RejectedResponses == 0 {
				data[len(data)/2]++
			}
			if records := content.GetLogResponse().GetRange().GetRecords(); len(records) > 0 && !hasAlteredRecords {
				records[0] = bytes.Replace(records[0], []byte(`"claim-`), []byte(`"other-`), 1)
				hasAlteredRecords = true
			}
			return false
		}
		s.wipeMachine(m, 0)
		waitUntil(t, s, 10*time.Second, func() bool { return !m.isUnrecovered })
		require.EqualValues(t, 2, m.process.GetCounters().RejectedResponses)
	})
}

// TestStateTransferIgnoresStatuses hides that peers have certified the snapshot, as when faulty
// replicas complete its certificate and keep it from the honest signers.
func TestStateTransferIgnoresStatuses(t *testing.T) {
	t.Parallel()
	runScripted(t, 1, 4, func(s *simulation) {
		s.runFor(2 * time.Second)
		s.network.intercept = func(_ *machine, content *wire.PeerMessage, _ func()) bool {
			if status := content.GetStatus(); status != nil {
				status.SnapshotCommitIndex, status.CertifiedLogSize = 0, 0
			}
			return false
		}
		m := s.machines[0]
		s.wipeMachine(m, 0)
		waitUntil(t, s, 10*time.Second, func() bool { return !m.isUnrecovered })
		require.Positive(t, m.process.GetCounters().StateTransfers)
	})
}

// TestRecoveringReplicaPrefersSnapshot makes peers report that they have pruned nothing.
func TestRecoveringReplicaPrefersSnapshot(t *testing.T) {
	t.Parallel()
	runScripted(t, 1, 4, func(s *simulation) {
		s.runFor(2 * time.Second)
		s.network.intercept = func(_ *machine, content *wire.PeerMessage, _ func()) bool {
			if status := content.GetStatus(); status != nil {
				status.RetainedRound = 0
			}
			return false
		}
		m := s.machines[1]
		s.wipeMachine(m, 0)
		waitUntil(t, s, 10*time.Second, func() bool { return !m.isUnrecovered })
		require.Positive(t, m.process.GetCounters().StateTransfers)
	})
}

func TestReplicaThatKnowsOneCurrentKeyCatchesUp(t *testing.T) {
	t.Parallel()
	report := runScripted(t, 1, 4, func(s *simulation) {
		s.crashMachine(s.machines[0])
		for _, index := range []int{1, 2} {
			s.replaceReplica(index)
			waitUntil(t, s, 20*time.Second, func() bool { return s.admin.replacement == nil })
			s.crashMachine(s.machines[index])
			requireNewCertificate(t, s, 20*time.Second)
		}
		s.runFor(3 * time.Second)
	})
	require.Equal(t, 2, report.Counts[CoverageEpoch])
}

func TestReplicaThatKnowsNoCurrentKeyCatchesUp(t *testing.T) {
	t.Parallel()
	report := runScripted(t, 1, 7, func(s *simulation) {
		s.crashMachine(s.machines[0])
		for index := 1; index < 7; index++ {
			s.replaceReplica(index)
			waitUntil(t, s, 20*time.Second, func() bool { return s.admin.replacement == nil })
			s.crashMachine(s.machines[index])
			added, source := s.machines[len(s.machines)-1], s.listMachines(isReady)[0]
			added.epochCertificates = source.process.GetEpochCertificates()
			waitUntil(t, s, time.Minute, func() bool { return !added.isUnrecovered })
		}
	})
	require.Equal(t, 6, report.Counts[CoverageEpoch])
}

func restartAllMachines(s *simulation) {
	for _, m := range s.listMachines(isRunning) {
		s.restartMachine(m, s.drawDuration(0, 500*time.Millisecond))
	}
}

func TestFullRestart(t *testing.T) {
	t.Parallel()
	report := runScripted(t, 1, 13, func(s *simulation) {
		for range 3 {
			restartAllMachines(s)
			requireNewCertificate(t, s, 4*time.Second)
		}
	})
	requireReached(t, report.Counts, CoverageLostWrites)
	require.Zero(t, report.Counts[CoverageDetectedLoss])
}

// TestFullRestartAtEpochBoundary restarts every replica after it has stored the last commit of an
// epoch and before that commit is certified.
func TestFullRestartAtEpochBoundary(t *testing.T) {
	t.Parallel()
	report := runScripted(t, 1, 4, func(s *simulation) {
		s.network.intercept = func(_ *machine, content *wire.PeerMessage, _ func()) bool {
			return content.GetCheckpointSignature() != nil
		}
		s.replaceReplica(2)
		waitUntil(t, s, 10*time.Second, func() bool { return len(s.log.memberships) > 1 })
		s.runFor(time.Second)
		restartAllMachines(s)
	})
	requireReached(t, report.Counts, CoverageEpoch)
}

// TestReportOfReplacedKeyDoesNotCount wipes a replica, which then knows only the first keys and
// hears the replaced machine. One current peer is not a quorum, so it must sign nothing.
func TestReportOfReplacedKeyDoesNotCount(t *testing.T) {
	t.Parallel()
	runScripted(t, 1, 4, func(s *simulation) {
		replaced, wiped := s.machines[0], s.machines[1]
		s.replaceReplica(0)
		waitUntil(t, s, 10*time.Second, func() bool { return len(s.machines) > 4 && !s.machines[4].isUnrecovered })
		s.runFor(10 * time.Second)
		s.crashMachine(replaced)
		replaced.isRetired, replaced.store = false, memstore.New()
		s.network.blocked = map[link]bool{{3, wiped.id}: true, {4, wiped.id}: true, {2, replaced.id}: true, {3, replaced.id}: true}
		s.startMachine(replaced)
		replaced.isRetired = true
		s.wipeMachine(wiped, 0)
		highestSigned := wiped.highestSigned
		s.runFor(8 * time.Second)
		require.Positive(t, wiped.process.GetCounters().StateTransfers)
		require.Equal(t, highestSigned, wiped.highestSigned)
	})
}

// TestRestoreOfHalfTheDisks exceeds the fault bound. Every peer answers, so
// recovery must still detect each loss and resume.
func TestRestoreOfHalfTheDisks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		report := runScripted(t, seed, 4, func(s *simulation) {
			s.exceedsFaultLimit = true
			backups := []*memstore.Store{s.machines[0].store.Clone(), s.machines[1].store.Clone()}
			s.runFor(500 * time.Millisecond)
			for index, backup := range backups {
				s.restartMachine(s.machines[index], time.Second)
				s.replaceDisk(s.machines[index], backup)
			}
			s.runFor(time.Second)
		})
		require.Equal(t, 2, report.Counts[CoverageDetectedLoss])
	}
}
