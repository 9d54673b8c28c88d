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
//
// In an overload the clients keep the line short. Only a stage that queues has shown its capacity. The line
// keeps probing any other stage, because waiting claims can still be returned.
//
// Every replica must vote on what a quorum admits. A node whose endpoint is saturated therefore limits its room
// to that of slower replicas, but not below ComputeMinRoom.
package backpressure

import (
	"math"
	"time"
)

const (
	// assumedVoteRate is the number of votes a second that any node completes, even on links of 10 Mbit/s.
	assumedVoteRate = 20
	// maxBurstCount covers a burst at peak load, and the claims that arrive until a slow machine has finished it.
	maxBurstCount = 2400
	// minDispersalLimit lets a node with a low estimate of its rate of votes fill its batches.
	minDispersalLimit = 512
	// minQueuingWindow holds the queue that arises by chance on a small endpoint below its capacity.
	minQueuingWindow = 40
	// A reply is an outlier if the calls in flight at its start exceed outlierFactor times the replies during its latency.
	outlierFactor = 4
	// The calls in flight may reach earlyCallFactor windows. At peak load that covers a whole burst.
	earlyCallFactor = 32
	// maxEarlyReplyBytes bounds the expected size of the replies to early calls, which stay in memory.
	maxEarlyReplyBytes = 256 << 20
	// The base latency of votes rises by one part in baseDriftDivisor of the elapsed time, up to that of distant sites.
	baseDriftDivisor   = 500
	maxBaseVoteLatency = 750 * time.Millisecond
	// Votes that take saturatedVoteLatency under more than the peak load show that the processors are the limit.
	saturatedVoteLatency = 400 * time.Millisecond
)

// Backlog counts a node's first ballots.
type Backlog struct {
	// WaitingCount claims are in the waiting line.
	WaitingCount int
	// UnansweredCount admitted ballots await the model. UnexecutedCount adds those whose votes are under way.
	UnansweredCount, UnexecutedCount int
	// CallCount ballots await the model, admitted or not. EarlyCount have started and are not admitted.
	CallCount, EarlyCount int
	// OldestVoteAge is the time for which the oldest vote has been under way.
	OldestVoteAge time.Duration
}

func (b Backlog) countVotes() int { return b.UnexecutedCount - b.UnansweredCount }

// ModelBounds is what is known about the model's window apart from its rate of replies.
type ModelBounds struct {
	// InitialWindow is assumed to be served in time, unless replies under a higher load show otherwise.
	InitialWindow int
	// MaxWindow follows from a limit on concurrent calls, which shows sooner than the lower rate does.
	MaxWindow int
	// MedianLatency excludes the wait for a slot in the node.
	MedianLatency time.Duration
	// IsQueuing is true while calls wait for a slot, in the node or at the endpoint.
	IsQueuing bool
}

// Limits is what a Controller allows for a Backlog.
type Limits struct {
	// Room is the number of further attempts, and Window the total in the stage that limits them.
	Room, Window int
	// EarlyCallRoom is the number of further calls for waiting claims.
	EarlyCallRoom int
	// IsOverloaded holds from the return of a claim, or the certainty of one, until nothing has queued for a while.
	// The waiting line should then take only LineRoom further claims.
	IsOverloaded bool
	LineRoom     int
	// IsLineTooLong asks for the early return of waiting claims, because their votes would be late.
	IsLineTooLong bool
	// ExtraCallLimit is the number of calls at the endpoint from which a hedge would delay other claims.
	ExtraCallLimit int
	// DispersalLimit is a number of concurrent dispersals that keeps the processors, disks and links busy. It applies only while votes queue.
	DispersalLimit int
}

// Controller is not safe for concurrent use. All times are monotonic.
type Controller struct {
	timeout                          time.Duration
	replies, votes                   windowEstimator
	base                             baseLatencyEstimator
	meanReplyBytes                   int
	overloadEndTime, lastVoteLatency time.Duration
	// base revises its latency after replies beyond getReplyTarget, and queuingBase after those beyond getQueuingTarget.
	queuingBase baseLatencyEstimator
	// lastTimelyReplyTime is that of the latest reply within getReplyTarget.
	lastTimelyReplyTime time.Duration
	// baseVoteLatency is the mean latency of votes without a queue, which depends on the distance between the nodes.
	baseVoteLatency time.Duration
	// burstVoteLimit is the number of votes that may queue for most of the timeout.
	burstVoteLimit float64
	throttle       throttle
}

// NewController takes the time after which an attempt expires.
func NewController(timeout time.Duration) *Controller {
	return &Controller{timeout: timeout, replies: windowEstimator{timeout: timeout}, votes: windowEstimator{timeout: timeout}, baseVoteLatency: maxBaseVoteLatency}
}

