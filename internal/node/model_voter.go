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
		Model: options.Model, Timeout: n.config.Expiry, GetProgress: n.getTallyProgress, Logger: n.logger, Registerer: n.metrics.registry,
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

func (n *node) getTallyProgress(attempt *voter.Attempt) voter.Progress {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	missingCount, outstandingCount := n.replica.GetLedger().CountMissingSupporters(attempt.Subject)
	return voter.Progress{MissingCount: max(0, missingCount), OutstandingCount: outstandingCount}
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
