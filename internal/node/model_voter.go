package node

import (
	"time"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/internal/node/voter"
)

// voteStallTimeout exceeds the heartbeat of an idle committee, and ends before the first hold of a ballot does.
const voteStallTimeout = 2500 * time.Millisecond

// modelVoter connects the ledger's requests for ballots to the node's model.
type modelVoter struct {
	*voter.Voter
	evaluator *voter.ModelEvaluator
}

func newModelVoter(n *node, options Options) *modelVoter {
	v := &modelVoter{}
	v.evaluator = voter.NewModelEvaluator(voter.EvaluatorConfig{
		Model: options.Model, Timeout: n.config.Expiry, Logger: n.logger, Registerer: n.metrics.registry,
		GetPolicy:         func() *checker.Policy { return n.view.Load().ledger.GetPolicy() },
		IsOrderingStalled: func() bool { return time.Since(n.view.Load().roundTime) >= voteStallTimeout },
		GetAdmission:      func() *voter.Admission { return v.GetAdmission() },
		GetProgress:       n.getTallyProgress, HasModelQuorum: func() bool { return n.view.Load().hasModelQuorum },
	})
	for _, reason := range voter.ListAbstentionReasons() {
		n.metrics.votes.WithLabelValues(reason)
	}
	v.Voter = voter.New(voter.Config{
		Evaluator:     applyHook(options.Hooks.WrapEvaluator, voter.Evaluator(v.evaluator)),
		Disperser:     applyHook(options.Hooks.WrapDisperser, voter.Disperser(n.rationales)),
		Deliver:       n.deliverVote,
		RequestUpdate: n.executor.requestAdvance, Timeout: n.config.Expiry, GetModelState: v.getModelState,
	})
	return v
}

func (n *node) getTallyProgress(attempt *voter.Attempt) voter.Progress {
	return voter.Progress{Progress: n.view.Load().ledger.MeasureProgress(attempt.Subject), VoteDelay: n.voter.GetAdmission().VoteDelay}
}

func (v *modelVoter) getModelState() voter.ModelState { return v.evaluator.GetState() }

// Close abandons all ballots and waits for their model calls.
func (v *modelVoter) Close() {
	v.Voter.Close()
	v.evaluator.Close()
}
