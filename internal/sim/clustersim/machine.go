package clustersim

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/sim/memstore"
)

// machine is a key and a disk. Twins are two machines with one key.
type machine struct {
	// id is the index in simulation.machines, and index the replica index.
	id, index int
	key       ed25519.PrivateKey
	store     *memstore.Store
	// adversary is nil on an honest machine.
	adversary *adversary
	// process is nil while the machine is down.
	process *process
	// isRetired is set once a certified epoch has replaced or removed the key.
	isRetired bool
	// epochCertificates is the operator's input to Config.EpochCertificates.
	epochCertificates [][]byte
	// isDiskRestored is the input to Config.IsDiskRestored. Without it, a restore is one that the host cannot detect.
	isDiskRestored bool

	// executedCommits holds those since the last observation, which a crash does not erase if they are on the disk.
	executedCommits []executedCommit

	// isUnrecovered holds from a disk loss until the machine is ready, has its archive, and has
	// signed a round above every round that it signed before.
	isUnrecovered bool
	lossTime      time.Duration
	highestSigned epochRound

	// sendDelay is added to each message that the machine sends, and syncDelay to each of its fsyncs.
	sendDelay, syncDelay time.Duration
	// executionDelay is added to each commit that the machine executes.
	executionDelay time.Duration
	// siteDelay is added to the messages of a machine that is far from all others.
	siteDelay       time.Duration
	dispersalOutage dispersalOutage
	endpoint        endpoint
	egress, ingress networkInterface
	// cpuTime is the total of the CPU model, and maxStepTime is that of the longest Advance.
	cpuTime, maxStepTime time.Duration
}

// process is one incarnation. It does what the host of a replica must do.
type process struct {
	*replica.Replica
	machine     *machine
	incarnation uint64
	// requestCount is the number of ballots that the replica has requested.
	requestCount uint64
	startTime    time.Duration
	// clockOffset makes the monotonic clocks of processes unrelated.
	clockOffset time.Duration
	resumeTime  time.Duration
	// firstAnswerTime is the earliest time at which the model answers.
	firstAnswerTime time.Duration
	// hasTimedOut holds while the peers of a paused process consider it disconnected.
	hasTimedOut bool
	connected   []bool

	stages [replica.StageCount]*stageLoop
	// hasNewHighestRound is set once this process has signed above all earlier ones.
	hasNewHighestRound bool
	hasDetectedLoss    bool
	// hasFailedWrite is set by an injected failure, which the next Advance reports.
	hasFailedWrite bool
	observed       observation
	modelHost      *modelHost
}

func (m *machine) String() string { return fmt.Sprintf("replica %d (machine %d)", m.index, m.id) }

func (s *simulation) addMachine(index int, key ed25519.PrivateKey) *machine {
	added := &machine{id: len(s.machines), index: index, key: key, store: memstore.New()}
	added.limitBandwidth(s.parameters.bitsPerSecond)
	s.machines = append(s.machines, added)
	return added
}

func (s *simulation) listMachines(matches func(*machine) bool) []*machine {
	var machines []*machine
	for _, m := range s.machines {
		if matches(m) {
			machines = append(machines, m)
		}
	}
	return machines
}

func isHonestMember(m *machine) bool { return m.adversary == nil && !m.isRetired }

func isRunning(m *machine) bool { return m.process != nil }

func isReady(m *machine) bool { return isRunning(m) && m.process.IsReady() }

func (s *simulation) getClock(p *process) time.Duration { return s.now + p.clockOffset }

