package node

import (
	"context"

	"github.com/lorvane/quorate/claim"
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
	headroom := min(n.limiter.GetHeadroom(), n.voter.getModelState().Headroom, undecidedCountLimit-n.view.Load().undecidedCount)
	return uint32(max(0, headroom))
}

// getProvenHeadroom returns one session's share of the further claims that the model and the node have
// been shown to serve in time. All sessions together thus stay within that number, and a single busy
// one reaches it in a few round trips. isScarce is true if a client may be holding claims until the
// share rises.
func (n *node) getProvenHeadroom(clientKey string) (headroom uint32, isScarce bool) {
	state, ballotCount := n.voter.getModelState(), n.voter.GetFirstBallotCount()
	totalCount := max(0, min(state.AdmissionLimit-ballotCount, n.limiter.GetProvenHeadroom()))
	return uint32(n.sessions.divideHeadroom(totalCount, clientKey)), state.AdmissionLimit < min(4*ballotCount, state.ConcurrencyLimit)
}

// updateLimiter requires n.executor.mutex.
func (n *node) updateLimiter() {
	state := n.replica.GetLedger()
	n.limiter.Update(n.getTime(), func(subject claim.Digest) bool { return state.NeedsVote(subject, n.config.Replica) })
}

// measuredEvaluator reports the calls of an evaluator to the node's limiter.
type measuredEvaluator struct {
	inner voter.Evaluator
	node  *node
}

func (m measuredEvaluator) EvaluateAttempt(ctx context.Context, attempt *voter.Attempt) voter.Evaluation {
	// The limiter counts claims, so it ignores second ballots.
	if attempt.Ordinal > 1 {
		return m.inner.EvaluateAttempt(ctx, attempt)
	}
	limiter, start := &m.node.limiter, m.node.getTime()
	limiter.StartCall()
	evaluation := m.inner.EvaluateAttempt(ctx, attempt)
	if ctx.Err() != nil {
		limiter.AbandonCall()
		return evaluation
	}
	now := m.node.getTime()
	limiter.FinishCall(now, now-start, len(evaluation.Reply), attempt.Subject)
	return evaluation
}