// RecordReply takes a first ballot that the model has answered, and the Backlog.CallCount at its start.
func (c *Controller) RecordReply(now, latency time.Duration, callCount, replyBytes int) {
	c.replies.recordCompletion(now, latency, 0)
	c.meanReplyBytes += (replyBytes - c.meanReplyBytes) / min(c.replies.completedCount, meanSampleCount)
	// About callCount calls complete during a typical one, with or without a queue. A window that followed the
	// latency of a much faster outlier would hold too few of the other calls to sustain their rate.
	if outlierFactor*c.replies.countCompletionsAfter(now-latency-historyResolution) < callCount {
		return
	}
	if latency <= c.getReplyTarget() {
		c.lastTimelyReplyTime = now
	}
	c.base.recordReply(latency, c.getReplyTarget(), callCount, 1)
	// Replies often exceed the lower target by chance, so its revision needs a whole moving average of them.
	c.queuingBase.recordReply(latency, c.getQueuingTarget(), callCount, meanSampleCount)
}

// RecordVote takes a first ballot that the ledger has executed, latency after it had both its reply and its admission.
// orderingLatency is the part of that after the dispersal.
// An overload withdraws burstVoteLimit at half the rate of votes, so that other client keys keep their turns.
func (c *Controller) RecordVote(now, latency, orderingLatency time.Duration) {
	limit, baseIncrease, minInterval := float64(maxBurstCount), (now-c.votes.lastCompletionTime)/baseDriftDivisor, time.Duration(0)
	if now < c.overloadEndTime {
		limit, baseIncrease = c.burstVoteLimit-0.5, 0
	}
	if c.isAtCapacity(now, &c.votes) {
		// A busy node alternates between replies and votes, so a short interval would overstate the rate.
		minInterval = c.timeout / 5
	}
	c.votes.recordCompletion(now, latency, minInterval)
	c.lastVoteLatency, c.baseVoteLatency = latency, min(c.baseVoteLatency+baseIncrease, c.votes.meanLatency, maxBaseVoteLatency)
	// The queue grows gradually, because the slow replies to the first claims of a burst must still pass it before their expiry.
	// It leaves time to order a claim, the report that admits it, and its certificate.
	c.burstVoteLimit = min(limit, float64(c.votes.computeWindow(now, min(c.timeout*9/20+latency, c.timeout*3/4-3*orderingLatency))))
}

// RecordReturn takes a claim that has left the waiting line without an admission.
func (c *Controller) RecordReturn(now time.Duration) { c.overloadEndTime = now + c.timeout/4 }

// HasMeasuredModel reports whether the model has replied recently.
func (c *Controller) HasMeasuredModel(now time.Duration) bool { return c.replies.hasEstimate(now) }

// GetVoteLatency returns the usual time from a reply to the execution of its vote, or 0 on an idle node.
func (c *Controller) GetVoteLatency(now time.Duration) time.Duration {
	if !c.votes.hasEstimate(now) {
		return 0
	}
	return c.votes.meanLatency
}

func (c *Controller) getBaseLatency() time.Duration {
	return max(c.base.latency, c.queuingBase.latency)
}

// getReplyTarget leaves most of the timeout for a slow call and for a second ballot.
func (c *Controller) getReplyTarget() time.Duration {
	return c.getBaseLatency() + (c.timeout-c.getBaseLatency())*2/5
}

// getQueuingTarget returns the lower target latency that applies while ModelBounds.IsQueuing is true.
func (c *Controller) getQueuingTarget() time.Duration {
	return max(c.timeout/6, c.getBaseLatency()+(c.timeout-c.getBaseLatency())/14)
}

// computeReplyWindow deducts half a standard deviation if the latencies vary, because the estimate is the
// highest of many samples.
func (c *Controller) computeReplyWindow(now time.Duration, isQueuing bool) int {
	window := c.replies.computeWindow(now, c.getReplyTarget())
	// A queue must drain in time if the endpoint becomes three times slower. If every reply stays late although
	// the window is that small, the cause is a slower model and no queue.
	if isQueuing && now-c.lastTimelyReplyTime < c.timeout*3/4 {
		window = min(window, max(minQueuingWindow, c.replies.computeWindow(now, c.getQueuingTarget())))
	}
	if c.replies.meanLatency > c.getBaseLatency()*5/4 {
		window -= int(math.Round(math.Sqrt(float64(window)) / 2))
	}
	return window
}

