package checker

import (
	"time"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/cost"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"

	"github.com/lorvane/quorate/claim"
)

// variable declares a name that a CEL expression can reference.
type variable struct {
	celType *cel.Type
	// maxSize bounds the length of a string or list for cost estimation.
	maxSize uint64
	// needsFullForm marks a variable that a verdict-only form lacks.
	needsFullForm bool
	getValue      func(*ruleInput) ref.Val
}

const (
	dateLength     = uint64(len(time.DateOnly))
	payoutVariable = "payout_cents"
)

var variables = map[string]variable{
	"claim_id":                  declareString(claim.MaxIDLength, func(input *ruleInput) string { return input.facts.ID }),
	"attempt":                   declareInteger(func(input *ruleInput) int64 { return int64(input.facts.Attempt) }),
	"loss_date":                 declareString(dateLength, func(input *ruleInput) string { return input.facts.LossDate }),
	"claimed_cents":             declareInteger(func(input *ruleInput) int64 { return input.facts.ClaimedCents }),
	"coverage.type":             declareString(claim.MaxCoverageTypeLength, func(input *ruleInput) string { return input.facts.Coverage.Type }),
	"coverage.limit_cents":      declareInteger(func(input *ruleInput) int64 { return input.facts.Coverage.LimitCents }),
	"coverage.deductible_cents": declareInteger(func(input *ruleInput) int64 { return input.facts.Coverage.DeductibleCents }),
	"coverage.effective_from":   declareString(dateLength, func(input *ruleInput) string { return input.facts.Coverage.EffectiveFrom }),
	"coverage.effective_to":     declareString(dateLength, func(input *ruleInput) string { return input.facts.Coverage.EffectiveTo }),
	"verdict":                   declareString(uint64(len("approve")), func(input *ruleInput) string { return input.form.Verdict.String() }),
	payoutVariable: {
		celType: cel.IntType, needsFullForm: true,
		getValue: func(input *ruleInput) ref.Val { return types.Int(input.form.PayoutCents) },
	},
	"reason_codes": {
		celType: cel.ListType(cel.StringType), maxSize: claim.MaxReasonCodes, needsFullForm: true,
		getValue: func(input *ruleInput) ref.Val {
			return types.NewStringList(types.DefaultTypeAdapter, input.form.ReasonCodes)
		},
	},
}

func declareString(maxSize uint64, getField func(*ruleInput) string) variable {
	return variable{celType: cel.StringType, maxSize: maxSize, getValue: func(input *ruleInput) ref.Val { return types.String(getField(input)) }}
}

func declareInteger(getField func(*ruleInput) int64) variable {
	return variable{celType: cel.IntType, getValue: func(input *ruleInput) ref.Val { return types.Int(getField(input)) }}
}

// ruleInput implements cel.Activation. It converts only the variables that a rule reads.
type ruleInput struct {
	facts *claim.Facts
	form  claim.Form
}

func (input *ruleInput) ResolveName(name string) (any, bool) {
	declaration, ok := variables[name]
	if !ok {
		return nil, false
	}
	return declaration.getValue(input), true
}

func (*ruleInput) Parent() cel.Activation { return nil }

// sizeEstimator gives CEL's static cost analysis the maximum sizes of the variables.
type sizeEstimator struct{}

func (sizeEstimator) EstimateSize(node cost.AstNode) *cost.SizeEstimate {
	path := node.Path()
	if len(path) == 0 || variables[path[0]].maxSize == 0 {
		return nil
	}
	if len(path) > 1 { // An element of reason_codes, the only container.
		return &cost.SizeEstimate{Max: maxCodeLength}
	}
	return &cost.SizeEstimate{Max: variables[path[0]].maxSize}
}

func (sizeEstimator) EstimateCallCost(string, string, *cost.AstNode, []cost.AstNode) *cost.CallEstimate {
	return nil
}

// computeDayNumber implements the CEL function day_number: the number of days
// from 1970-01-01 to a date in the format YYYY-MM-DD.
func computeDayNumber(value ref.Val) ref.Val {
	text, _ := value.(types.String)
	date, err := time.Parse(time.DateOnly, string(text))
	if err != nil {
		return types.NewErr("day_number requires a date in the format YYYY-MM-DD")
	}
	const secondsPerDay = 24 * 60 * 60
	return types.Int(date.Unix() / secondsPerDay)
}
