package checker

import (
	"time"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"

	"github.com/lorvane/quorate/claim"
)

// variable declares a name that a CEL expression can reference.
type variable struct {
	celType *cel.Type
	// maxSize bounds the length of a string or list for cost estimation, and maxElementSize
	// bounds the length of the strings in a list.
	maxSize, maxElementSize uint64
	// needsFullForm marks a variable that a verdict-only form lacks.
	needsFullForm bool
	getValue      func(*ruleInput) ref.Val
}

// variableSet holds the variables of one policy by name.
type variableSet map[string]variable

const (
	dateLength     = uint64(len(time.DateOnly))
	payoutVariable = "payout_cents"
)

func newVariableSet(facts []Fact) variableSet {
	variables := variableSet{
		// The estimate of a rule's cost decides whether a policy is adopted, so it stays that of rules version 2,
		// although an amendment's ID can be 1.5 times as long.
		"claim_id":     {celType: cel.StringType, maxSize: claim.MaxIDLength, getValue: func(input *ruleInput) ref.Val { return types.String(input.facts.ID) }},
		"attempt":      {celType: cel.IntType, getValue: func(input *ruleInput) ref.Val { return types.Int(input.facts.Attempt) }},
		"is_amendment": {celType: cel.BoolType, getValue: func(input *ruleInput) ref.Val { return types.Bool(input.facts.IsAmendment()) }},
		"owed_cents":   {celType: cel.IntType, getValue: func(input *ruleInput) ref.Val { return types.Int(input.facts.History.OwedCents) }},
		"verdict": {
			celType: cel.StringType, maxSize: uint64(len("approve")),
			getValue: func(input *ruleInput) ref.Val { return types.String(input.form.Verdict.String()) },
		},
		payoutVariable: {
			celType: cel.IntType, needsFullForm: true,
			getValue: func(input *ruleInput) ref.Val { return types.Int(input.form.PayoutCents) },
		},
		"reason_codes": {
			celType: cel.ListType(cel.StringType), maxSize: claim.MaxReasonCodes, maxElementSize: maxCodeLength, needsFullForm: true,
			getValue: func(input *ruleInput) ref.Val {
				return types.NewStringList(types.DefaultTypeAdapter, input.form.ReasonCodes)
			},
		},
	}
	variables.declareSummary("", func(facts *claim.Facts) claim.Summary { return facts.GetSummary() })
	variables.declareEarlierClaim("original.", func(history *claim.HistoryContext) claim.Summary { return history.Original })
	variables.declareEarlierClaim("previous.", func(history *claim.HistoryContext) claim.Summary { return history.Previous })
	variables.declareFacts(facts)
	return variables
}

// declareEarlierClaim adds the terms of an earlier claim of the history. An original claim stands
// in for its own predecessors, so a rule that compares the two needs no special case.
func (v variableSet) declareEarlierClaim(prefix string, selectSummary func(*claim.HistoryContext) claim.Summary) {
	getSummary := func(facts *claim.Facts) claim.Summary {
		if !facts.IsAmendment() {
			return facts.GetSummary()
		}
		return selectSummary(&facts.History)
	}
	v.declareSummary(prefix, getSummary)
	v[prefix+"is_known"] = variable{celType: cel.BoolType, getValue: func(input *ruleInput) ref.Val {
		return types.Bool(getSummary(input.facts) != claim.Summary{})
	}}
}

func (v variableSet) declareSummary(prefix string, getSummary func(*claim.Facts) claim.Summary) {
	declareTerm := func(name string, celType *cel.Type, maxSize uint64, getTerm func(claim.Summary) ref.Val) {
		v[prefix+name] = variable{celType: celType, maxSize: maxSize, getValue: func(input *ruleInput) ref.Val {
			summary := getSummary(input.facts)
			if prefix != "" && summary == (claim.Summary{}) {
				return newPublicError("%s%s is unknown, because the record of that claim holds no terms", prefix, name)
			}
			return getTerm(summary)
		}}
	}
	declareTerm("loss_date", cel.StringType, dateLength, func(s claim.Summary) ref.Val { return types.String(s.LossDate) })
	declareTerm("claimed_cents", cel.IntType, 0, func(s claim.Summary) ref.Val { return types.Int(s.ClaimedCents) })
	declareTerm("coverage.type", cel.StringType, claim.MaxCoverageTypeLength, func(s claim.Summary) ref.Val { return types.String(s.Coverage.Type) })
	declareTerm("coverage.limit_cents", cel.IntType, 0, func(s claim.Summary) ref.Val { return types.Int(s.Coverage.LimitCents) })
	declareTerm("coverage.deductible_cents", cel.IntType, 0, func(s claim.Summary) ref.Val { return types.Int(s.Coverage.DeductibleCents) })
	declareTerm("coverage.effective_from", cel.StringType, dateLength, func(s claim.Summary) ref.Val { return types.String(s.Coverage.EffectiveFrom) })
	declareTerm("coverage.effective_to", cel.StringType, dateLength, func(s claim.Summary) ref.Val { return types.String(s.Coverage.EffectiveTo) })
}

// ruleInput implements cel.Activation. It converts only the variables that a rule reads.
type ruleInput struct {
	policy *Policy
	facts  *claim.Facts
	form   claim.Form

	// factValues is nil until the facts are decoded.
	factValues         map[*factConverter]ref.Val
	declaredFacts      map[string]any
	declaredFactsError error
}

func (input *ruleInput) ResolveName(name string) (any, bool) {
	declaration, ok := input.policy.variables[name]
	if !ok {
		return nil, false
	}
	return declaration.getValue(input), true
}

func (*ruleInput) Parent() cel.Activation { return nil }
