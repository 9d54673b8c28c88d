package clustersim

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/memstore"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/record"
)

var restoreSeedCount = flag.Uint64("restore-seeds", 18, "number of random restores of the whole cluster")

const (
	restoreColdStartWait = 15 * time.Second
	// lateStartDelay is long after every other replica has ended its cold-start wait.
	lateStartDelay = 45 * time.Second
)

// restore is a run in which more than f disks are lost. Its replicas may execute different logs, so
// it checks only what a quorum certifies.
type restore struct {
	*simulation
	t *testing.T
	// records holds the first certified record at each index of the current generation.
	records    [][]byte
	generation uint32
	isForked   bool
	// trusted is the largest checkpoint of records. A gateway shows it while isGatewayRunning.
	trusted           checkpoint.Certified
	trustedAcceptance []byte
	isGatewayRunning  bool
}

func runRestore(t *testing.T, seed uint64, replicaCount int, snapshotInterval uint64, script func(*restore)) {
	t.Helper()
	r := &restore{t: t, simulation: newSimulation(buildOptions(seed, replicaCount), rand.New(rand.NewPCG(seed, 1)), parameters{
		replicaCount: replicaCount, garbageDepth: 6, snapshotInterval: snapshotInterval, minRoundInterval: 50 * time.Millisecond,
		leaderTimeout: 60 * time.Millisecond, expiry: 5 * time.Second, coldStartWait: restoreColdStartWait,
		maxNetworkDelay: 5 * time.Millisecond, maxSyncDelay: 2 * time.Millisecond, maxInputDelay: time.Millisecond,
	})}
	r.observeFork = r.observeCertified
	require.NoError(t, r.runScript(func() {
		r.showCheckpoint()
		script(r)
	}))
}

func (r *restore) observeCertified(p *process) {
	certified := p.GetCertified()
	if certified.Generation != r.generation || certified.CommitIndex == p.observed.certifiedIndex {
		return
	}
	p.observed.certifiedIndex = certified.CommitIndex
	records := requireValue(p.GetLedger().ReadRange(0, certified.Size, certified.Size)).Records
	if commonCount := min(len(records), len(r.records)); !slices.EqualFunc(records[:commonCount], r.records[:commonCount], bytes.Equal) {
		r.isForked = true
	} else if len(records) > len(r.records) {
		r.records, r.trusted = records, certified
		r.trustedAcceptance = requireValue(p.ExchangeHistory(nil)).LossAcceptance
	}
}

// showCheckpoint acts as a gateway, which reconnects to a restarted node before it submits to it.
func (r *restore) showCheckpoint() {
	if r.isGatewayRunning {
		r.exchangeHistory(&wire.HistoryReport{Checkpoints: [][]byte{r.trusted.Note}, LossAcceptance: r.trustedAcceptance})
	}
	r.scheduleAfter(200*time.Millisecond, r.showCheckpoint)
}

func (r *restore) exchangeHistory(report *wire.HistoryReport) (states []*wire.HistoryState) {
	for _, m := range r.listMachines(isRunning) {
		states = append(states, requireValue(m.process.ExchangeHistory(report)))
		r.notifyInput(m.process)
	}
	return states
}

func isHalted(m *machine) bool { return m.process != nil && m.process.GetLogProblem() != nil }

func (r *restore) countMachines(matches func(*machine) bool) int { return len(r.listMachines(matches)) }

// submitClaim gives a new claim to a ready replica, if there is one.
func (r *restore) submitClaim() {
	if m := r.drawMachine(isReady); m != nil {
		h := &history{originalID: fmt.Sprintf("claim-%d", len(r.client.batches))}
		require.NoError(r.t, m.process.Submit(r.signBatch(r.addSubmission(h, h.originalID, 1), nil).item))
		r.notifyInput(m.process)
	}
}

// decideClaims returns once every replica is ready and has certified claimCount more records.
func (r *restore) decideClaims(claimCount int) {
	r.t.Helper()
	for range claimCount {
		r.waitForAll(isReady)
		expectedSize := uint64(len(r.records) + 1)
		r.submitClaim()
		r.waitForAll(func(m *machine) bool { return m.process.GetCertified().Size >= expectedSize })
	}
}

