package clustersim

import (
	"time"

	"github.com/lorvane/quorate/internal/sim/memstore"
)

// faultKinds is indexed by the bits of parameters.faultMask.
var faultKinds = []func(*simulation){
	(*simulation).injectCrash,
	(*simulation).injectStorageFailure,
	(*simulation).injectTransferFailure,
	(*simulation).injectFullRestart,
	(*simulation).injectPause,
	(*simulation).injectWipe,
	(*simulation).injectRollback,
	(*simulation).injectRollback,
	(*simulation).injectPartition,
	(*simulation).injectIsolation,
	(*simulation).injectNetworkDegradation,
	(*simulation).requestReplacement,
	(*simulation).requestPolicyChange,
	(*simulation).requestReinstatement,
	(*simulation).requestWaiverChange,
	(*simulation).requestWaiverChange,
	(*simulation).injectLongOutage,
	(*simulation).injectModelOutage,
}

func (s *simulation) scheduleFault() {
	var enabled []func(*simulation)
	for index, kind := range faultKinds {
		if s.parameters.faultMask>>index&1 != 0 {
			enabled = append(enabled, kind)
		}
	}
	var injectNext func()
	injectNext = func() {
		s.scheduleAfter(s.drawDuration(0, 2*s.parameters.meanFaultInterval), func() {
			if !s.isHealed && len(enabled) > 0 {
				drawElement(s.random, enabled)(s)
				injectNext()
			}
		})
	}
	injectNext()
}

func (s *simulation) drawOutage() time.Duration {
	return s.drawDuration(0, drawElement(s.random, []time.Duration{100 * time.Millisecond, time.Second, 8 * time.Second}))
}

// drawMachine returns nil if no machine matches.
func (s *simulation) drawMachine(matches func(*machine) bool) *machine {
	if machines := s.listMachines(matches); len(machines) > 0 {
		return drawElement(s.random, machines)
	}
	return nil
}

// drawVictim prefers a machine that is not ready, because recovery has the most states.
func (s *simulation) drawVictim() *machine {
	if m := s.drawMachine(func(m *machine) bool { return isRunning(m) && !m.process.IsReady() }); m != nil && s.drawChance(0.4) {
		return m
	}
	return s.drawMachine(isRunning)
}

func (s *simulation) injectCrash() {
	if m := s.drawVictim(); m != nil {
		s.restartMachine(m, s.drawOutage())
	}
}

// injectLongOutage stops a machine until the tallies that lack its ballots have left memory.
func (s *simulation) injectLongOutage() {
	if m := s.drawVictim(); m != nil && len(s.listMachines(isReady)) > s.getQuorum() {
		s.restartMachine(m, s.drawDuration(s.parameters.expiry, 4*s.parameters.expiry))
	}
}

// injectModelOutage delays the answers of up to f machines, which keep ordering.
func (s *simulation) injectModelOutage() {
	for range 1 + s.random.IntN(s.getFaultLimit()) {
		if m := s.drawMachine(isRunning); m != nil {
			m.process.firstAnswerTime = s.now + s.drawDuration(0, 2*s.parameters.expiry)
			s.traceEvent("the model of %v is down until %v", m, m.process.firstAnswerTime)
		}
	}
}

// injectStorageFailure crashes a process between two writes of one step.
func (s *simulation) injectStorageFailure() {
	if m := s.drawVictim(); m != nil {
		s.failWrite(m, s.random.IntN(100), func() bool { return true })
	}
}

// injectTransferFailure makes a write fail in the next state transfer of any machine.
func (s *simulation) injectTransferFailure() {
	for _, m := range s.machines {
		s.failWrite(m, s.random.IntN(3), func() bool { return isRunning(m) && m.process.GetLedger().IsImporting() })
	}
}

// failWrite lets skippedCount of the writes for which isCounted holds succeed, and fails the next.
func (s *simulation) failWrite(m *machine, skippedCount int, isCounted func() bool) {
	fault := drawElement(s.random, []memstore.Fault{memstore.FailWithoutEffect, memstore.FailAfterEffect})
	m.store.SetInjector(func(memstore.Operation) memstore.Fault {
		if s.isHealed || !isRunning(m) || !isCounted() {
			return memstore.NoFault
		}
		if skippedCount--; skippedCount >= 0 {
			return memstore.NoFault
		}
		m.process.hasFailedWrite = true
		return fault
	})
}

