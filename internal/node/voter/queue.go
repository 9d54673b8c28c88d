package voter

import (
	"cmp"
	"math"
	"math/rand/v2"
	"time"

	"github.com/google/btree"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/node/backpressure"
	"github.com/lorvane/quorate/internal/node/model"
)

// maxAdvanceInterval is the resolution of the health checks, and of the limits that change with time.
const maxAdvanceInterval = 250 * time.Millisecond

// priority orders the ballots. The lowest value is served first.
type priority int

const (
	livePriority priority = iota
	bulkPriority
	// latePriority is that of decided claims, and of those whose calls keep failing.
	latePriority
	priorityCount
)

// A ready late ballot takes every lateDispatchInterval-th call, under the limits of a live one, so no load starves it.
const lateDispatchInterval = 20

// CallID identifies one request to the model.
type CallID uint64

// Call is a request that the host must make, and then report to Queue.FinishCall.
type Call struct {
	ID CallID
	// Attempt is nil for a health check or a control call, which ask about model.ProbeClaim.
	Attempt *ledger.Attempt
	// Template, unless it is nil, has the policy and the length of the narrative for such a call.
	Template *ledger.Attempt
	IsRetry  bool
	// RedrawCause covers only the calls of this process.
	RedrawCause RedrawCause
	// IsLate is true if the call has started with the priority of a decided claim.
	IsLate bool
	// IsBrief is the value for model.Call.
	IsBrief bool
	// Failure, unless it is nil, is the cause of an abstention, which the host reports without making a request.
	Failure error
}

// Effects is the work that a Queue hands to its host.
type Effects struct {
	Started  []Call
	Canceled []CallID
	// Released is the value for voting.HostResults.
	Released []claim.Digest
	// WakeTime is when the host must call Advance again. It must also do so after any other input.
	WakeTime time.Duration
}

// task is an owed ballot, a control call or a health check. Unless isWaiting, it is in Queue.ready, or else in Queue.timers during a call or a backoff.
type task struct {
	attempt    *ledger.Attempt
	sequence   uint64
	tokenCount int
	isBrief    bool
	isControl  bool
	// isMatchedControl replaces the next call of a ballot with a control call of its policy and length.
	isMatchedControl bool
	// isWaiting holds until the control calls have judged loss.interrupted.
	isWaiting bool
	// isTimedOut is true once keepSlowCall has recorded the timeout of the open call. isAbandoned gives the call a Call.Failure.
	isTimedOut, isAbandoned bool
	// hasFailingSlot is true if releaseState counts the ballot.
	isDecided, isSurplus, hasFailingSlot bool
	priority                             priority
	// callID is 0 unless a call is in flight.
	callID CallID
	permit permit
	// dueTime ends the call or the backoff.
	dueTime time.Duration
	retries retryState
	loss    lossState
	// startCounters is the value at the start of the latest call.
	startCounters lossCounters
}

func (t *task) isHealthCheck() bool { return t.attempt == nil && !t.isControl }

// getAdmissionIndex puts a control call before every ballot.
func (t *task) getAdmissionIndex() uint64 {
	if t.attempt == nil {
		return 0
	}
	return t.attempt.AdmissionIndex
}

// Queue holds the ballots that a replica owes. It is not safe for concurrent use, and all its times are monotonic.
type Queue struct {
	tasks  map[claim.Digest]*task
	calls  map[CallID]*task
	ready  [priorityCount]*btree.BTreeG[*task]
	timers *btree.BTreeG[*task]
	// queuedCounts counts the ballots that are ready or in a backoff.
	queuedCounts [priorityCount]int
	// lastID numbers both tasks and calls.
	lastID        uint64
	dispatchCount int
	effects       Effects

	limiter  limiter
	late     lateLimits
	breaker  circuitBreaker
	history  endpointHistory
	losses   lossTracker
	releases releaseState
	// fixedFailureCount calls with the fixed claim have failed since the last answer, and keptCount permits have isKept.
	fixedFailureCount, keptCount int
	latestAnswers                latestAnswers
	lastInputTime, pauseEndTime  time.Duration
	// silenceControl is the control call that tests a silent endpoint, or nil.
	silenceControl *task
	// While isDraining, the Queue has no capacity, and starts no call for a ballot.
	isDraining bool
	// The calls in flight reserve callBytes. A call can outlast its tally, so the bound on the open tallies does not cover it.
	callBytes, maxCallBytes int
	random                  *rand.Rand
}

