package backpressure

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	step    = 50 * time.Millisecond
	timeout = 20 * time.Second
)

// workload describes one node behind a waiting line, at rates that the client's simulation cannot reach. The
// node has a model with a log-normal latency, and then one queue that executes capacity votes per second.
type workload struct {
	capacity                func(now time.Duration) float64
	arrivalRate             float64
	medianLatency, duration time.Duration
	// consensusLatency delays each vote and each report.
	consensusLatency time.Duration
	replyBytes       int
	// Votes are counted from measureFrom. The mean delay omits those that were admitted before admittedFrom.
	measureFrom, admittedFrom time.Duration
}

type outcome struct {
	refusedCount   int
	votesPerSecond float64
	// meanDelay runs from the admission to the executed vote. maxDelay omits the model, and covers the whole run.
	maxDelay, meanDelay time.Duration
}

type ballot struct {
	arrivalTime, admissionTime, callTime, voteTime time.Duration
	callCount                                      int
	isAnswered, isReturned                         bool
}

func newConstant(value float64) func(time.Duration) float64 {
	return func(time.Duration) float64 { return value }
}

type simulatedNode struct {
	workload
	*Controller
	random           *rand.Rand
	now              time.Duration
	backlog          Backlog
	callsByReplyTime map[time.Duration][]*ballot
	line, votes      []*ballot
	admissionCount   int
	admissionLimits  map[time.Duration]int
	isLineTooLong    map[time.Duration]bool
}

func (n *simulatedNode) startCall(b *ballot) {
	n.backlog.CallCount++
	b.callTime, b.callCount = n.now, n.backlog.CallCount
	latency := time.Duration(float64(n.medianLatency) * min(math.Exp(0.6*n.random.NormFloat64()), 4, 16/n.medianLatency.Seconds()))
	replyTime := n.now + latency.Truncate(step) + step
	n.callsByReplyTime[replyTime] = append(n.callsByReplyTime[replyTime], b)
}

func (n *simulatedNode) queueVote(b *ballot) { b.voteTime, n.votes = n.now, append(n.votes, b) }

func (n *simulatedNode) finishCalls() {
	for _, b := range n.callsByReplyTime[n.now] {
		if b.isReturned {
			continue
		}
		n.backlog.CallCount--
		n.RecordReply(n.now, n.now-b.callTime, b.callCount, cmp.Or(n.replyBytes, 20_000))
		if b.isAnswered = true; b.admissionTime != 0 {
			n.backlog.UnansweredCount--
			n.queueVote(b)
		}
	}
	delete(n.callsByReplyTime, n.now)
}

// advanceLine admits and returns claims, and returns the number of the latter.
func (n *simulatedNode) advanceLine() (returnedCount int) {
	for ; len(n.line) > 0; n.line = n.line[1:] {
		b := n.line[0]
		hasRoom := n.admissionCount < n.admissionLimits[n.now-n.consensusLatency]
		waitTimeout := timeout * 2 / 5
		if n.isLineTooLong[n.now-n.consensusLatency] {
			waitTimeout = timeout / 10
		}
		if !hasRoom && n.now-b.arrivalTime < waitTimeout+n.consensusLatency {
			break
		}
		n.backlog.EarlyCount = max(0, n.backlog.EarlyCount-1)
		if b.isReturned = !hasRoom; b.isReturned {
			returnedCount++
			if n.RecordReturn(n.now); b.callTime != 0 && !b.isAnswered {
				n.backlog.CallCount--
			}
			continue
		}
		n.admissionCount++
		n.backlog.UnexecutedCount++
		if b.admissionTime = n.now; b.isAnswered {
			n.queueVote(b)
			continue
		}
		if n.backlog.UnansweredCount++; b.callTime == 0 {
			n.startCall(b)
		}
	}
	return returnedCount
}

