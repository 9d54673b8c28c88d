package voter

import (
	"context"
	"errors"
	"time"

	"github.com/lorvane/quorate/internal/node/model"
)

// minUnusableBallotCount consecutive ballots with an unusable reply start probes.
const minUnusableBallotCount = 8

// unusableReplies counts the replies since the last one that had a canonical form. Unlike an outage, such a series
// holds no ballot and prevents no call, because the model may still answer other claims.
type unusableReplies struct {
	ballotCount, probeCount int
	// nextProbeTime spaces the probes after the confirmation, because each costs a whole reply.
	nextProbeTime time.Duration
}

func (u *unusableReplies) isProbeDue(now time.Duration) bool {
	return u.ballotCount >= minUnusableBallotCount && now >= u.nextProbeTime
}

func (u *unusableReplies) isConfirmed() bool { return u.probeCount >= minFailedProbeCount }

// evaluateAndRecordReply is EvaluateReply for a primary call or a probe, whose context is ctx.
func (e *ModelEvaluator) evaluateAndRecordReply(ctx context.Context, call model.Call, reply model.Reply, err error) Evaluation {
	evaluation := EvaluateReply(call, reply, err)
	if _, isFailure := errors.AsType[*model.EndpointError](err); isFailure || ctx.Err() != nil {
		return evaluation
	}
	e.lockState()
	defer e.mutex.Unlock()
	switch u := &e.outage.unusable; {
	case evaluation.AbstentionReason == "" || evaluation.AbstentionReason == ReasonFailedCheck:
		*u = unusableReplies{}
	case call.Claim != model.ProbeClaim:
		u.ballotCount++
	case u.ballotCount >= minUnusableBallotCount:
		if u.probeCount++; u.probeCount == minFailedProbeCount {
			e.config.Logger.Error("model endpoint is unavailable; its replies to claims and probes are unusable", "error", evaluation.Cause)
		}
		if u.isConfirmed() {
			u.nextProbeTime = e.now + maxProbeInterval
		}
	}
	return evaluation
}