func (r *restore) waitForAll(matches func(*machine) bool) {
	r.t.Helper()
	isDone := r.runUntil(func() bool { return r.countMachines(matches) == len(r.machines) }, 50*time.Millisecond, time.Minute)
	require.True(r.t, isDone, "timeout at %v\n%s", r.now, r.describeMachines())
}

// runUnderLoad submits a claim every two seconds, so that a committee on an older log would fork it.
func (r *restore) runUnderLoad(duration time.Duration) {
	for endTime := r.now + duration; r.now < endTime; r.runFor(2 * time.Second) {
		r.submitClaim()
	}
}

func (r *restore) backUpDisks() (disks []*memstore.Store) {
	for _, m := range r.machines {
		disks = append(disks, m.store.Clone())
	}
	return disks
}

// restoreDisks stops every replica, and starts each with a copy of disks[index] after startDelays[index].
// A nil disk is empty.
func (r *restore) restoreDisks(disks []*memstore.Store, startDelays map[int]time.Duration) {
	for index, m := range r.machines {
		r.restartMachine(m, time.Second+startDelays[index])
		if m.store = memstore.New(); disks[index] != nil {
			m.store = disks[index].Clone()
		}
	}
}

// replayDisk runs the first replica alone on store until it has executed its stored blocks.
func (r *restore) replayDisk(store *memstore.Store, edit func(*replica.Config)) (*ledger.Ledger, error) {
	config := replica.Config{Cluster: new(*r.config), Key: r.machines[0].key, Consensus: consensus.NewConfig(len(r.machines), 0)}
	config.Consensus.GarbageDepth, config.Ledger.SnapshotInterval = r.parameters.garbageDepth, r.parameters.snapshotInterval
	edit(&config)
	opened, err := replica.Open(config, store, 0)
	for step := 0; err == nil && step < 1000; step++ {
		var output replica.Output
		if output, err = opened.GetStages()[step%int(replica.StageCount)].Advance(0); err == nil {
			err = output.SyncAndSend(func(replica.Message) {})
		}
	}
	return opened.GetLedger(), err
}

func (r *restore) requireHalt() {
	r.t.Helper()
	r.waitForAll(isHalted)
	for _, m := range r.machines {
		require.False(r.t, m.process.IsReady())
		require.ErrorContains(r.t, m.process.GetLogProblem(), "quorate admin accept-loss")
	}
}

// continueWithReadyQuorum reports whether a quorum is ready. It then erases the halted replicas, and
// requires that the committee has kept every certified record.
func (r *restore) continueWithReadyQuorum() bool {
	if r.countMachines(isReady) < r.getQuorum() {
		return false
	}
	for _, m := range r.listMachines(isHalted) {
		require.ErrorContains(r.t, m.process.GetLogProblem(), "move this node's data directory away")
		r.wipeMachine(m, 0)
	}
	r.decideClaims(2)
	require.False(r.t, r.isForked)
	return true
}

// acceptLoss follows the runbook. Unless a quorum has halted at one commit, it keeps only the data of
// the first replica. It then accepts that log, and erases each voided replica.
func (r *restore) acceptLoss() {
	r.t.Helper()
	findQuorumState := func() *wire.HistoryState {
		states := r.exchangeHistory(&wire.HistoryReport{IsDrafting: true})
		first := states[0]
		if len(slices.DeleteFunc(states, func(state *wire.HistoryState) bool {
			return state.CommitIndex != first.CommitIndex || state.StateDigest == nil || !bytes.Equal(state.StateDigest, first.StateDigest)
		})) < r.getQuorum() {
			return nil
		}
		return first
	}
	r.runFor(2 * time.Second)
	if findQuorumState() == nil {
		r.restoreDisks(append([]*memstore.Store{r.machines[0].store.Clone()}, make([]*memstore.Store, len(r.machines)-1)...), nil)
		r.runFor(20 * time.Second)
		// If only the DAG has forked, that data may hold every certified record.
		if r.continueWithReadyQuorum() {
			return
		}
		r.requireHalt()
	}
	state := findQuorumState()
	require.NotNil(r.t, state, r.describeMachines())
	r.generation++
	r.records, r.isForked = nil, false
	acceptance := r.collectEndorsements(state, r.generation)
	// One replica is enough, because it passes the acceptance on.
	requireValue(r.machines[0].process.ExchangeHistory(&wire.HistoryReport{LossAcceptance: acceptance.Encode()}))
	r.runFor(10 * time.Second)
	for _, m := range r.listMachines(isHalted) {
		require.ErrorContains(r.t, m.process.GetLogProblem(), "move this node's data directory away", r.describeMachines())
		r.wipeMachine(m, 0)
	}
	r.decideClaims(2)
	require.False(r.t, r.isForked)
	for _, m := range r.machines {
		require.Equal(r.t, r.generation, m.process.GetCertified().Generation)
		require.Equal(r.t, acceptance.Root, requireValue(m.process.GetLedger().ComputeLogRoot(acceptance.Size)))
	}
}

