// Package backpressure decides how many attempts a node has room for.
//
// The measure is the time that the node needs to finish the ballots that it holds, at the rate at which it
// has been finishing them. A ballot passes two stages. The model produces a reply, and then the processors,
// disks and links turn that reply into an executed vote. Each stage has a window, and the room is what the
// fuller one has left. The ledger starts the claims of its waiting line as a quorum reports room.
//
// A rate shows only under load, and an admission cannot be undone. A node therefore calls its model for
// waiting claims too. A large endpoint proves itself with those early calls before any decision is due, and
// on a small one the claims are returned to their clients instead of expiring.
package backpressure

import (
	"math"
	"time"
)

const (
	// assumedVoteRate is the number of votes a second that any node completes, even on links of 10 Mbit/s.
	assumedVoteRate = 20
	// peakBallotCount is the number of claims in flight at peak load.
	peakBallotCount = 2000
	// The calls in flight may reach earlyCallFactor windows. At peak load that covers a whole burst.
	earlyCallFactor = 32
	// maxEarlyReplyBytes bounds the expected size of the replies to early calls, which stay in memory.
	maxEarlyReplyBytes = 256 << 20
	// While votes are slow, one report admits at most one part in overloadStepCount of the window of votes.
	overloadStepCount = 4
	// Votes that take saturatedVoteLatency under more than the peak load show that the processors are the limit.
	saturatedVoteLatency = 400 * time.Millisecond
)

// Backlog counts a node's first ballots.
type Backlog struct {
	// UnansweredCount admitted ballots await the model. UnexecutedCount adds those whose votes are under way.
	UnansweredCount, UnexecutedCount int
	// CallCount ballots await the model, admitted or not. EarlyCount have started and are not admitted.
	CallCount, EarlyCount int
	// OldestVoteAge is the time for which the oldest vote has been under way.
	OldestVoteAge time.Duration
}

// ModelBounds is what is known about the model's window apart from its rate of replies.
type ModelBounds struct {
	// InitialWindow is assumed to be served in time, unless replies under a higher load show otherwise.
	InitialWindow int
	// MaxWindow follows from a limit on concurrent calls, which shows sooner than the lower rate does.
	MaxWindow int
}

// Limits is what a Controller allows for a Backlog.
type Limits struct {
	// Room is the number of further attempts, and Window the total in the stage that limits them.
	Room, Window int
	// EarlyCallRoom is the number of further calls for waiting claims.
	EarlyCallRoom int
	// IsOverloaded holds from the return of a claim, or the certainty of one, until the waiting line has stayed empty for a while.
	IsOverloaded bool
	// ExtraCallLimit is the number of calls at the endpoint from which a hedge would delay other claims.
	ExtraCallLimit int
}

// Controller is not safe for concurrent use. All times are monotonic.
type Controller struct {
	timeout         time.Duration
	replies, votes  windowEstimator
	base            baseLatencyEstimator
	meanReplyBytes  int
	voteLatency     time.Duration
	overloadEndTime time.Duration
}

// NewController takes the time after which an attempt expires.
func NewController(timeout time.Duration) *Controller {
	return &Controller{timeout: timeout, replies: windowEstimator{timeout: timeout}, votes: windowEstimator{timeout: timeout}}
}

// RecordReply takes a first ballot that the model has answered, and the Backlog.CallCount at its start.
func (c *Controller) RecordReply(now, latency time.Duration, callCount, replyBytes int) {
	c.replies.recordCompletion(now, latency)
	c.base.recordReply(latency, c.getReplyTarget(), callCount)
	c.meanReplyBytes += (replyBytes - c.meanReplyBytes) / min(c.replies.completedCount, meanSampleCount)
}

// RecordVote takes a first ballot that the ledger has executed, latency after it had both its reply and its admission.
// One commit can execute the votes of many seconds, so the newest of them must not shorten the measured interval.
func (c *Controller) RecordVote(now, latency time.Duration) {
	c.voteLatency = max(latency, c.voteLatency-(now-c.votes.lastCompletionTime))
	c.votes.recordCompletion(now, c.voteLatency)
}