// detectQueues updates the state that depends on backlog. An empty stage has no queue, however late its last ballots were.
func (c *Controller) detectQueues(now time.Duration, backlog Backlog) (voteLatency time.Duration, isLineTooLong bool) {
	if backlog.countVotes() > 0 {
		voteLatency = max(backlog.OldestVoteAge, min(c.lastVoteLatency, c.GetVoteLatency(now)))
	}
	areVotesQueuing := voteLatency >= c.timeout/40+2*c.baseVoteLatency
	if areVotesQueuing {
		c.votes.queueEndTime = now + c.timeout*3/20
	}
	if backlog.CallCount > 0 && c.HasMeasuredModel(now) && c.replies.meanLatency >= (c.getBaseLatency()+c.getReplyTarget())/2 {
		c.replies.queueEndTime = now + c.timeout*3/20
	}
	isLineTooLong = (areVotesQueuing || c.isAtCapacity(now, &c.votes)) && backlog.WaitingCount+backlog.countVotes() > max(maxBurstCount, c.votes.computeWindow(now, c.timeout/4))
	if isLineTooLong || now < c.overloadEndTime && (backlog.WaitingCount > 0 || areVotesQueuing) {
		c.RecordReturn(now)
	}
	return voteLatency, isLineTooLong
}

// isAtCapacity is true if the rate of stage is its capacity, and the load exceeds it.
func (c *Controller) isAtCapacity(now time.Duration, stage *windowEstimator) bool {
	return now < min(c.overloadEndTime, stage.queueEndTime)
}

// willVotesExpire reports whether the votes under way need more than the timeout, at the rate since the oldest
// of them began. After a slowdown, the windows keep the earlier rate for most of a timeout.
func (c *Controller) willVotesExpire(now time.Duration, backlog Backlog) bool {
	if backlog.OldestVoteAge < c.timeout/10 {
		return false
	}
	votesPerSecond := float64(c.votes.countCompletionsAfter(now-backlog.OldestVoteAge)) / backlog.OldestVoteAge.Seconds()
	return float64(backlog.countVotes()) > max(votesPerSecond, assumedVoteRate)*c.timeout.Seconds()
}

// ComputeLimits takes the backlog at the time now, and returns what the measurements allow.
func (c *Controller) ComputeLimits(now time.Duration, backlog Backlog, bounds ModelBounds) Limits {
	voteLatency, isLineTooLong := c.detectQueues(now, backlog)
	limits := Limits{IsOverloaded: now < c.overloadEndTime, IsLineTooLong: isLineTooLong, DispersalLimit: math.MaxInt}
	if now < c.votes.queueEndTime {
		limits.DispersalLimit = max(minDispersalLimit, c.votes.computeWindow(now, c.timeout/4))
	}
	// queuingTime covers a vote, and then the report of its room. Waiting claims may raise the load of each stage to its factor.
	queuingTime, voteFactor, callFactor := c.timeout/5, 2, earlyCallFactor
	if c.isAtCapacity(now, &c.votes) {
		queuingTime, voteFactor = c.timeout/10+2*c.baseVoteLatency, 1
	}
	if c.isAtCapacity(now, &c.replies) {
		callFactor = 1
	}
	replyWindow := max(1, min(c.computeReplyWindow(now, bounds.IsQueuing), bounds.MaxWindow))
	// A claim with an early reply becomes a vote at once, so the votes have their own limit within their window.
	voteLimit := max(1, c.votes.computeWindow(now, c.timeout/5), int(c.burstVoteLimit), int(assumedVoteRate*(c.timeout-voteLatency).Seconds()))
	if !limits.IsOverloaded {
		voteLimit = max(voteLimit, bounds.InitialWindow)
		if !c.HasMeasuredModel(now) || backlog.CallCount <= bounds.InitialWindow {
			replyWindow = max(replyWindow, bounds.InitialWindow)
		}
	}
	voteWindow := max(voteLimit, c.votes.computeWindow(now, bounds.MedianLatency+queuingTime))
	limits.Window = min(replyWindow, voteWindow)
	limits.Room = max(0, min(replyWindow-backlog.UnansweredCount, voteWindow-backlog.UnexecutedCount, voteLimit-backlog.countVotes()))
	if c.willVotesExpire(now, backlog) {
		limits.Room = 0
	}

	lineLimit := min(callFactor*replyWindow-backlog.UnansweredCount, voteFactor*voteWindow-backlog.UnexecutedCount)
	limits.LineRoom = lineLimit - backlog.WaitingCount
	earlyLimit := maxEarlyReplyBytes / max(1, c.meanReplyBytes)
	switch {
	case limits.IsOverloaded:
		earlyLimit = min(earlyLimit, lineLimit)
	case backlog.UnexecutedCount+backlog.WaitingCount > maxBurstCount*5/4 && voteLatency >= saturatedVoteLatency:
		earlyLimit = min(earlyLimit, voteWindow)
	default:
		limits.ExtraCallLimit = replyWindow
	}
	limits.EarlyCallRoom = max(0, min(callFactor*replyWindow-backlog.CallCount, earlyLimit-backlog.EarlyCount))
	return limits
}