// NewQueue returns a Queue without declared limits. seed determines the jitter of its backoff,
// and expiry is that of the node's claims, which the operator keeps above the latency of a healthy model.
func NewQueue(seed uint64, expiry time.Duration) *Queue {
	const treeDegree = 32
	q := &Queue{
		maxCallBytes: math.MaxInt,
		tasks:        map[claim.Digest]*task{}, calls: map[CallID]*task{}, limiter: newLimiter(expiry), losses: newLossTracker(), random: rand.New(rand.NewPCG(seed, 0)),
		late: lateLimits{pace: newQuotaBucket(0)}, releases: releaseState{lostSubjects: map[claim.Digest]struct{}{}, isolatedStarts: map[claim.Digest]time.Duration{}},
		timers: btree.NewG(treeDegree, func(left, right *task) bool {
			return cmp.Or(cmp.Compare(left.dueTime, right.dueTime), cmp.Compare(left.sequence, right.sequence)) < 0
		}),
	}
	for index := range q.ready {
		q.ready[index] = btree.NewG(treeDegree, func(left, right *task) bool {
			return cmp.Or(cmp.Compare(left.getAdmissionIndex(), right.getAdmissionIndex()), cmp.Compare(left.sequence, right.sequence)) < 0
		})
	}
	return q
}

// SetSettings replaces the declared limits.
func (q *Queue) SetSettings(settings model.CallSettings) { q.limiter.setSettings(settings) }

// EnableIdleChecks makes the Queue check an idle endpoint soon with a whole claim, and from then on briefly. It checks a failing one at once.
func (q *Queue) EnableIdleChecks(now time.Duration) {
	q.breaker.idleCheckTime, q.breaker.hasReply = now+maxCheckInterval, false
	q.breaker.nextCheckTime = min(q.breaker.nextCheckTime, now)
}

// ResumeCalls ends the delays that failures have caused, because new settings may have removed their cause. With
// isNewServer, it also forgets the limits of the previous server. The calls to that continue, because each may hold a first answer.
func (q *Queue) ResumeCalls(now time.Duration, isNewServer bool) {
	if q.limiter.throttle = newThrottle(); isNewServer {
		fresh := newLimiter(q.limiter.expiry)
		fresh.setSettings(q.limiter.settings)
		fresh.serverIndex, fresh.meanTokenCount = q.limiter.serverIndex+1, q.limiter.meanTokenCount
		q.limiter = fresh
	}
	for _, owed := range q.tasks {
		if owed.callID != 0 {
			continue
		}
		if _, isInBackoff := q.timers.Delete(owed); isInBackoff {
			owed.dueTime = now
			q.timers.ReplaceOrInsert(owed)
		}
	}
}

// RequestHealthCheck makes the Queue check the endpoint with a whole claim, whether or not it is idle.
func (q *Queue) RequestHealthCheck() { q.breaker.isCheckRequested = true }

// AddAttempt queues the ballot on attempt, unless it is already owed. Each of its calls charges tokenCount to the quota.
func (q *Queue) AddAttempt(now time.Duration, attempt *ledger.Attempt, tokenCount int) {
	if q.tasks[attempt.Subject] != nil {
		return
	}
	q.lastID++
	added := &task{attempt: attempt, sequence: q.lastID, tokenCount: tokenCount, isDecided: attempt.IsDecided}
	if _, added.loss.isConfirmed = q.releases.lostSubjects[attempt.Subject]; added.loss.isConfirmed {
		delete(q.releases.lostSubjects, attempt.Subject)
		q.losses.suspects[added] = struct{}{}
	}
	if startTime, isFailing := q.releases.isolatedStarts[attempt.Subject]; isFailing {
		delete(q.releases.isolatedStarts, attempt.Subject)
		added.retries.isolatedCount, added.retries.firstIsolatedStart = 1, startTime
	}
	if attempt.IsDecided {
		added.priority = latePriority
	} else if q.limiter.recordAdmission(now, tokenCount); attempt.IsBulk {
		added.priority = bulkPriority
	}
	q.tasks[attempt.Subject] = added
	q.ready[added.priority].ReplaceOrInsert(added)
	q.queuedCounts[added.priority]++
}

// MarkDecided moves the ballot on subject behind those on undecided claims.
func (q *Queue) MarkDecided(subject claim.Digest) {
	decided := q.tasks[subject]
	if decided == nil {
		return
	}
	if decided.callID == 0 {
		q.queuedCounts[decided.priority]--
		q.queuedCounts[latePriority]++
		if _, isReady := q.ready[decided.priority].Delete(decided); isReady {
			q.ready[latePriority].ReplaceOrInsert(decided)
		}
	}
	decided.priority, decided.isDecided = latePriority, true
}

