package legacy_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/decision/legacy"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// The first three amounts form two overlapping windows. No drawn tally has the last two forms.
var completionForms = []claim.Form{
	newApproval(100_000), newApproval(101_500), newApproval(103_000), newApproval(150_000), newDenial("SUSPECTED_FRAUD"), {},
	newApproval(50_000), newDenial("EXCLUDED_PERIL"),
}

// completionSearch visits every combination of answers of every subset of the awaited replicas.
type completionSearch struct {
	naiveRule
	rule *legacy.Rule
	// outcomes holds the type, verdict and abort reason of each combination in which all have answered.
	outcomes                     map[string]bool
	canRevote, canCommitFullForm bool
}

func formatOutcome(result decision.Result) string {
	return fmt.Sprint(result.Outcome, " ", result.Form.Verdict, " ", result.AbortReason)
}

func (s *completionSearch) visitCompletions(awaited []int, isComplete bool) {
	if len(awaited) == 0 {
		s.canRevote = s.canRevote || s.rule.SelectRevoters(s.input, -cluster.ComputeFaultLimit(len(s.families)), s.policy) != 0
		if isComplete {
			result := s.decideOutcome()
			s.outcomes[formatOutcome(result)] = true
			s.canCommitFullForm = s.canCommitFullForm || result.Outcome == claim.SemanticCommit
		}
		return
	}
	s.visitCompletions(awaited[1:], false)
	ballot := &s.input.Ballots[awaited[0]]
	original := *ballot
	for _, form := range completionForms {
		if original.Cast {
			ballot.SecondCast, ballot.SecondForm = true, form
		} else {
			ballot.Cast, ballot.Form = true, form
		}
		s.visitCompletions(awaited[1:], isComplete)
	}
	*ballot = original
}

func drawPartialInput(random *rand.Rand, replicaCount int) (input decision.Input, awaited []int) {
	forms := completionForms[:len(completionForms)-2]
	majority, noise := forms[random.IntN(len(forms))], 0.15+0.6*random.Float64()
	drawForm := func() claim.Form {
		if random.Float64() < noise {
			return forms[random.IntN(len(forms))]
		}
		return majority
	}
	input.SupportMargin = decision.SupportMargin(random.IntN(3))
	awaited = random.Perm(replicaCount)[:1+random.IntN(5)/2]
	for replica := range replicaCount {
		ballot := decision.Ballot{Cast: true, Form: drawForm(), Awaited: slices.Contains(awaited, replica)}
		if ballot.Awaited && random.IntN(4) > 0 {
			ballot = decision.Ballot{Awaited: true}
		} else if !ballot.Awaited && random.IntN(8) == 0 {
			ballot.SecondCast, ballot.SecondForm = true, drawForm()
		}
		if random.IntN(20) == 0 {
			ballot.Status = decision.Abstaining
		} else if !ballot.Awaited && random.IntN(30) == 0 {
			ballot.Status = decision.Excluded
		}
		input.Ballots = append(input.Ballots, ballot)
	}
	for range random.IntN(2) * 3 * replicaCount {
		pair := random.Perm(replicaCount)
		input.Ballots[pair[0]].CorrelatedWith.Add(pair[1])
		input.Ballots[pair[1]].CorrelatedWith.Add(pair[0])
	}
	return input, awaited
}

func TestWeakerOutcomeIsCertainExactlyIfEveryCompletionYieldsIt(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	policies := []*checker.Policy{checker.GetDefaultPolicy(), newTieredPolicy(t, 120_000, 12)}
	earlyOutcomes := map[string]bool{}
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		families, policy := [][]int{defaultFamilies, {0, 0, 1, 1, 2, 2, 3}}[random.IntN(2)], policies[random.IntN(2)]
		rule := newRule(t, families, 4)
		input, awaited := drawPartialInput(random, len(families))
		early, isCertain := rule.Evaluate(input, policy, &testFacts)
		for _, replica := range awaited {
			input.Ballots[replica].Awaited = false
		}
		search := completionSearch{naiveRule: naiveRule{families, input, policy}, rule: rule, outcomes: map[string]bool{}}
		search.visitCompletions(awaited, true)
		if isCertain {
			require.Equal(t, map[string]bool{formatOutcome(early): true}, search.outcomes, "seed %d", seed)
			earlyOutcomes[formatOutcome(early)] = true
		}
		if early.Outcome != claim.SemanticCommit {
			require.Equal(t, len(search.outcomes) == 1 && !search.canRevote && !search.canCommitFullForm, isCertain, "seed %d", seed)
		}
	}
	require.GreaterOrEqual(t, len(earlyOutcomes), 6, "expected both commits and three abort reasons: %v", earlyOutcomes)
}

func TestOnlyRulesVersion2RevotesAContestedForm(t *testing.T) {
	for supporterCount, expectedCount := range map[int]int{7: 0, 8: 5, 9: 0} {
		input := decision.Input{Ballots: parseBallots(t, "deny "+strings.Repeat("100 ", supporterCount)+strings.Repeat("abstain ", 11-supporterCount)+"deny")}
		require.Zero(t, newRule(t, defaultFamilies, 4).SelectRevoters(input, -4, checker.GetDefaultPolicy()))
		require.Equal(t, expectedCount, newRule(t, defaultFamilies, 2).SelectRevoters(input, -4, checker.GetDefaultPolicy()).Count())
	}
}
