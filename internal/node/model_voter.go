package node

import (
	"math/rand/v2"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/internal/node/voter"
)

// newModelVoter connects the ledger's requests for ballots to the node's model.
func newModelVoter(n *node, options Options) *voter.Voter {
	for _, reason := range voter.ListAbstentionReasons() {
		n.metrics.votes.WithLabelValues(reason)
	}
	return voter.New(voter.Config{
		Model:     options.Model,
		Evaluator: applyHook(options.Hooks.WrapEvaluator, voter.Evaluator(voter.ModelEvaluator{Model: options.Model})),
		Disperser: applyHook(options.Hooks.WrapDisperser, voter.Disperser(n.rationales)),
		GetPolicy: func() *checker.Policy { return n.view.Load().ledger.GetPolicy() },
		Deliver:   n.deliverVote, Seed: rand.Uint64(), Expiry: n.config.Expiry, Logger: n.logger, Registerer: n.metrics.registry,
	})
}
