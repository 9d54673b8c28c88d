package node

import (
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/node/voter"
)

// modelVoter connects the ledger's requests for ballots to the node's model.
type modelVoter struct {
	*voter.Voter
	evaluator *voter.ModelEvaluator
}

func newModelVoter(n *node, options Options) *modelVoter {
	evaluator := voter.NewModelEvaluator(voter.EvaluatorConfig{
		Model: options.Model, Timeout: n.config.Expiry, Logger: n.logger, Registerer: n.metrics.registry,
		GetProgress: n.getTallyProgress, HasModelQuorum: func() bool { return n.view.Load().hasModelQuorum },
	})
	for _, reason := range voter.ListAbstentionReasons() {
		n.metrics.votes.WithLabelValues(reason)
	}
	return &modelVoter{evaluator: evaluator, Voter: voter.New(voter.Config{
		Evaluator: applyHook(options.Hooks.WrapEvaluator, voter.Evaluator(measuredEvaluator{evaluator, n})),
		Disperser: applyHook(options.Hooks.WrapDisperser, voter.Disperser(n.rationales)),
		Deliver:   n.deliverVote,
	})}
}

// getTallyProgress reports no missing votes while the node is saturated, so that its hedges yield
// to the first calls of further claims.
func (n *node) getTallyProgress(attempt *voter.Attempt) voter.Progress {
	voteDelay, isSaturated := n.limiter.GetCongestion()
	if isSaturated {
		return voter.Progress{}
	}
	n.executor.mutex.Lock()
	defer n.executor.mutex.Unlock()
	return voter.Progress{Progress: n.replica.GetLedger().MeasureProgress(attempt.Subject), VoteDelay: voteDelay}
}

func (v *modelVoter) getModelState() voter.ModelState { return v.evaluator.GetState() }

// Close abandons all ballots and waits for their model calls.
func (v *modelVoter) Close() {
	v.Voter.Close()
	v.evaluator.Close()
}

func (v *modelVoter) startBallot(attempt *ledger.Attempt) {
	v.Start(&voter.Attempt{Subject: attempt.Subject, Ordinal: int(attempt.Ordinal), Claim: attempt.Claim, Policy: attempt.Policy})
}
