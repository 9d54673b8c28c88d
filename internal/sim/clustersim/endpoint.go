package clustersim

import (
	"errors"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/core/voting"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/node/voter"
)

// These coverage points need Options.HasModelEndpoints.
const (
	CoverageRetriedCall CoveragePoint = "retried-call"
	CoverageOpenCircuit CoveragePoint = "open-circuit"
	CoverageBehind      CoveragePoint = "behind"
)

const errorLatency, healthCheckLatency = 20 * time.Millisecond, 200 * time.Millisecond

// endpointFault is how an endpoint fails its calls.
type endpointFault int

const (
	failWithOutage endpointFault = iota
	failWithWrongKey
	// failWithRateLimit asks for a delay until the end of the fault, as a quota by the minute does.
	failWithRateLimit
	failByHanging
	endpointFaultCount
)

// endpoint is the model server of one machine. It fails the share failureRate of its calls until faultEndTime.
type endpoint struct {
	fault        endpointFault
	failureRate  float64
	faultEndTime time.Duration
}

// modelHost runs the production voter.Queue of one process.
type modelHost struct {
	queue *voter.Queue
	// replies holds what the model will answer on each owed ballot.
	replies  map[claim.Digest]pendingReply
	wakeTime time.Duration
}

type pendingReply struct {
	latency  time.Duration
	castVote func()
}

func (s *simulation) getModelHost(p *process) *modelHost {
	if p.modelHost == nil {
		p.modelHost = &modelHost{queue: voter.NewQueue(s.random.Uint64(), s.parameters.expiry), replies: map[claim.Digest]pendingReply{}}
	}
	return p.modelHost
}

// requestReply runs castVote after a successful model call of latency.
func (s *simulation) requestReply(p *process, attempt *ledger.Attempt, latency time.Duration, castVote func()) {
	if !s.options.HasModelEndpoints {
		s.scheduleOnProcess(p, latency, castVote)
		return
	}
	host := s.getModelHost(p)
	host.replies[attempt.Subject] = pendingReply{latency, castVote}
	host.queue.AddAttempt(s.getClock(p), attempt, 0)
}

// applyBallotRequests follows the calls of requestReply for requests.Attempts.
func (s *simulation) applyBallotRequests(p *process, requests voting.Requests) {
	if !s.options.HasModelEndpoints {
		return
	}
	host := s.getModelHost(p)
	for _, subject := range requests.Closed {
		host.queue.RemoveSubject(subject)
	}
	for _, subject := range requests.Decided {
		host.queue.MarkDecided(subject)
	}
	s.advanceQueue(p)
}

func (s *simulation) advanceQueue(p *process) {
	host, now := p.modelHost, s.getClock(p)
	effects := host.queue.Advance(now)
	for _, call := range effects.Started {
		s.serveCall(p, call)
	}
	if effects.WakeTime < host.wakeTime || now >= host.wakeTime {
		host.wakeTime = effects.WakeTime
		s.scheduleOnProcess(p, host.wakeTime-now, func() { s.advanceQueue(p) })
	}
}

// serveCall also answers a call that the queue has canceled meanwhile.
func (s *simulation) serveCall(p *process, call voter.Call) {
	host, server := p.modelHost, p.machine.endpoint
	reply := pendingReply{latency: healthCheckLatency}
	if call.Attempt != nil {
		reply = host.replies[call.Attempt.Subject]
	}
	if call.IsRetry {
		s.countCoverage(CoverageRetriedCall, 1)
	}
	err := call.Failure
	if err == nil && s.now < server.faultEndTime && s.drawChance(server.failureRate) {
		failure := &model.EndpointError{Cause: errors.New("simulated fault"), IsTransient: server.fault != failWithWrongKey}
		if reply.latency, err = errorLatency, failure; server.fault == failWithRateLimit {
			failure.IsRateLimited, failure.RetryAfter = true, server.faultEndTime-s.now
		} else if server.fault == failByHanging {
			return
		}
	}
	s.scheduleOnProcess(p, reply.latency, func() {
		if isBallot := host.queue.FinishCall(s.getClock(p), call.ID, &voter.Evaluation{Cause: err}); isBallot && err != nil {
			s.failCheck(CheckValidity, "%v abstains on %s because of a fault of its endpoint", p.machine, call.Attempt.Claim.ID)
		} else if isBallot {
			reply.castVote()
		}
		s.advanceQueue(p)
	})
}

// addModelState completes state as a node's voter does.
func (s *simulation) addModelState(p *process, state replica.HostState) replica.HostState {
	if !s.options.HasModelEndpoints {
		return state
	}
	current := s.getModelHost(p).queue.GetState(s.getClock(p))
	state.AvailableCapacity = &voting.AvailableCapacity{AttemptCount: current.AttemptCount, BulkAttemptCount: current.BulkAttemptCount, RequestCount: p.requestCount}
	if state.IsModelUnavailable = current.Outage != nil; state.IsModelUnavailable {
		s.countCoverage(CoverageOpenCircuit, 1)
	}
	if state.IsBehind = current.QueueDelay > p.GetLedger().GetPolicy().GetAnswerWindow(); state.IsBehind {
		s.countCoverage(CoverageBehind, 1)
	}
	return state
}

// scheduleEndpointFaults makes random groups of endpoints fail, at most until the cluster heals.
func (s *simulation) scheduleEndpointFaults() {
	if !s.options.HasModelEndpoints {
		return
	}
	const faultCount = 3
	for range faultCount {
		delay, share := s.drawDuration(0, s.parameters.faultDuration), drawElement(s.random, []float64{0.3, 1})
		faulty := endpoint{
			fault: endpointFault(s.random.IntN(int(endpointFaultCount))), failureRate: drawElement(s.random, []float64{0.5, 1}),
			faultEndTime: s.now + s.drawDuration(delay, s.parameters.faultDuration),
		}
		s.scheduleAfter(delay, func() {
			for _, m := range s.machines {
				if s.drawChance(share) {
					s.traceEvent("the endpoint of %v has the fault %+v", m, faulty)
					m.endpoint = faulty
				}
			}
		})
	}
}