func (w workload) simulateLoad() (result outcome) {
	w.consensusLatency, w.medianLatency = cmp.Or(w.consensusLatency, 200*time.Millisecond), cmp.Or(w.medianLatency, 2*time.Second)
	n := &simulatedNode{
		workload: w, Controller: NewController(timeout), random: rand.New(rand.NewPCG(1, 2)),
		callsByReplyTime: map[time.Duration][]*ballot{}, admissionLimits: map[time.Duration]int{}, isLineTooLong: map[time.Duration]bool{},
	}
	var limits Limits
	measuredCount, delayCount := 0, 0
	for n.now = step; n.now < w.duration; n.now += step {
		for range int(w.arrivalRate * step.Seconds()) {
			if limits.IsOverloaded && len(n.line) >= max(n.backlog.WaitingCount+limits.LineRoom, min(limits.Window/2, 256)) {
				result.refusedCount++
			} else {
				n.line = append(n.line, &ballot{arrivalTime: n.now})
			}
		}
		n.finishCalls()
		result.refusedCount += n.advanceLine()
		n.backlog.WaitingCount = len(n.line)
		for budget := int(w.capacity(n.now) * step.Seconds()); budget > 0 && len(n.votes) > 0 && n.now-n.votes[0].voteTime >= w.consensusLatency; budget-- {
			n.RecordVote(n.now, n.now-n.votes[0].voteTime, w.consensusLatency)
			n.backlog.UnexecutedCount--
			delay := n.now - n.votes[0].admissionTime
			if n.votes, result.maxDelay = n.votes[1:], max(result.maxDelay, n.now-n.votes[0].voteTime); n.now >= w.measureFrom {
				measuredCount++
				if n.now-delay >= w.admittedFrom {
					result.meanDelay, delayCount = result.meanDelay+delay, delayCount+1
				}
			}
		}
		limits = n.ComputeLimits(n.now, n.backlog, ModelBounds{InitialWindow: 6, MaxWindow: math.MaxInt, MedianLatency: w.medianLatency})
		n.admissionLimits[n.now], n.isLineTooLong[n.now] = n.admissionCount+limits.Room, limits.IsLineTooLong
		for range min(limits.EarlyCallRoom, len(n.line)-n.backlog.EarlyCount) {
			n.startCall(n.line[n.backlog.EarlyCount])
			n.backlog.EarlyCount++
		}
	}
	result.votesPerSecond = float64(measuredCount) / (w.duration - w.measureFrom).Seconds()
	result.meanDelay /= time.Duration(delayCount)
	return result
}

func TestOverloadKeepsGoodputAndBoundsDelay(t *testing.T) {
	for _, capacity := range []float64{40, 100, 300, 1000, 5000} {
		t.Run(fmt.Sprint(capacity), func(t *testing.T) {
			result := workload{capacity: newConstant(capacity), arrivalRate: 5 * capacity, measureFrom: 30 * time.Second, duration: time.Minute}.simulateLoad()
			require.Positive(t, result.refusedCount)
			require.Greater(t, result.votesPerSecond, 0.95*capacity)
			require.Less(t, result.maxDelay, 15*time.Second)
			require.Less(t, result.meanDelay.Seconds(), max(7.5, 1.05*assumedVoteRate*timeout.Seconds()/capacity))
		})
	}
}

// A busy node executes votes in bursts, at twice its mean rate while a queue drains.
func TestUnevenExecutionDoesNotInflateTheWindow(t *testing.T) {
	const meanCapacity = 3000
	result := workload{
		capacity:    func(now time.Duration) float64 { return float64(2 * meanCapacity * (now / time.Second % 2)) },
		arrivalRate: 5 * meanCapacity, consensusLatency: time.Second, measureFrom: 20 * time.Second, duration: 50 * time.Second,
	}.simulateLoad()
	require.Greater(t, result.votesPerSecond, 0.95*meanCapacity)
	require.Less(t, result.meanDelay, 9*time.Second)
}

func TestWindowFollowsAChangeOfCapacity(t *testing.T) {
	for _, capacities := range [][2]float64{{500, 4000}, {4000, 500}} {
		result := workload{
			capacity:    func(now time.Duration) float64 { return capacities[min(1, now/(20*time.Second))] },
			arrivalRate: 6000, measureFrom: 50 * time.Second, admittedFrom: 30 * time.Second, duration: 70 * time.Second,
		}.simulateLoad()
		require.Greater(t, result.votesPerSecond, 0.95*capacities[1])
		require.Less(t, result.meanDelay, 8*time.Second)
	}
}

