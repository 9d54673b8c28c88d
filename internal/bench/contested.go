package bench

import (
	"slices"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/bench/history"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/sim/liar"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/sim/simmodel"
)

// countContestedCommits counts nothing if a hedge or a liar can make a first ballot differ from the simulator's draw.
func (r *run) countContestedCommits(report *Report, decided []*history.Attempt, sampler *simmodel.Sampler, threshold int) {
	if r.Scenario.Models.Settings.Hedging != model.HedgingOff || slices.ContainsFunc(r.Scenario.Adversaries, func(adversary scenario.Adversary) bool {
		return adversary.Behavior == liar.Mute || liar.FindStrategy(adversary.Behavior) != nil
	}) {
		return
	}
	familyIndexes := liar.ListFamilyIndexes(r.Scenario)
	forms := make([]claim.Form, len(familyIndexes))
	for _, attempt := range decided {
		for replica := range forms {
			forms[replica] = sampler.DrawAnswer(attempt.Facts, replica, attempt.SentAt).Form
		}
		if rival := findRivalForm(forms, familyIndexes, threshold, r.target.policy); rival != nil {
			report.ContestedClaims++
			if overridesRival(attempt.Decision.Outcome, attempt.Decision.GetForm().Verdict, rival) {
				report.ContestedCommits++
			}
		}
	}
}

// findRivalForm returns a form on which replicas of two families agree, while exactly threshold other replicas agree
// on another. It returns nil if there is none. It does not use the decision rule, whose results it serves to check.
func findRivalForm(forms []claim.Form, familyIndexes []int, threshold int, policy *checker.Policy) *claim.Form {
	// Any threshold replicas include one of these candidates.
	for candidate := range len(forms) - threshold + 1 {
		var dissenters []int
		for replica := range forms {
			if forms[replica].Verdict == claim.NoVerdict || !decision.Agree(&forms[candidate], &forms[replica], policy) {
				dissenters = append(dissenters, replica)
			}
		}
		if supporterCount := len(forms) - len(dissenters); supporterCount > threshold {
			return nil
		} else if supporterCount < threshold {
			continue
		}
		for _, first := range dissenters {
			for _, second := range dissenters {
				if familyIndexes[first] != familyIndexes[second] && forms[first].Verdict != claim.NoVerdict && decision.Agree(&forms[first], &forms[second], policy) {
					return &forms[first]
				}
			}
		}
	}
	return nil
}

// overridesRival reports whether a decision with outcome and verdict commits something that rival disputes.
func overridesRival(outcome claim.Outcome, verdict claim.Verdict, rival *claim.Form) bool {
	return outcome == claim.SemanticCommit || outcome == claim.VerdictCommit && verdict != rival.Verdict
}