// TestRandomRestores gives each replica an empty, old or current disk and a random start time.
func TestRandomRestores(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	outcomes := map[string]int{}
	for seed := range *restoreSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runRestore(t, seed, []int{4, 4, 4, 7}[seed%4], []uint64{4, 30, 600}[seed%3], func(r *restore) { outcomes[r.runRandomRestore()]++ })
		})
	}
	t.Log(outcomes)
	for _, outcome := range []string{"continued", "halted", "halted after a fork"} {
		require.Positive(t, outcomes[outcome], outcome)
	}
}

func (r *restore) runRandomRestore() (outcome string) {
	backups := [][]*memstore.Store{make([]*memstore.Store, len(r.machines))}
	for range 3 {
		r.decideClaims(1 + r.random.IntN(2))
		// Each backup has a claim in flight.
		r.submitClaim()
		r.runFor(r.drawDuration(0, 300*time.Millisecond))
		backups = append(backups, r.backUpDisks())
	}
	var (
		disks           []*memstore.Store
		startDelays     = map[int]time.Duration{}
		currentShare    = drawElement(r.random, []float64{0, 0.25, 0.25, 0.6})
		areHoldersLate  = r.drawChance(0.4)
		hasTimelyHolder bool
	)
	for index, m := range r.machines {
		disks, startDelays[index] = append(disks, backups[r.random.IntN(3)][index]), r.drawDuration(0, restoreColdStartWait-time.Second)
		if r.drawChance(currentShare) {
			disks[index] = backups[3][index]
			if areHoldersLate {
				startDelays[index] = lateStartDelay
			} else if m.process.GetLedger().GetLogSize() >= r.trusted.Size {
				hasTimelyHolder = true
			}
		}
	}
	r.isGatewayRunning = r.drawChance(0.5)
	r.restoreDisks(disks, startDelays)
	if hasTimelyHolder {
		r.runUnderLoad(restoreColdStartWait)
		r.decideClaims(2)
		require.False(r.t, r.isForked)
		return "continued"
	}

	if r.drawChance(0.3) {
		// Without load the old disks fork the DAG, but not the log.
		r.runFor(lateStartDelay + 10*time.Second)
	} else {
		r.runUnderLoad(lateStartDelay + 10*time.Second)
	}
	require.False(r.t, r.isForked && r.isGatewayRunning, "a quorum has contradicted the checkpoint of a running gateway")
	r.isGatewayRunning = true
	r.runFor(15 * time.Second)
	if r.continueWithReadyQuorum() {
		return "continued after a late holder"
	}
	if haltedCount := r.countMachines(isHalted); haltedCount < len(r.machines) {
		// The replicas that have not halted hold the newest data, so the runbook repeats the restore.
		require.Greater(r.t, haltedCount, r.getFaultLimit(), r.describeMachines())
		r.restoreDisks(disks, nil)
		r.decideClaims(2)
		require.False(r.t, r.isForked)
		return "halted and restored again"
	}
	r.requireHalt()
	if outcome = "halted"; r.isForked {
		outcome = "halted after a fork"
	}
	r.acceptLoss()
	return outcome
}