// RemoveSubject ends the ballot on subject, and cancels its call.
func (q *Queue) RemoveSubject(subject claim.Digest) {
	removed := q.tasks[subject]
	if removed == nil {
		delete(q.losses.redrawCauses, subject)
		return
	}
	q.deleteBallot(removed)
	if removed.callID == 0 {
		q.dequeueBallot(removed)
		return
	}
	// The endpoint may hang, and the subjects may all close before their timeouts.
	q.cancelCall(removed)
	q.breaker.failureStreak++
	q.breaker.abandonedCount++
}

func (q *Queue) deleteBallot(deleted *task) {
	delete(q.tasks, deleted.attempt.Subject)
	if q.losses.removeBallot(deleted); deleted.hasFailingSlot {
		q.releases.addFailing(deleted, -1)
	}
}

// dequeueBallot takes a ballot that awaits its call.
func (q *Queue) dequeueBallot(queued *task) {
	q.ready[queued.priority].Delete(queued)
	q.timers.Delete(queued)
	q.queuedCounts[queued.priority]--
}

// addQueuedCount ignores a control call, which is no ballot.
func (q *Queue) addQueuedCount(queued *task, count int) {
	if !queued.isControl {
		q.queuedCounts[queued.priority] += count
	}
}

// Advance ends the timeouts and backoffs that are due at now, and starts the calls that the limits allow.
func (q *Queue) Advance(now time.Duration) Effects {
	q.detectPause(now)
	for due, found := q.timers.Min(); found && due.dueTime <= now; due, found = q.timers.Min() {
		if q.timers.Delete(due); due.callID == 0 {
			q.ready[due.priority].ReplaceOrInsert(due)
		} else {
			q.handleTimeout(now, due)
		}
	}
	q.effects.WakeTime = now + maxAdvanceInterval
	q.advanceHealthChecks(now)
	if !q.isDraining {
		q.startControls(now)
		q.startReadyCalls(now)
	}
	if next, found := q.timers.Min(); found {
		q.effects.WakeTime = min(q.effects.WakeTime, next.dueTime)
	}
	effects := q.effects
	q.effects = Effects{}
	return effects
}

func (q *Queue) handleTimeout(now time.Duration, due *task) {
	window := &q.limiter.window
	isDraining := q.limiter.settings.RequestTimeoutMs == 0 && window.isDraining(now) && now-due.permit.startTime < maxTimeout
	// A server that shares its throughput among many calls finishes none of them in time, and would not finish as many retries.
	if isDraining || due.attempt != nil && len(q.calls) > minWindowSize && window.lastReplyStartTime <= due.permit.startTime {
		window.congestionEndTime = now + learnedLimitLifetime
	}
	if isDraining {
		// A retry would enter at the end of the endpoint's queue.
		q.postponeTimeout(due, now+maxReplyGap)
	} else if !q.keepBlockingCall(now, due) && !q.keepSlowCall(now, due) {
		q.cancelTimedOutCall(now, due)
	}
}

// advanceHealthChecks ignores the limit on concurrency, because hung calls may hold every slot.
func (q *Queue) advanceHealthChecks(now time.Duration) {
	if q.breaker.isOpen() {
		q.losses.outage.endTime = now
	}
	for _, obsolete := range q.breaker.advanceChecks(now) {
		q.cancelCall(obsolete)
	}
	needsCheck, isIdle := q.breaker.needsCheck(q.limiter.isStalled(now)), q.breaker.idleCheckTime != 0 && len(q.calls) == 0 && now >= q.breaker.idleCheckTime
	if (needsCheck || isIdle) && now >= max(q.breaker.nextCheckTime, q.limiter.throttle.pauseEndTime) && q.limiter.computeQuotaDelay(now, int(q.limiter.meanTokenCount.value)) <= 0 {
		q.lastID++
		check := &task{sequence: q.lastID, tokenCount: int(q.limiter.meanTokenCount.value), isBrief: !needsCheck && q.breaker.hasReply, retries: retryState{timeoutCount: q.breaker.timeoutCount}}
		q.startCall(now, check)
		q.breaker.addCheck(now, check)
	}
}

