package node

import (
	"context"
	"errors"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/node/voter"
)

// The load is the fullest of the node's queues, as a fraction of its limit. These limits bound
// memory; the backpressure.Limiter, which bounds delay, normally applies first.
const (
	// overloadLoad makes the node ask clients to refuse new claims before they sign them.
	overloadLoad = 1.0
	// refusalLoad makes the node refuse submissions, from clients that ignore the request too.
	refusalLoad = 1.25

	undecidedCountLimit = 60_000
	claimBytesLimit     = 256 << 20
	replyBytesLimit     = 160 << 20
	queuedBytesLimit    = 8 << 20
)

func (n *node) getLoad() float64 {
	current := n.view.Load()
	claimBytes, replyBytes := n.voter.GetBacklog()
	return max(
		float64(current.undecidedCount)/undecidedCountLimit,
		float64(claimBytes)/claimBytesLimit,
		float64(replyBytes)/replyBytesLimit,
		float64(current.queuedBytes)/queuedBytesLimit,
	)
}

// getHeadroom returns the number of further claims that the node asks clients to stay within.
func (n *node) getHeadroom() uint32 {
	if n.getLoad() >= overloadLoad {
		return 0
	}
	headroom := min(n.limiter.GetHeadroom(), undecidedCountLimit-n.view.Load().undecidedCount)
	if limited, ok := n.model.(model.ConcurrencyLimited); ok {
		headroom = min(headroom, limited.GetHeadroom())
	}
	return uint32(max(0, headroom))
}

// updateLimiter requires n.mutex.
func (n *node) updateLimiter() {
	state := n.replica.GetLedger()
	n.limiter.Update(n.getTime(), func(subject claim.Digest) bool { return state.NeedsVote(subject, n.config.Replica) })
}

// measuredEvaluator reports the calls of an evaluator to the node's limiter.
type measuredEvaluator struct {
	inner voter.Evaluator
	node  *node
}

func (a measuredEvaluator) EvaluateAttempt(ctx context.Context, attempt *voter.Attempt) voter.Evaluation {
	subject, policy := attempt.Claim, attempt.Policy
	limiter, start := &a.node.limiter, a.node.getTime()
	limiter.StartCall()
	evaluation := a.inner.EvaluateAttempt(ctx, attempt)
	latency := a.node.getTime() - start
	if errors.Is(ctx.Err(), context.Canceled) {
		limiter.AbandonCall()
		return evaluation
	}
	limiter.FinishCall(a.node.getTime(), latency, len(evaluation.Reply), func() claim.Digest {
		facts := subject.GetFacts()
		return claim.ComputeSubject(facts.ComputeDigest(), facts.Attempt, policy.GetDigest())
	})
	return evaluation
}
