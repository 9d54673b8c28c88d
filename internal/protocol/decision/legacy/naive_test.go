package legacy_test

import (
	"slices"
	"sort"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
)

// naiveRule is a second implementation for a tally that awaits no vote. It follows the prose of
// the rule with slices and maps, and shares no code with the package.
type naiveRule struct {
	families []int
	input    decision.Input
	policy   *checker.Policy
}

func (r naiveRule) computeThreshold() int {
	sizes := map[int]int{}
	largestSize := 0
	for _, family := range r.families {
		sizes[family]++
		largestSize = max(largestSize, sizes[family])
	}
	replicaCount, faultLimit := len(r.families), (len(r.families)-1)/3
	threshold := 0
	for 2*threshold <= replicaCount+faultLimit || threshold <= faultLimit+largestSize {
		threshold++
	}
	return threshold
}

func (r naiveRule) getLastForm(replica int) claim.Form {
	if second := r.input.Ballots[replica].SecondForm; second.Verdict != claim.NoVerdict {
		return second
	}
	return r.input.Ballots[replica].Form
}

func (r naiveRule) listAnswers(matches func(claim.Form) bool) []int {
	var replicas []int
	for replica, ballot := range r.input.Ballots {
		if ballot.Cast && ballot.Status != decision.Excluded && r.getLastForm(replica).Verdict != claim.NoVerdict && matches(r.getLastForm(replica)) {
			replicas = append(replicas, replica)
		}
	}
	return replicas
}

func matchAny(claim.Form) bool { return true }

func haveSameVerdict(lower, higher claim.Form) bool { return lower.Verdict == higher.Verdict }

func fitOneWindow(lower, higher claim.Form) bool {
	return haveSameVerdict(lower, higher) && slices.Equal(lower.ReasonCodes, higher.ReasonCodes) &&
		higher.PayoutCents >= lower.PayoutCents && higher.PayoutCents <= lower.PayoutCents+max(100, lower.PayoutCents/50)
}

// isSupported ignores the dissent that agrees with a form in exempting.
func (r naiveRule) isSupported(candidate claim.Form, agree func(lower, higher claim.Form) bool, exempting ...claim.Form) bool {
	supporters := r.listAnswers(func(form claim.Form) bool { return agree(candidate, form) })
	type dissent struct {
		replica, family int
		form            claim.Form
	}
	var dissents []dissent
	firstSupporterCount := 0
	for _, replica := range r.listAnswers(matchAny) {
		ballot := r.input.Ballots[replica]
		if ballot.Status != decision.Active {
			continue
		}
		if slices.Contains(supporters, replica) && agree(candidate, ballot.Form) {
			firstSupporterCount++
		}
		for _, form := range []claim.Form{ballot.Form, ballot.SecondForm} {
			isExempt := slices.ContainsFunc(exempting, func(other claim.Form) bool { return agree(form, other) || agree(other, form) })
			if form.Verdict != claim.NoVerdict && !agree(candidate, form) && !isExempt {
				dissents = append(dissents, dissent{replica, r.families[replica], form})
			}
		}
	}
	for _, first := range dissents {
		for _, second := range dissents {
			if first.family != second.family && !r.input.Ballots[first.replica].CorrelatedWith.Contains(second.replica) && agree(first.form, second.form) {
				return firstSupporterCount >= r.computeThreshold()+1+int(r.input.SupportMargin)
			}
		}
	}
	return len(supporters) >= r.computeThreshold()
}

func (r naiveRule) findSemanticCommit(exemptsAgreeing bool) (best decision.Result, found bool) {
	var bestLowestCents int64
	for _, anchor := range r.listAnswers(matchAny) {
		lowest := r.getLastForm(anchor)
		supporters := r.listAnswers(func(form claim.Form) bool { return fitOneWindow(lowest, form) })
		var amounts []int
		for _, replica := range supporters {
			amounts = append(amounts, int(r.getLastForm(replica).PayoutCents))
		}
		sort.Ints(amounts)
		median := lowest
		median.PayoutCents = int64(amounts[(len(amounts)-1)/2])
		isBelowTier := slices.ContainsFunc(r.policy.GetTiers(), func(tier checker.Tier) bool {
			return median.PayoutCents > tier.AboveCents && len(supporters) < tier.Supporters
		})
		isSupported := r.isSupported(lowest, fitOneWindow) || exemptsAgreeing && r.isSupported(lowest, fitOneWindow, median)
		if isBelowTier || !isSupported || !r.isSupported(lowest, haveSameVerdict) || r.policy.Check(&testFacts, median) != nil {
			continue
		}
		if len(supporters) > len(best.Supporters) || len(supporters) == len(best.Supporters) && lowest.PayoutCents < bestLowestCents {
			best, bestLowestCents, found = decision.Result{Outcome: claim.SemanticCommit, Form: median, Supporters: supporters}, lowest.PayoutCents, true
		}
	}
	return best, found
}

func (r naiveRule) decideOutcome() decision.Result {
	for _, exemptsAgreeing := range []bool{false, true} {
		if result, found := r.findSemanticCommit(exemptsAgreeing); found {
			return result
		}
	}
	leadingCount := 0
	for _, verdict := range []claim.Verdict{claim.Approve, claim.Deny} {
		supporters := r.listAnswers(func(form claim.Form) bool { return form.Verdict == verdict })
		if r.isSupported(claim.Form{Verdict: verdict}, haveSameVerdict) {
			return decision.Result{Outcome: claim.VerdictCommit, Form: claim.Form{Verdict: verdict}, Supporters: supporters}
		}
		leadingCount = max(leadingCount, len(supporters))
	}
	overdueCount := 0
	for _, ballot := range r.input.Ballots {
		if r.input.Expired && !ballot.Cast && ballot.Status != decision.Excluded {
			overdueCount++
		}
	}
	result := decision.Result{Outcome: claim.Abort, AbortReason: claim.InsufficientVotes}
	if len(r.listAnswers(matchAny)) >= r.computeThreshold() {
		result.AbortReason = claim.SplitVerdict
	}
	if leadingCount+overdueCount >= r.computeThreshold() {
		result.AbortReason = claim.Expired
	}
	if leadingCount >= r.computeThreshold() {
		result.AbortReason = claim.Contested
	}
	return result
}