func (s *simulation) injectFullRestart() {
	if !s.drawChance(0.3) {
		return
	}
	s.countCoverage(CoverageFullRestart, 1)
	for _, m := range s.listMachines(isRunning) {
		s.restartMachine(m, s.drawDuration(0, time.Second))
	}
}

func (s *simulation) injectPause() {
	if m := s.drawVictim(); m != nil {
		m.process.resumeTime = max(m.process.resumeTime, s.now+s.drawOutage())
		s.traceEvent("%v pauses until %v", m, m.process.resumeTime)
	}
}

// canBecomeFaulty reports whether the fault bound allows the replica at index to lose its state.
func (s *simulation) canBecomeFaulty(index int) bool {
	return s.toleratesFaults(1<<index, s.admin.change)
}

func (s *simulation) drawDiskLossVictim() *machine {
	return s.drawMachine(func(m *machine) bool { return !m.isRetired && s.canBecomeFaulty(m.index) })
}

func (s *simulation) injectWipe() {
	if m := s.drawDiskLossVictim(); m != nil {
		s.wipeMachine(m, s.drawOutage())
	}
}

func (s *simulation) wipeMachine(m *machine, outage time.Duration) {
	s.traceEvent("%v is wiped", m)
	s.countCoverage(CoverageWipe, 1)
	s.restartMachine(m, outage)
	s.replaceDisk(m, memstore.New())
}

// injectRollback copies a disk and restores the copy later. Half of the time it first confines the
// machine to one peer and then cuts off that peer, so that recovery cannot detect the rollback.
func (s *simulation) injectRollback() {
	m := s.drawDiskLossVictim()
	if m == nil {
		return
	}
	backup := m.store.Clone()
	backup.Crash(s.random.IntN(backup.GetUnsyncedCount() + 1))
	trusted, isHidden, delay := drawElement(s.random, s.machines), s.drawChance(0.5), s.drawOutage()
	if isHidden {
		s.partitionNetwork(func(other *machine) bool { return other == m || other == trusted }, true)
		delay = s.drawDuration(0, 2*s.parameters.minRoundInterval)
	}
	s.scheduleAfter(delay, func() {
		if s.isHealed || m.isRetired || !s.canBecomeFaulty(m.index) {
			return
		}
		s.traceEvent("%v is rolled back by %v", m, delay)
		s.countCoverage(CoverageRollback, 1)
		s.restartMachine(m, s.drawOutage()/4)
		s.replaceDisk(m, backup)
		if isHidden {
			s.partitionNetwork(func(other *machine) bool { return other == trusted }, false)
		}
	})
	if isHidden {
		s.scheduleAfter(delay+s.drawOutage(), s.healPartition)
	}
}

// injectPartition halves the honest machines and puts twins on opposite sides, which is the split
// that would fork the log if two quorums could share no honest replica.
func (s *simulation) injectPartition() {
	isOnFirstSide := map[*machine]bool{}
	honest := s.listMachines(func(m *machine) bool { return m.adversary == nil })
	for _, index := range s.random.Perm(len(honest))[:len(honest)/2+s.random.IntN(2)] {
		isOnFirstSide[honest[index]] = true
	}
	for _, m := range s.machines[:s.parameters.replicaCount] {
		isOnFirstSide[m] = isOnFirstSide[m] || m.adversary != nil
	}
	s.partitionNetwork(func(m *machine) bool { return isOnFirstSide[m] }, s.drawChance(0.2))
	s.scheduleAfter(s.drawOutage(), s.healPartition)
}

// injectIsolation cuts off up to f machines, for long enough that the others prune their rounds.
func (s *simulation) injectIsolation() {
	isIsolated, isInverted := map[*machine]bool{}, s.drawChance(0.5)
	for range 1 + s.random.IntN(s.getFaultLimit()) {
		isIsolated[drawElement(s.random, s.machines)] = true
	}
	s.partitionNetwork(func(m *machine) bool { return isIsolated[m] != isInverted }, s.drawChance(0.3))
	s.scheduleAfter(s.drawDuration(time.Second, 10*time.Second), s.healPartition)
}

func (s *simulation) injectNetworkDegradation() {
	s.network.lossRate = drawElement(s.random, []float64{0, 0, 0.01, 0.1, 0.3})
	s.network.extraDelay = drawElement(s.random, []time.Duration{0, 0, 100 * time.Millisecond, time.Second})
	s.network.isReordering = s.drawChance(0.5)
	s.traceEvent("loss rate %v, extra delay %v, reordering %v", s.network.lossRate, s.network.extraDelay, s.network.isReordering)
}