func (s *simulation) startMachine(m *machine) {
	if m.process != nil || m.isRetired {
		return
	}
	p := &process{
		machine: m, incarnation: s.random.Uint64(), startTime: s.now,
		clockOffset: s.drawDuration(0, time.Hour) - s.now, connected: make([]bool, s.getIndexCount()),
	}
	if m.adversary != nil && m.adversary.incarnation != 0 {
		p.incarnation = m.adversary.incarnation
	}
	consensusConfig := consensus.NewConfig(s.parameters.replicaCount, m.index)
	consensusConfig.GarbageDepth, consensusConfig.MinRoundInterval = s.parameters.garbageDepth, s.parameters.minRoundInterval
	consensusConfig.MinLeaderTimeout = s.parameters.leaderTimeout
	// A transferLagRecords of 0 selects the default, which no simulated run reaches.
	transferLagRecords := uint64(m.index % 2)
	if s.options.HasProductionTransfers {
		transferLagRecords = 0
	}
	if s.options.DisablesThrottling {
		consensusConfig.ThrottledRoundInterval = 0
	}
	var err error
	p.Replica, err = replica.Open(replica.Config{
		Cluster: s.config, Key: m.key, Incarnation: p.incarnation, Expiry: s.parameters.expiry, Consensus: consensusConfig,
		Ledger: ledger.Options{SnapshotInterval: s.parameters.snapshotInterval, IsSequential: true}, EpochCertificates: m.epochCertificates,
		ColdStartWait: s.parameters.coldStartWait, IsDiskRestored: m.isDiskRestored,
		Wake:           func(id replica.StageID) { s.wakeStage(p.stages[id], s.parameters.maxInputDelay/10) },
		GetNextRelease: func() timing.Release { return s.getNextRelease(p) },
		ObserveCommit: func(commit consensus.Commit) {
			s.signed.recordCommit(commit)
			m.executedCommits = append(m.executedCommits, executedCommit{p.GetLedger().GetCommitIndex(), p.GetLedger().GetLogSize(), commit.Blocks})
			p.stages[replica.ExecutorStage].inputCost += m.executionDelay
			for _, delivered := range commit.Blocks {
				p.stages[replica.ExecutorStage].inputCost += time.Duration(len(delivered.Items)) * executedItemCost
			}
		},
		TransferLagRecords: transferLagRecords,
	}, m.store, s.getClock(p))
	if err != nil {
		s.failCheck(CheckNoPanic, "%v cannot open its store: %v", m, err)
	}
	m.executedCommits = slices.DeleteFunc(m.executedCommits, func(commit executedCommit) bool { return commit.commitIndex >= p.GetLedger().GetCommitIndex() })
	s.traceEvent("%v starts at commit %d", m, p.GetLedger().GetCommitIndex())
	if p.GetLedger().IsImporting() {
		s.countCoverage(CoverageCrashInTransfer, 1)
	}
	m.process = p
	for id, stage := range p.GetStages() {
		p.stages[id] = &stageLoop{Stage: stage, id: replica.StageID(id), process: p}
		s.scheduleAdvance(p.stages[id], 0)
	}
	s.scheduleConnectionUpdate(50 * time.Millisecond)
}

// crashMachine ends the process, and keeps a random prefix of its unsynced writes.
func (s *simulation) crashMachine(m *machine) {
	p := m.process
	if p == nil {
		return
	}
	unsyncedCount := m.store.GetUnsyncedCount()
	keptCount := drawElement(s.random, []int{0, s.random.IntN(unsyncedCount + 1), unsyncedCount})
	s.traceEvent("%v crashes and keeps %d of %d unsynced batches", m, keptCount, unsyncedCount)
	if keptCount < unsyncedCount {
		s.countCoverage(CoverageLostWrites, 1)
	}
	s.countReplicaEvents(p)
	m.store.SetInjector(nil)
	m.store.Crash(keptCount)
	m.process = nil
	s.scheduleConnectionUpdate(drawElement(s.random, []time.Duration{10 * time.Millisecond, maxDetectionDelay}))
}

// replaceDisk gives a stopped machine an older or empty disk.
func (s *simulation) replaceDisk(m *machine, store *memstore.Store) {
	m.store, m.isUnrecovered, m.lossTime = store, true, s.now
}

func (s *simulation) countReplicaEvents(p *process) {
	counters := p.GetCounters()
	s.countCoverage(CoverageStateTransfer, int(counters.StateTransfers))
	s.countCoverage(CoverageRejectedResponse, int(counters.RejectedResponses))
	s.countCoverage(CoverageIncarnationConflict, int(counters.IncarnationConflicts))
	s.countCoverage(CoverageLeaderTimeout, int(counters.LeaderTimeouts))
}

// scheduleOnProcess runs run after delay and after any pause of p, unless p has ended.
func (s *simulation) scheduleOnProcess(p *process, delay time.Duration, run func()) {
	s.scheduleAfter(delay, func() { s.runOnProcess(p, run) })
}

func (s *simulation) runOnProcess(p *process, run func()) {
	switch {
	case p == nil || p.machine.process != p:
	case p.resumeTime > s.now:
		s.scheduleOnProcess(p, p.resumeTime-s.now, run)
	default:
		run()
	}
}

func (s *simulation) handleFailure(m *machine, err error) {
	if !errors.Is(err, memstore.ErrInjected) {
		s.failCheck(CheckNoPanic, "%v failed: %v", m, err)
	}
	s.countCoverage(CoverageStorageFailure, 1)
	s.restartMachine(m, s.drawOutage())
}

func (s *simulation) restartMachine(m *machine, outage time.Duration) {
	s.crashMachine(m)
	s.scheduleAfter(outage, func() { s.startMachine(m) })
}

func (s *simulation) performOutput(p *process, output replica.Output) {
	if !p.hasFailedWrite {
		s.observeProcess(p)
	}
	for _, attempt := range output.Attempts {
		p.requestCount++
		s.scheduleVote(p, attempt)
	}
	s.applyBallotRequests(p, output.Requests)
	for _, receipt := range output.Receipts {
		s.receiveReceipt(p.machine, receipt)
	}
}
