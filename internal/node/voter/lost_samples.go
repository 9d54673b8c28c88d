package voter

import (
	"errors"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/node/model"
)

// A failure can depend on the model's sample: a denial is often the longer reply, and the one that a filter stops. To repeat
// such a call would select approvals. The failure is therefore excused only on evidence that a fault was failing
// calls whatever their samples. Otherwise the ballot has lost its sample, and a later one may deny the claim but not approve it.
// An excused failure has that effect too once another family dissents or abstains, because the lost sample is then decisive.

const (
	// An error without any part of a reply precedes the model's sample if it takes less than half of the fastest answer, within these bounds.
	minSampleDuration, maxSampleDuration = model.MinSampleDuration, time.Second
	// A loss is confirmed once controlRoundCount rounds of controlRoundSize control calls have not had its kind of failure.
	controlRoundCount, controlRoundSize = 3, 4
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
	// lateError is an error that has taken long enough for a sample. On a busy node any can, so it says nothing about a hang.
	lateError
	timedOutCall
	lossKindCount
)

// lossKindSet has one bit for each lossKind.
type lossKindSet uint8

// classifyLoss takes the cause of a call that has no answer, its duration, and the least time that a sample takes.
func classifyLoss(cause error, duration, sampleDuration time.Duration) lossKind {
	switch failure, isFailure := errors.AsType[*model.EndpointError](cause); {
	case !isFailure:
		return unusableReply
	case failure.HasPartialReply:
		return partialReply
	case failure.BlamesClaim():
		return refusedContent
	case failure == errTimeout:
		return timedOutCall
	case !failure.IsUnsent && !failure.IsRateLimited && duration-failure.ConnectionDelay >= sampleDuration:
		return lateError
	}
	return noLoss
}

// RedrawCause is why an earlier call of a ballot may have drawn a sample, whether or not its loss is excused. The higher value prevails.
type RedrawCause int

const (
	// NoRedraw is the value of a ballot whose calls have drawn no sample.
	NoRedraw RedrawCause = iota
	// RedrawAfterInterruption follows a crash, a pause, the onset of a hang or a slow rate limit, which are unrelated to the claim.
	// It therefore yields to another family's dissent, but not to its abstention.
	RedrawAfterInterruption
	// RedrawAfterFailure follows a call that the endpoint has ended in a way that can hide a sample.
	RedrawAfterFailure
)

// suspectedLoss is a failure that is neither excused nor confirmed. Its zero value is none.
type suspectedLoss struct {
	kind       lossKind
	endTime    time.Duration
	roundCount int
	// isCut is true if the failure is a member of a cutRun.
	isCut bool
}

// lossState describes the samples that the calls of one ballot may have lost.
type lossState struct {
	isConfirmed bool
	// unusable is the first unusableReply. The ballot starts no call while it has an interrupted one, which has any other kind.
	unusable, interrupted suspectedLoss
	// outage has excused failures of outageKinds, for as long as it explains them.
	outage      *outage
	outageKinds lossKindSet
}

// lossCounters is what a lossTracker has seen. A task keeps the value at the start of its call.
type lossCounters struct {
	// lastAnswerStart is the latest start of a call that was answered, or -1.
	lastAnswerStart time.Duration
	cutCount        int
}

// lossTracker excuses or confirms the suspected losses. No submitted claim can produce the evidence for an excuse.
type lossTracker struct {
	lossCounters
	// suspects includes the ballots whose loss is confirmed.
	suspects map[*task]struct{}
	// redrawCauses includes the released ballots, and holds no NoRedraw.
	redrawCauses map[claim.Digest]RedrawCause
	// lastAnswerTime is the end of the latest answered call.
	lastAnswerTime time.Duration
	// faults is indexed by kind. outage is the latest one, or nil.
	faults [lossKindCount]fault
	outage *outage
	run    cutRun
	// controlCount control calls of the current round have not ended.
	controlCount, interruptedCount int
	// resumed holds the ballots whose interrupted calls have been judged, until the Queue takes them.
	resumed []*task
	// overdueCalls lists those among the calls up to lastReviewedID that isOverdue has accepted.
	overdueCalls   []CallID
	lastReviewedID CallID
}

func newLossTracker() lossTracker {
	return lossTracker{suspects: map[*task]struct{}{}, redrawCauses: map[claim.Digest]RedrawCause{}, lossCounters: lossCounters{lastAnswerStart: -1}}
}

// recordFailure takes a failed call of a ballot. isCut is true if the endpoint has ended the call without a whole response.
func (t *lossTracker) recordFailure(now time.Duration, failed *task, kind lossKind, isCut bool) {
	if isCut {
		t.run.addCall(now, failed)
		t.cutCount++
	}
	// A request that was sent after the endpoint's last answer has rarely reached a model, and a hang lasts for many of those.
	if kind == timedOutCall && failed.permit.startTime < t.lastAnswerTime {
		t.recordRedraw(failed, RedrawAfterInterruption)
	} else if kind != timedOutCall && kind != noLoss {
		t.recordRedraw(failed, RedrawAfterFailure)
	}
	if kind == noLoss || t.hasLostSample(failed) || t.faults[kind].coversCall(failed) {
		return
	}
	t.suspects[failed] = struct{}{}
	switch {
	case t.outage != nil && failed.permit.startTime < t.outage.endTime && t.outage.explainsKinds(1<<kind):
		t.excuseByOutage(failed, kind)
	case kind != unusableReply:
		failed.loss.interrupted = suspectedLoss{kind: kind, endTime: now, isCut: isCut}
		t.interruptedCount++
	case failed.loss.unusable.kind == noLoss:
		failed.loss.unusable = suspectedLoss{kind: kind, endTime: now}
	}
}

func (t *lossTracker) recordRedraw(ballot *task, cause RedrawCause) {
	if ballot.attempt != nil && !ballot.isMatchedControl {
		t.redrawCauses[ballot.attempt.Subject] = max(t.redrawCauses[ballot.attempt.Subject], cause)
	}
}

// recordAnswer takes an answered call that is not brief.
func (t *lossTracker) recordAnswer(now time.Duration, answered *task) {
	if t.outage != nil {
		t.outage.recordAnswer(now, answered.permit.startTime)
	}
	t.finishCutRun()
	t.lastAnswerStart, t.lastAnswerTime = max(t.lastAnswerStart, answered.permit.startTime), now
}

// hasLostSample confirms an unusable reply once the endpoint has answered a call that started after it.
func (t *lossTracker) hasLostSample(ballot *task) bool {
	loss := &ballot.loss
	if loss.unusable.kind != noLoss && t.lastAnswerStart >= loss.unusable.endTime || loss.outageKinds != 0 && !loss.outage.explainsKinds(loss.outageKinds) {
		loss.isConfirmed = true
	}
	return loss.isConfirmed
}

// isSuspected reports whether the ballot has a loss that is not excused.
func (t *lossTracker) isSuspected(ballot *task) bool {
	return t.hasLostSample(ballot) || ballot.loss.unusable.kind != noLoss || ballot.loss.interrupted.kind != noLoss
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
			t.clearInterruption(suspect)
			t.resumed = append(t.resumed, suspect)
		}
	}
}

func (t *lossTracker) clearInterruption(ballot *task) {
	if ballot.loss.interrupted.kind != noLoss {
		ballot.loss.interrupted = suspectedLoss{}
		t.interruptedCount--
	}
}

func (t *lossTracker) removeBallot(removed *task) {
	delete(t.suspects, removed)
	delete(t.redrawCauses, removed.attempt.Subject)
	t.clearInterruption(removed)
}