func (q *Queue) startReadyCalls(now time.Duration) {
	for next, level := q.findNextTask(now); next != nil && !q.breaker.isOpen() && q.limiter.callCount < q.limiter.computeSlotCount(now, level); next, level = q.findNextTask(now) {
		if q.callBytes >= q.maxCallBytes {
			return
		}
		if delay := q.limiter.computeDelay(now, next.tokenCount); delay > 0 {
			q.effects.WakeTime = min(q.effects.WakeTime, now+delay)
			return
		}
		q.dispatchCount++
		q.ready[next.priority].Delete(next)
		q.addQueuedCount(next, -1)
		q.startCall(now, next)
	}
}

// findNextTask also returns the priority whose slot count applies to the task.
func (q *Queue) findNextTask(now time.Duration) (*task, priority) {
	late, hasLate := q.ready[latePriority].Min()
	if hasLate {
		if delay := q.late.computeDelay(now); delay > 0 {
			late, q.effects.WakeTime = nil, min(q.effects.WakeTime, now+delay)
		}
	}
	if late != nil && q.dispatchCount%lateDispatchInterval == lateDispatchInterval-1 {
		return late, livePriority
	}
	for level := range latePriority {
		if next, found := q.ready[level].Min(); found {
			return next, level
		}
	}
	return late, latePriority
}

func (q *Queue) startCall(now time.Duration, started *task) {
	q.lastID++
	started.callID, started.permit = CallID(q.lastID), q.limiter.acquirePermit(now, started.priority, started.tokenCount)
	started.dueTime = now + cmp.Or(q.limiter.settings.GetRequestTimeout(), started.retries.computeTimeout(q.limiter.window.latency, q.limiter.expiry))
	if started.permit.isLate {
		q.late.callCount++
		q.late.pace.chargeTokens(now, 1)
	}
	q.calls[started.callID], started.startCounters = started, q.losses.lossCounters
	q.callBytes += started.computeCallBytes()
	q.timers.ReplaceOrInsert(started)
	call := Call{ID: started.callID, Attempt: started.attempt, IsRetry: started.retries.failureCount > 0, IsLate: started.permit.isLate, IsBrief: started.isBrief}
	if started.attempt != nil {
		call.RedrawCause = q.losses.redrawCauses[started.attempt.Subject]
	}
	if started.isMatchedControl {
		call.Attempt, call.Template = nil, started.attempt
	} else if started.isAbandoned {
		call.Failure = errTimeout
	}
	q.effects.Started = append(q.effects.Started, call)
}

func (q *Queue) endCall(ended *task) {
	q.callBytes -= ended.computeCallBytes()
	delete(q.calls, ended.callID)
	q.timers.Delete(ended)
	q.limiter.releasePermit(ended.permit)
	if ended.permit.isKept {
		q.keptCount--
	}
	if ended.permit.isLate {
		q.late.callCount--
	}
	ended.callID = 0
}

func (q *Queue) cancelCall(canceled *task) {
	q.effects.Canceled = append(q.effects.Canceled, canceled.callID)
	q.endCall(canceled)
}

// ModelState is what a node reports about its model.
type ModelState struct {
	backpressure.ModelCapacity
	// Outage is the last failure of a health check while the circuit is open, and otherwise nil.
	Outage error
	// HasAnswered is true once any call has had an answer.
	HasAnswered bool
	// IsHanging is true while the endpoint gives no reply, and neither a queue nor a rate limit explains that.
	IsHanging bool
	// QueueDelay is the expected wait of the last undecided ballot for the endpoint. It is 0 during an outage.
	QueueDelay time.Duration
	// CallCount calls are in flight. QueuedCount ballots on undecided claims await a call, and so do LateCount others.
	CallCount, QueuedCount, LateCount int
}

// GetState returns the state at the time now.
func (q *Queue) GetState(now time.Duration) ModelState {
	liveCount, bulkCount := q.queuedCounts[livePriority], q.queuedCounts[bulkPriority]
	state := ModelState{CallCount: len(q.calls), QueuedCount: liveCount + bulkCount, LateCount: q.queuedCounts[latePriority], HasAnswered: q.losses.lastAnswerStart >= 0}
	switch {
	case q.breaker.isOpen():
		state.Outage = q.breaker.lastFailure
	case q.isDraining:
		state.QueueDelay = maxTimeout // No decision waits for a node that is behind.
	case !q.breaker.isUnresponsive():
		state.ModelCapacity, state.QueueDelay = q.limiter.computeAvailableCapacity(now, state.QueuedCount)
		state.IsHanging = q.limiter.isHanging(now)
		state.PendingCount = state.QueuedCount + state.CallCount - q.late.callCount
	}
	return state
}