func TestNineOldDisksContinueFromFourCurrentOnes(t *testing.T) {
	t.Parallel()
	runRestore(t, 1, 13, 600, func(r *restore) {
		r.decideClaims(1)
		old := r.backUpDisks()
		r.decideClaims(2)
		delay := restoreColdStartWait - time.Second
		r.restoreDisks(append(old[:9], r.backUpDisks()[9:]...), map[int]time.Duration{9: delay, 10: delay, 11: delay, 12: delay})
		r.runUnderLoad(delay)
		require.Zero(t, r.countMachines(isReady))
		r.decideClaims(1)
		require.False(t, r.isForked)
	})
}

func TestNewestDiskIsVoidAfterAcceptedLosses(t *testing.T) {
	t.Parallel()
	runRestore(t, 1, 4, 600, func(r *restore) {
		var newest []*memstore.Store
		for range 2 {
			r.decideClaims(1)
			old := r.backUpDisks()
			r.decideClaims(4)
			newest, r.isGatewayRunning = r.backUpDisks(), true
			r.restoreDisks(old, nil)
			r.requireHalt()

			// The halt outlasts a restart, also without the gateway.
			r.isGatewayRunning = false
			r.restoreDisks(r.backUpDisks(), nil)
			r.requireHalt()
			r.acceptLoss()
		}
		r.restoreDisks(append(r.backUpDisks()[:3], newest[3]), nil)
		r.runUnderLoad(restoreColdStartWait)
		require.Equal(t, 3, r.countMachines(isReady))
		require.ErrorContains(t, r.machines[3].process.GetLogProblem(), "is not part of log generation 2")
		r.wipeMachine(r.machines[3], 0)
		r.decideClaims(1)
		require.False(t, r.isForked)
	})
}

func TestShownCheckpointKeepsRestoredReplicasFromSigning(t *testing.T) {
	t.Parallel()
	runRestore(t, 1, 4, 600, func(r *restore) {
		r.decideClaims(1)
		old := r.backUpDisks()
		r.runFor(time.Minute)
		r.decideClaims(3)

		// Replicas that are already running still decide a claim, but do not certify it.
		r.restoreDisks(old, nil)
		r.waitForAll(isReady)
		r.isGatewayRunning = true
		r.runFor(200 * time.Millisecond)
		r.submitClaim()
		r.requireHalt()
		require.EqualValues(t, 2, r.machines[0].process.GetLedger().GetLogSize())
		require.False(t, r.isForked)

		// Replicas that are starting sign no block, so the newest disk can still join them.
		r.restoreDisks(make([]*memstore.Store, 4), map[int]time.Duration{3: time.Second})
		r.requireHalt()
		require.Zero(t, r.countMachines(func(m *machine) bool { return m.process.GetRound() > 0 }))
	})
}

// The empty replicas learn of the fork in the middle of their state transfer, and must still finish it.
func TestEmptyDisksJoinTheChosenSideOfAFork(t *testing.T) {
	t.Parallel()
	runRestore(t, 1, 4, 4, func(r *restore) {
		r.decideClaims(1)
		r.restoreDisks(make([]*memstore.Store, 4), nil)
		r.runUnderLoad(40 * time.Second)
		r.isGatewayRunning = true
		r.requireHalt()
		r.network.intercept = func(_ *machine, content *wire.PeerMessage, deliver func()) bool {
			if content.GetLogResponse() != nil {
				r.scheduleAfter(700*time.Millisecond, deliver)
			}
			return content.GetLogResponse() != nil
		}
		r.restoreDisks([]*memstore.Store{r.machines[0].store, nil, nil, nil}, nil)
		r.runFor(20 * time.Second)
		for _, m := range r.machines {
			require.Equal(t, r.machines[0].process.GetLedger().GetCommitIndex(), m.process.GetLedger().GetCommitIndex())
		}
		r.acceptLoss()
	})
}

func TestConflictOutlastsARestart(t *testing.T) {
	t.Parallel()
	runRestore(t, 1, 4, 600, func(r *restore) {
		r.decideClaims(1)
		r.restoreDisks(make([]*memstore.Store, 4), nil)
		r.runUnderLoad(10 * time.Second)
		r.exchangeHistory(&wire.HistoryReport{Checkpoints: [][]byte{r.trusted.Note}})
		r.requireHalt()
		r.restoreDisks(r.backUpDisks(), nil)
		r.requireHalt()
		conflict, _ := errors.AsType[*replica.Conflict](r.machines[0].process.GetLogProblem())
		require.Equal(t, string(r.trusted.Note), conflict.CertifiedCheckpoint)
	})
}

