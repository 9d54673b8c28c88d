package bench

import (
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/bench/history"
	"github.com/lorvane/quorate/internal/sim/liar"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/sim/simmodel"
)

// countContestedCommits judges by the simulator's draws, so it includes the answers of replicas that never voted.
// It counts nothing if a liar can make a ballot differ from its draw.
func (r *run) countContestedCommits(report *Report, decided []*history.Attempt, sampler *simmodel.Sampler) {
	if slices.ContainsFunc(r.Scenario.Adversaries, func(adversary scenario.Adversary) bool { return liar.FindStrategy(adversary.Behavior) != nil }) {
		return
	}
	familyIndexes, answers := liar.ListFamilyIndexes(r.Scenario), map[int]claim.Form{}
	for _, attempt := range decided {
		for replica := range familyIndexes {
			answers[replica] = sampler.DrawAnswer(attempt.Facts, replica, attempt.SentAt).Form
		}
		form, hasSetTotal := sampler.GetReference(attempt.Facts), attempt.Decision.HasSetTotal()
		if hasSetTotal {
			form = attempt.Decision.GetEffect().GetForm()
		}
		if history.FindContest(form, answers, familyIndexes, r.target.policy) != nil {
			if report.ContestedClaims++; hasSetTotal {
				report.ContestedCommits++
			}
		}
	}
}
