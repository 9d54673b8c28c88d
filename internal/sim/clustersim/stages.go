package clustersim

import (
	"time"

	"github.com/lorvane/quorate/internal/core/replica"
)

// stageLoop runs one stage of a process on a processor of its own, as the node does.
type stageLoop struct {
	replica.Stage
	id      replica.StageID
	process *process
	// isBusy holds while the stage computes or syncs an output.
	isBusy bool
	// hasInput is set by an input that arrives meanwhile.
	hasInput bool
	// inputCost is the CPU time of the inputs and commits since the end of the last Advance.
	inputCost time.Duration
	// timerTime is the time of the earliest scheduled Advance, or 0.
	timerTime time.Duration
}

// scheduleAdvance ensures an Advance within delay.
func (s *simulation) scheduleAdvance(loop *stageLoop, delay time.Duration) {
	timerTime := s.now + max(delay, 10*time.Microsecond)
	if loop.isBusy || loop.timerTime != 0 && loop.timerTime <= timerTime {
		return
	}
	loop.timerTime = timerTime
	s.scheduleOnProcess(loop.process, timerTime-s.now, func() {
		if loop.timerTime == timerTime {
			s.advanceStage(loop)
		}
	})
}

// wakeStage schedules the Advance that follows an input. The delay batches some inputs.
func (s *simulation) wakeStage(loop *stageLoop, maxDelay time.Duration) {
	loop.hasInput = loop.isBusy
	s.scheduleAdvance(loop, s.drawDuration(0, maxDelay))
}

// notifyInput follows a call of the replica by its host.
func (s *simulation) notifyInput(p *process) {
	s.wakeStage(p.stages[replica.OrdererStage], s.parameters.maxInputDelay)
	s.wakeStage(p.stages[replica.ExecutorStage], s.parameters.maxInputDelay)
}

// drawStall returns the rare delay by which the seed lets one stage fall behind the others.
func (s *simulation) drawStall() time.Duration {
	if s.isHealed || !s.drawChance(0.005) {
		return 0
	}
	return s.drawDuration(0, 500*time.Millisecond)
}

func (s *simulation) advanceStage(loop *stageLoop) {
	p, isExecutor := loop.process, loop.id == replica.ExecutorStage
	if loop.timerTime = 0; isExecutor {
		p.SetHostState(s.addModelState(p, s.buildHostState(p)))
	}
	var output replica.Output
	var err error
	cost := s.measureSignatures(func() { output, err = loop.Advance(s.getClock(p)) })
	cost += loop.inputCost
	for _, message := range output.Messages {
		cost += messageCost + time.Duration(message.Content.SizeVT())*byteCost
	}
	loop.inputCost, p.machine.cpuTime, p.machine.maxStepTime = 0, p.machine.cpuTime+cost, max(p.machine.maxStepTime, cost)
	if err != nil {
		s.handleFailure(p.machine, err)
		return
	}
	if p.HasLostState() && !p.hasDetectedLoss {
		p.hasDetectedLoss = true
		s.countCoverage(CoverageDetectedLoss, 1)
		s.traceEvent("%v detects lost state", p.machine)
	}
	if output.UnsyncedStore != nil {
		cost += p.machine.syncDelay + s.drawDuration(0, s.parameters.maxSyncDelay) + s.drawStall()
	} else if isExecutor && s.parameters.stallsExecutors {
		cost += s.drawStall()
	}
	loop.isBusy = true
	s.scheduleOnProcess(p, cost, func() { s.completeOutput(loop, output) })
}

func (s *simulation) completeOutput(loop *stageLoop, output replica.Output) {
	p := loop.process
	// Messages are delivered by later events, so no peer acts before observeProcess.
	err := output.SyncAndSend(func(message replica.Message) {
		s.observeMessage(p, message.Content)
		s.sendMessage(p, message)
	})
	if err != nil {
		s.handleFailure(p.machine, err)
		return
	}
	if loop.isBusy = false; loop.id == replica.ExecutorStage {
		s.performOutput(p, output)
	}
	if loop.hasInput {
		output.Deadline = 0
	}
	loop.hasInput = false
	s.scheduleAdvance(loop, output.Deadline-s.getClock(p))
}