func TestReplicaWithoutCertificatesCountsAgainstTheFaultBudget(t *testing.T) {
	t.Parallel()
	runRestore(t, 1, 4, 600, func(r *restore) {
		r.decideClaims(1)
		r.network.intercept = func(receiver *machine, content *wire.PeerMessage, _ func()) bool {
			return receiver.index == 3 && (content.GetCheckpointSignature() != nil || content.GetCertifiedCheckpoint() != nil)
		}
		r.runUnderLoad(10 * time.Second)
		require.False(t, r.machines[3].process.IsReady())
		require.Equal(t, record.FaultBudget{Limit: 1, Stalled: 1}, r.machines[0].process.GetStatus().FaultBudget)
		r.network.intercept = nil
		r.decideClaims(2)
		require.Equal(t, 1, r.machines[0].process.GetStatus().FaultBudget.Remaining)
	})
}

// TestReplayUnderOtherRulesChangesNoRecord opens a disk as a binary with other rules would.
func TestReplayUnderOtherRulesChangesNoRecord(t *testing.T) {
	t.Parallel()
	runRestore(t, 1, 4, 600, func(r *restore) {
		r.decideClaims(2)
		for expectedMessage, edit := range map[string]func(*replica.Config){
			"would overwrite record":     func(config *replica.Config) { config.Cluster.Simulated = !config.Cluster.Simulated },
			"which this node has signed": func(config *replica.Config) { config.Cluster.Policy = buildPolicy(2*initialMaxPayoutCents, 0) },
		} {
			store := r.machines[0].store.Clone()
			_, err := r.replayDisk(store, edit)
			require.ErrorContains(t, err, expectedMessage)
			conflict, _ := errors.AsType[*replica.Conflict](err)
			require.Equal(t, string(r.trusted.FormatText()), conflict.SignedCheckpoint)
			require.NotEqual(t, conflict.SignedCheckpoint, conflict.LocalCheckpoint)

			state, err := r.replayDisk(store, func(*replica.Config) {})
			require.NoError(t, err)
			require.Equal(t, r.records, requireValue(state.ReadRange(0, r.trusted.Size, r.trusted.Size)).Records)
		}
	})
}

// The new generation repeats a lost epoch with the same keys, so the certificates of the lost rounds would be
// valid in the new DAG if that had the same rounds.
func TestRepeatedEpochReusesNoRoundOfTheLostEpoch(t *testing.T) {
	t.Parallel()
	runRestore(t, 1, 4, 600, func(r *restore) {
		listRounds := func(epoch uint32, startEpoch func()) (rounds []uint64) {
			r.network.intercept = func(_ *machine, content *wire.PeerMessage, _ func()) bool {
				if acknowledgement := content.GetAcknowledgement(); acknowledgement.GetEpoch() == epoch {
					rounds = append(rounds, acknowledgement.Round)
				}
				return false
			}
			startEpoch()
			waitUntil(t, r.simulation, time.Minute, func() bool { return r.machines[0].process.GetCertified().Epoch == epoch })
			r.admin.isOutstanding, r.network.intercept = false, nil
			return rounds
		}
		replaceLastReplica := func() {
			r.admin.sequence = r.machines[0].process.GetStatus().AdminSequence
			r.replaceReplica(3)
		}
		r.decideClaims(1)
		old := r.backUpDisks()
		lostRounds := listRounds(1, replaceLastReplica)
		lostEpochs := r.machines[0].process.GetEpochCertificates()
		r.restoreDisks(append(old[:3], nil), nil)
		r.machines[3].key = r.admin.replacement.key
		for _, m := range r.machines {
			m.epochCertificates = lostEpochs
		}
		r.requireHalt()
		require.Greater(t, slices.Min(listRounds(1, r.acceptLoss)), slices.Max(lostRounds))
		require.Greater(t, slices.Min(listRounds(2, replaceLastReplica)), slices.Max(lostRounds))
	})
}
