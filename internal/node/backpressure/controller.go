// Package backpressure computes the number of further attempts for which a node reports capacity.
//
// A ballot passes two stages. The model produces a reply, and package voter supplies that stage's ModelCapacity. The processors,
// disks and links then turn the reply into an executed vote. Nobody declares their capacity, so this package measures it.
// The latency of the model limits neither stage. Late ballots count toward no limit, and are paced instead.
package backpressure

import (
	"math"
	"time"
)

const (
	// Unlimited is the capacity, and the rate, of a stage without a limit.
	Unlimited = math.MaxInt32

	rateHorizon = 5 * time.Second
	// Within rateHorizon, a node admits maxBurstCount attempts and up to growthFactor times as many as it has voted on.
	// That factor falls to 0 as the delay of its votes rises to queuingDelay.
	maxBurstCount, growthFactor = 2400, 2
	// A vote that takes queuingDelay shows that votes queue. Until none has for recoveryDuration, the node
	// lets them queue for maxVoteDelay, or those of one burst for maxBurstDelay unless it is overloaded.
	queuingDelay, recoveryDuration = 1250 * time.Millisecond, 5 * time.Second
	maxVoteDelay, maxBurstDelay    = 4 * time.Second, 20 * time.Second
	// Only the replies that are due within maxLookahead count, because a longer latency would multiply the error of the rate.
	maxLookahead = 3 * time.Second
	// Any node completes minVoteRate votes a second, even on links of 10 Mbit/s, and may hold those of 20 s.
	minVoteRate, minVoteWindow = 20, 400
	// Bulk attempts leave liveShare of the capacity for votes to live ones.
	liveShare = 0.25
	// A node is overloaded if the live claims of the admission queue need over maxQueueWait. Each client
	// key should then keep claims for overloadQueueWait in it.
	maxQueueWait, overloadQueueWait = 5 * time.Second, 2 * time.Second
)

// ModelCapacity is the capacity of a node's model endpoint.
type ModelCapacity struct {
	// AttemptCount is the number of further calls that would start soon enough. Bulk claims may use BulkAttemptCount of them.
	AttemptCount, BulkAttemptCount int
	CallsPerSecond                 float64
	// PendingCount ballots await the model on undecided claims or are in a call that is not late. A call takes MeanLatency.
	PendingCount int
	MeanLatency  time.Duration
}

// Backlog is a node's work outside its model.
type Backlog struct {
	// WaitingCount live claims are in the admission queue.
	WaitingCount int
	// VoteCount ballots have a reply and are not executed yet, the oldest of them for VoteDelay.
	// Neither covers the replies to late calls, of which the oldest has begun its dispersal LateVoteDelay ago.
	VoteCount                int
	VoteDelay, LateVoteDelay time.Duration
}

// Limits is what both stages allow.
type Limits struct {
	// AvailableCapacity is the number of further attempts, of which bulk claims may use AvailableBulkCapacity.
	AvailableCapacity, AvailableBulkCapacity int
	// AdmissionQueueLimit is the number of live claims that one client key should have in the admission queue.
	AdmissionQueueLimit int
	// IsAdmissionQueueTooLong asks for the early rejection of waiting claims, in an overload that exceeds any burst.
	IsAdmissionQueueTooLong bool
	// QueueDelay is Backlog.VoteDelay while the queue of votes drains, and otherwise 0.
	QueueDelay time.Duration
}

// Controller is deterministic, and not safe for concurrent use. All times are monotonic.
type Controller struct {
	admissions, votes               Meter
	queuingEndTime, overloadEndTime time.Duration
	late                            latePacer
}

// NewController returns the Controller of an idle node.
func NewController() *Controller {
	return &Controller{admissions: Meter{Horizon: rateHorizon}, votes: Meter{Horizon: rateHorizon}, late: latePacer{ballots: Meter{Horizon: lateRateHorizon}}}
}

// RecordAdmission takes an undecided attempt that needs the node's ballot.
func (c *Controller) RecordAdmission(now time.Duration) { c.admissions.AddEvents(now, 1) }

// RecordVote takes a ballot of the node that the ledger has executed, unless its call was late.
func (c *Controller) RecordVote(now time.Duration) { c.votes.AddEvents(now, 1) }

// ComputeLimits returns the limits at the time now.
func (c *Controller) ComputeLimits(now time.Duration, backlog Backlog, model ModelCapacity) Limits {
	if backlog.VoteDelay >= queuingDelay {
		c.queuingEndTime = now + recoveryDuration
	}
	growth := growthFactor * (1 - backlog.VoteDelay.Seconds()/queuingDelay.Seconds())
	window := maxBurstCount + growth*c.votes.GetCount(now)
	voteCapacity, rate := window-c.admissions.GetCount(now), window/rateHorizon.Seconds()
	if now < c.queuingEndTime {
		// By Little's law, this many ballots keep the node busy. While no vote queues, the rate is below the capacity.
		rate = max(minVoteRate, c.votes.GetRate(now)*(1+max(0, growth)))
		window = max(minVoteWindow, rate*(min(model.MeanLatency, maxLookahead)+maxVoteDelay).Seconds())
		if now >= c.overloadEndTime {
			window = max(window, min(maxBurstCount, rate*maxBurstDelay.Seconds()))
		}
		voteCapacity = window - float64(backlog.VoteCount) - float64(model.PendingCount)*maxLookahead.Seconds()/max(model.MeanLatency, maxLookahead).Seconds()
	}
	limits := Limits{
		AvailableCapacity: max(0, min(model.AttemptCount, int(voteCapacity))), AvailableBulkCapacity: max(0, min(model.BulkAttemptCount, int(voteCapacity-liveShare*window))),
		AdmissionQueueLimit: Unlimited,
	}
	if c.votes.GetCount(now) >= 1 {
		limits.QueueDelay = backlog.VoteDelay
	}
	rate = min(rate, model.CallsPerSecond)
	excessCount := backlog.WaitingCount - limits.AvailableCapacity
	if float64(excessCount) > rate*maxQueueWait.Seconds() || excessCount > 0 && now < c.overloadEndTime {
		c.overloadEndTime = now + recoveryDuration
	}
	if now < c.overloadEndTime {
		limits.AdmissionQueueLimit = limits.AvailableCapacity + int(math.Ceil(rate*overloadQueueWait.Seconds()))
		limits.IsAdmissionQueueTooLong = backlog.WaitingCount+backlog.VoteCount > maxBurstCount
	}
	return limits
}