// The model is idle during the fault, so its rate says nothing about its capacity.
func TestFullRateReturnsSoonAfterAFault(t *testing.T) {
	const capacity, faultStartTime, faultEndTime = 1200, 10 * time.Second, 35 * time.Second
	for _, faultCapacity := range []float64{0, 100} {
		result := workload{
			capacity: func(now time.Duration) float64 {
				if now >= faultStartTime && now < faultEndTime {
					return faultCapacity
				}
				return capacity
			},
			arrivalRate: 3 * capacity, consensusLatency: 700 * time.Millisecond, measureFrom: faultEndTime, duration: faultEndTime + 20*time.Second,
		}.simulateLoad()
		require.Greater(t, result.votesPerSecond, 0.75*capacity)
	}
}

func TestLoadWithinCapacityIsNeverRefused(t *testing.T) {
	// The queue of each stall drains before the next one.
	newStalls := func(now time.Duration) float64 {
		if now%(10*time.Second) > 8500*time.Millisecond {
			return 0
		}
		return 5200
	}
	for name, load := range map[string]workload{
		"cold start near capacity":      {capacity: newConstant(5000), arrivalRate: 4800},
		"cold start with short replies": {capacity: newConstant(10_500), arrivalRate: 10_000, replyBytes: 200, consensusLatency: 800 * time.Millisecond},
		"cold start with slow rounds":   {capacity: newConstant(4200), arrivalRate: 4000, consensusLatency: 800 * time.Millisecond},
		"60,000 in flight":              {capacity: newConstant(10_500), arrivalRate: 10_000, replyBytes: 200, medianLatency: 5 * time.Second},
		"stalls near capacity":          {capacity: newStalls, arrivalRate: 4000, consensusLatency: 500 * time.Millisecond},
		"slow models":                   {capacity: newConstant(5000), arrivalRate: 1500, medianLatency: 8 * time.Second},
	} {
		load.duration = 40 * time.Second
		t.Run(name, func(t *testing.T) { require.Zero(t, load.simulateLoad().refusedCount) })
	}
}

func TestLateVotesWithdrawTheAssumedWindowBeforeAnyReturn(t *testing.T) {
	for age, expectedRoom := range map[time.Duration]int{time.Second: 280, 10 * time.Second: 100, 15 * time.Second: 0} {
		controller := NewController(timeout)
		for range 1000 {
			controller.RecordReply(age, time.Second, 1000, 0)
		}
		backlog := Backlog{UnexecutedCount: 100, OldestVoteAge: age}
		require.Equal(t, expectedRoom, controller.ComputeLimits(age, backlog, ModelBounds{InitialWindow: 6, MaxWindow: math.MaxInt}).Room)
	}
}

func TestSlowdownEndsTheRoomBeforeTheRateEstimateFalls(t *testing.T) {
	for votesPerSecond, expectsRoom := range map[time.Duration]bool{8: false, 100: true} {
		controller, now := NewController(timeout), time.Duration(0)
		for ; now < 10*time.Second; now += time.Second / 300 {
			controller.RecordReply(now, 3*time.Second, 900, 20_000)
			controller.RecordVote(now, 100*time.Millisecond, 50*time.Millisecond)
		}
		slowdownTime := now
		for ; now < slowdownTime+3*time.Second; now += time.Second / votesPerSecond {
			controller.RecordVote(now, now-slowdownTime, 50*time.Millisecond)
		}
		backlog := Backlog{UnexecutedCount: 600, OldestVoteAge: now - slowdownTime}
		limits := controller.ComputeLimits(now, backlog, ModelBounds{MaxWindow: math.MaxInt, MedianLatency: 3 * time.Second})
		require.Equal(t, expectsRoom, limits.Room > 0, "%d votes a second", votesPerSecond)
	}
}
