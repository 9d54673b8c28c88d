package node

import (
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/node/voter"
)

// modelVoter connects the ledger's requests for ballots to the node's model.
type modelVoter struct {
	*voter.Voter
}

func newModelVoter(n *node, options Options) *modelVoter {
	evaluator := measuredEvaluator{voter.NewEvaluator(options.Model, n.logger), n}
	return &modelVoter{voter.New(voter.Config{
		Evaluator:    applyHook(options.Hooks.WrapEvaluator, voter.Evaluator(evaluator)),
		Disperser:    applyHook(options.Hooks.WrapDisperser, voter.Disperser(n.rationales)),
		ModelTimeout: n.config.Expiry,
		Deliver:      n.deliverVote,
	})}
}

func (v *modelVoter) startBallot(attempt *ledger.Attempt) {
	v.Start(&voter.Attempt{Subject: attempt.Subject, Ordinal: int(attempt.Ordinal), Claim: attempt.Claim, Policy: attempt.Policy})
}
