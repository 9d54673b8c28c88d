package voter

import (
	"errors"
	"time"

	"github.com/lorvane/quorate/internal/node/model"
)

// A failure can depend on the model's sample: a denial is often the longer reply, and the one that a filter stops. To repeat
// such a call would select approvals. The failure is therefore excused only if a fixed claim shows the same fault.
// Otherwise the ballot has lost its sample, and a later one may deny the claim but not approve it.

const (
	// An error without any part of a reply precedes the model's sample if it takes less than half of the fastest answer, within these bounds.
	minSampleDuration, maxSampleDuration = 250 * time.Millisecond, time.Second
	// A loss is confirmed once controlRoundCount rounds of controlRoundSize control calls have not had its kind of failure.
	controlRoundCount, controlRoundSize = 3, 4
	// An intermittent fault may continue for faultLifetime after a fixed claim last had it.
	faultLifetime = 30 * time.Second
)

// lossKind is how a failed call may have lost a sample.
type lossKind int

const (
	noLoss lossKind = iota
	// unusableReply is a complete response without an answer. A weak model also gives those to control calls, so only an outage excuses one.
	unusableReply
	partialReply
	// refusedContent is an error that names the content or the length of the request.
	refusedContent
	// lateError includes a timeout.
	lateError
	lossKindCount
)

// classifyLoss takes the cause of a call that has no answer, and whether it has lasted long enough for a sample.
func classifyLoss(cause error, isLate bool) lossKind {
	switch failure, isFailure := errors.AsType[*model.EndpointError](cause); {
	case !isFailure:
		return unusableReply
	case failure.HasPartialReply:
		return partialReply
	case failure.BlamesClaim():
		return refusedContent
	case failure == errTimeout || isLate && !failure.IsRateLimited:
		return lateError
	}
	return noLoss
}

// suspectedLoss is a failure that is neither excused nor confirmed. Its zero value is none.
type suspectedLoss struct {
	kind       lossKind
	endTime    time.Duration
	roundCount int
}

// lossState describes the samples that the calls of one ballot may have lost.
type lossState struct {
	isConfirmed bool
	// unusable is the first unusableReply. The ballot makes no call while it has an interrupted one, which has any other kind.
	unusable, interrupted suspectedLoss
}

// lossTracker excuses or confirms the suspected losses. No submitted claim can produce the evidence for an excuse.
type lossTracker struct {
	// suspects includes the ballots whose loss is confirmed.
	suspects map[*task]struct{}
	// excuseTimes holds, by kind, the latest start of a call whose failure is excused, or -1.
	excuseTimes [lossKindCount]time.Duration
	// lastAnswerStart is the latest start of a call that was answered, or -1.
	lastAnswerStart time.Duration
	// controlCount control calls of the current round have not ended.
	controlCount, interruptedCount int
	// resumed holds the ballots that may call again, until the Queue takes them.
	resumed []*task
	// overdueCalls lists those among the calls up to lastReviewedID that isOverdue has accepted.
	overdueCalls   []CallID
	lastReviewedID CallID
}

func newLossTracker() lossTracker {
	tracker := lossTracker{suspects: map[*task]struct{}{}, lastAnswerStart: -1}
	for kind := range tracker.excuseTimes {
		tracker.excuseTimes[kind] = -1
	}
	return tracker
}

// recordFailure takes a failed call of a ballot.
func (t *lossTracker) recordFailure(now time.Duration, failed *task, kind lossKind) {
	if kind == noLoss || t.hasLostSample(failed) || t.excuseTimes[kind] >= failed.permit.startTime {
		return
	}
	t.suspects[failed] = struct{}{}
	if kind != unusableReply {
		failed.loss.interrupted = suspectedLoss{kind: kind, endTime: now}
		t.interruptedCount++
	} else if failed.loss.unusable.kind == noLoss {
		failed.loss.unusable = suspectedLoss{kind: kind, endTime: now}
	}
}

// hasLostSample confirms an unusable reply once the endpoint has answered a call that started after it.
func (t *lossTracker) hasLostSample(ballot *task) bool {
	if unusable := ballot.loss.unusable; unusable.kind != noLoss && t.lastAnswerStart >= unusable.endTime {
		ballot.loss.isConfirmed = true
	}
	return ballot.loss.isConfirmed
}

// extendOutage takes a time at which the circuit is open, and the kind of the last failed check.
func (t *lossTracker) extendOutage(now time.Duration, checkKind lossKind) {
	for kind := range t.excuseTimes {
		t.excuseTimes[kind] = max(t.excuseTimes[kind], now)
	}
	if checkKind != unusableReply {
		t.excuseTimes[checkKind] = now + faultLifetime
	}
}

// excuseUnansweredFailures follows evidence of an outage. It excuses the failures that no answer has followed.
func (t *lossTracker) excuseUnansweredFailures() {
	t.reviewSuspects(func(suspect *task) (isJudged bool) { return t.lastAnswerStart < suspect.loss.interrupted.endTime })
	for suspect := range t.suspects {
		if !t.hasLostSample(suspect) && suspect.loss.interrupted.kind == noLoss {
			delete(t.suspects, suspect)
		}
		suspect.loss.unusable = suspectedLoss{}
	}
}

// recordFixedClaimLoss takes a failure of a control call or a health check.
func (t *lossTracker) recordFixedClaimLoss(now time.Duration, kind lossKind) {
	if kind != noLoss && kind != unusableReply {
		t.excuseTimes[kind] = now + faultLifetime
		t.reviewSuspects(func(suspect *task) (isJudged bool) { return suspect.loss.interrupted.kind == kind })
	}
}

// finishControl counts a round only after all its calls, because an answer arrives sooner than a timeout.
func (t *lossTracker) finishControl() {
	if t.controlCount--; t.controlCount > 0 {
		return
	}
	t.reviewSuspects(func(suspect *task) (isJudged bool) {
		suspect.loss.interrupted.roundCount++
		suspect.loss.isConfirmed = suspect.loss.isConfirmed || suspect.loss.interrupted.roundCount == controlRoundCount
		return suspect.loss.isConfirmed
	})
}

// reviewSuspects resumes each ballot with an interrupted call for which review returns true.
func (t *lossTracker) reviewSuspects(review func(*task) (isJudged bool)) {
	for suspect := range t.suspects {
		if suspect.loss.interrupted.kind != noLoss && review(suspect) {
			suspect.loss.interrupted, t.resumed = suspectedLoss{}, append(t.resumed, suspect)
			t.interruptedCount--
		}
	}
}

func (t *lossTracker) removeBallot(removed *task) {
	if delete(t.suspects, removed); removed.loss.interrupted.kind != noLoss {
		t.interruptedCount--
	}
}