// RecordReturn takes a claim that has left the waiting line without an admission.
func (c *Controller) RecordReturn(now time.Duration) { c.overloadEndTime = now + c.timeout/4 }

// RecordWaitingClaims takes the length of the waiting line. Once votes queue, their rate is the capacity. A line
// that it cannot serve in time is then an overload before any return, and further claims would only slow the votes.
func (c *Controller) RecordWaitingClaims(now time.Duration, waitingCount int) {
	isTooLong := c.GetVoteLatency(now) >= c.timeout*3/40 && waitingCount > max(peakBallotCount, c.votes.computeWindow(now, c.timeout/5))
	if isTooLong || waitingCount > 0 && now < c.overloadEndTime {
		c.RecordReturn(now)
	}
}

// HasMeasuredModel reports whether the model has replied recently.
func (c *Controller) HasMeasuredModel(now time.Duration) bool { return c.replies.hasEstimate(now) }

// GetVoteLatency returns the usual time from a reply to the execution of its vote, or 0 on an idle node.
func (c *Controller) GetVoteLatency(now time.Duration) time.Duration {
	if !c.votes.hasEstimate(now) {
		return 0
	}
	return c.votes.meanLatency
}

// getReplyTarget leaves most of the timeout for a slow call and for a second ballot.
func (c *Controller) getReplyTarget() time.Duration {
	return c.base.latency + (c.timeout-c.base.latency)*2/5
}

// computeReplyWindow deducts half a standard deviation if the latencies vary, because the estimate is the
// highest of many samples.
func (c *Controller) computeReplyWindow(now time.Duration) int {
	window := c.replies.computeWindow(now, c.getReplyTarget())
	if c.replies.meanLatency > c.base.latency*5/4 {
		window -= int(math.Round(math.Sqrt(float64(window)) / 2))
	}
	return window
}

func (c *Controller) isSaturated(backlog Backlog) bool {
	return backlog.UnexecutedCount+backlog.EarlyCount > peakBallotCount*3/2 && c.votes.meanLatency >= saturatedVoteLatency
}

// ComputeLimits returns what the measurements allow at the time now.
func (c *Controller) ComputeLimits(now time.Duration, backlog Backlog, bounds ModelBounds) Limits {
	limits := Limits{IsOverloaded: now < c.overloadEndTime}
	replyWindow := max(1, min(c.computeReplyWindow(now), bounds.MaxWindow))
	queuingTime := c.timeout / 5
	if limits.IsOverloaded {
		queuingTime = c.timeout / 8
	}
	voteWindow := max(c.votes.computeWindow(now, c.replies.meanLatency+queuingTime), int(assumedVoteRate*c.timeout.Seconds()), 1)
	if !limits.IsOverloaded {
		if !c.HasMeasuredModel(now) || backlog.CallCount <= bounds.InitialWindow {
			replyWindow = max(replyWindow, bounds.InitialWindow)
		}
		// One burst at peak load may queue for longer, so that a slow machine takes it whole.
		voteWindow = max(voteWindow, bounds.InitialWindow, min(c.votes.computeWindow(now, c.timeout*13/20), peakBallotCount))
		earlyLimit := maxEarlyReplyBytes / max(1, c.meanReplyBytes)
		if c.isSaturated(backlog) {
			earlyLimit = min(earlyLimit, voteWindow)
		} else {
			limits.ExtraCallLimit = replyWindow
		}
		limits.EarlyCallRoom = max(0, min(earlyCallFactor*replyWindow-backlog.CallCount, earlyLimit-backlog.EarlyCount))
	}
	limits.Window = min(replyWindow, voteWindow)
	limits.Room = max(0, min(replyWindow-backlog.UnansweredCount, voteWindow-backlog.UnexecutedCount))
	if limits.IsOverloaded || max(backlog.OldestVoteAge, c.GetVoteLatency(now)) >= c.timeout/10 {
		// A long line would take all room at once. Its votes would then fill the links, and delay the next reports.
		limits.Room = min(limits.Room, (voteWindow+overloadStepCount-1)/overloadStepCount)
	}
	return limits
}
