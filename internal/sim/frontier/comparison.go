package frontier

import (
	"slices"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// comparisonRule is an alternative to the production rule. It sees all votes of a claim at once.
type comparisonRule struct {
	name      string
	threshold int
	// isExact requires identical amounts.
	isExact bool
	// contestedSurplus is the number of active supporters beyond threshold that a contested
	// candidate needs; 0 disables the contested rule.
	contestedSurplus int
	// requiresRival counts only dissenters that agree with each other as a contest.
	requiresRival bool
	// votesPerCode falls back to agreement on verdict and amount alone, and then commits each
	// code that most of those supporters give.
	votesPerCode bool
}

// listComparisonRules returns the alternatives for a committee with the support threshold t.
// journal/decision-rule.md explains those after the first four.
func listComparisonRules(replicaCount, t int) []comparisonRule {
	return []comparisonRule{
		{name: "exact match", threshold: t, isExact: true},
		{name: "majority", threshold: replicaCount/2 + 1},
		{name: "plain t", threshold: t},
		{name: "plain t+1", threshold: t + 1},
		{name: "any dissent t+1", threshold: t, contestedSurplus: 1},
		{name: "rival t+1", threshold: t, contestedSurplus: 1, requiresRival: true},
		{name: "rival t+3", threshold: t, contestedSurplus: 3, requiresRival: true},
		{name: "per-code", threshold: t, contestedSurplus: 1, requiresRival: true, votesPerCode: true},
	}
}

// ballotBox holds the votes of one claim, grouped once for all rules.
type ballotBox struct {
	families decision.Families
	policy   *checker.Policy
	facts    *claim.Facts
	active   replicaset.Set

	ballots            []decision.Ballot
	approving, denying replicaset.Set
	grouping           decision.Grouping
}

// loadForms replaces the votes with forms, in which the zero form is no answer.
func (b *ballotBox) loadForms(forms []claim.Form) {
	b.ballots, b.approving, b.denying = b.ballots[:0], 0, 0
	for replica, form := range forms {
		ballot := decision.Ballot{Cast: true, Form: form}
		if !b.active.Contains(replica) {
			ballot.Status = decision.Abstaining
		}
		b.ballots = append(b.ballots, ballot)
		switch form.Verdict {
		case claim.Approve:
			b.approving = b.approving.With(replica)
		case claim.Deny:
			b.denying = b.denying.With(replica)
		}
	}
	b.grouping.Build(b.ballots, b.approving|b.denying, b.policy)
}

func (r *comparisonRule) decideOutcome(box *ballotBox) decision.Result {
	if form, supporters := r.findForm(box); supporters != 0 {
		return decision.Result{Outcome: claim.SemanticCommit, Form: form}
	}
	if r.votesPerCode {
		if form, found := r.findFormPerCode(box); found {
			return decision.Result{Outcome: claim.SemanticCommit, Form: form}
		}
	}
	verdictGroups := []replicaset.Set{box.approving, box.denying}
	for index, verdict := range []claim.Verdict{claim.Approve, claim.Deny} {
		if r.isSupported(box, verdictGroups[index], verdictGroups) {
			return decision.Result{Outcome: claim.VerdictCommit, Form: claim.Form{Verdict: verdict}}
		}
	}
	return decision.Result{Outcome: claim.Abort}
}

func (r *comparisonRule) findForm(box *ballotBox) (form claim.Form, supporters replicaset.Set) {
	for _, window := range box.grouping.GetWindows() {
		if window.Count() <= supporters.Count() || !r.isSupported(box, window, box.grouping.GetWindows()) {
			continue
		}
		median := box.ballots[box.grouping.FindMedian(window)].Form
		if !r.isExact || box.countBallots(window, median.Equal) >= r.threshold {
			form, supporters = median, window
		}
	}
	return form, supporters
}

func (r *comparisonRule) findFormPerCode(box *ballotBox) (claim.Form, bool) {
	var codes []string
	withoutCodes := make([]claim.Form, len(box.ballots))
	for replica, ballot := range box.ballots {
		withoutCodes[replica] = claim.Form{Verdict: ballot.Form.Verdict, PayoutCents: ballot.Form.PayoutCents}
		codes = append(codes, ballot.Form.ReasonCodes...)
	}
	reduced := ballotBox{families: box.families, policy: box.policy, active: box.active}
	reduced.loadForms(withoutCodes)
	form, supporters := r.findForm(&reduced)
	slices.Sort(codes)
	for _, code := range slices.Compact(codes) {
		if 2*box.countBallots(supporters, func(other claim.Form) bool { return slices.Contains(other.ReasonCodes, code) }) > supporters.Count() {
			form.ReasonCodes = append(form.ReasonCodes, code)
		}
	}
	return form, supporters != 0 && box.policy.Check(box.facts, form) == nil
}

func (b *ballotBox) countBallots(replicas replicaset.Set, matches func(claim.Form) bool) int {
	count := 0
	for replica := range replicas.All() {
		if matches(b.ballots[replica].Form) {
			count++
		}
	}
	return count
}

// isSupported judges one of groups, which are the sets of replicas that agree with each other.
func (r *comparisonRule) isSupported(box *ballotBox, supporters replicaset.Set, groups []replicaset.Set) bool {
	if supporters.Count() < r.threshold {
		return false
	}
	if r.contestedSurplus == 0 || (supporters&box.active).Count() >= r.threshold+r.contestedSurplus {
		return true
	}
	dissenters := (box.approving | box.denying) & box.active &^ supporters
	if !r.requiresRival {
		return box.families.CountRepresented(dissenters) < 2
	}
	return !slices.ContainsFunc(groups, func(group replicaset.Set) bool {
		return box.families.CountRepresented(group&dissenters) >= 2
	})
}
