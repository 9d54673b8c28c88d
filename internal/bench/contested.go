package bench

import (
	"slices"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/bench/history"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/sim/liar"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/sim/simmodel"
)

// countContestedCommits counts nothing if a liar can make a first ballot differ from the simulator's draw.
func (r *run) countContestedCommits(report *Report, decided []*history.Attempt, sampler *simmodel.Sampler, threshold int) {
	if slices.ContainsFunc(r.Scenario.Adversaries, func(adversary scenario.Adversary) bool {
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

// findRivalForm returns a rival of a largest agreement, if each such agreement has exactly threshold replicas and a rival.
// Otherwise it returns nil. It does not use the decision rule, whose results it serves to check.
func findRivalForm(forms []claim.Form, familyIndexes []int, threshold int, policy *checker.Policy) (rival *claim.Form) {
	for _, lowest := range forms {
		var dissenters []int
		var payouts []int64
		for replica, form := range forms {
			switch {
			case form.Verdict == claim.NoVerdict:
			case form.PayoutCents >= lowest.PayoutCents && decision.Agree(&lowest, &form, policy):
				payouts = append(payouts, form.PayoutCents)
			default:
				dissenters = append(dissenters, replica)
			}
		}
		if len(payouts) > threshold {
			return nil
		} else if len(payouts) < threshold {
			continue
		}
		slices.Sort(payouts)
		median := lowest
		median.PayoutCents = payouts[(len(payouts)-1)/2]
		dissenters = slices.DeleteFunc(dissenters, func(replica int) bool { return decision.Agree(&median, &forms[replica], policy) })
		if rival = findSharedForm(dissenters, forms, familyIndexes, policy); rival == nil {
			return nil
		}
	}
	return rival
}

// findSharedForm returns a form on which two of replicas from different families agree, or nil.
func findSharedForm(replicas []int, forms []claim.Form, familyIndexes []int, policy *checker.Policy) *claim.Form {
	for _, first := range replicas {
		for _, second := range replicas {
			if familyIndexes[first] != familyIndexes[second] && decision.Agree(&forms[first], &forms[second], policy) {
				return &forms[first]
			}
		}
	}
	return nil
}

// overridesRival reports whether a decision with outcome and verdict commits something that rival disputes.
func overridesRival(outcome claim.Outcome, verdict claim.Verdict, rival *claim.Form) bool {
	return outcome == claim.SemanticCommit || outcome == claim.VerdictCommit && verdict != rival.Verdict
}
