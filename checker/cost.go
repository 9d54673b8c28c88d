package checker

import (
	"cmp"
	"errors"
	"fmt"
	"regexp/syntax"
	"slices"
	"strings"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/cost"
	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/traits"
)

const (
	// maxPolicyCost bounds the sum of the worst-case costs of a policy's expressions. The bound is
	// static, so evaluation needs no cost tracking and a cost limit can never fail an honest vote.
	maxPolicyCost = 10_000
	// maxStringLength bounds every string that an expression can build. CEL charges a constant
	// for size, the conversions and map lookups, although each reads the whole string.
	maxStringLength = 1024
	// regexStepsPerCostUnit converts steps of the regular expression engine to CEL's cost units.
	regexStepsPerCostUnit = 8
)

// listExtremumOverloads are math.greatest and math.least of a list, which CEL estimates at one unit.
var listExtremumOverloads = []string{"math_@max_list_int", "math_@min_list_int"}

// estimateCost returns an upper bound of the cost of evaluating checked.
func estimateCost(environment *cel.Env, checked *cel.Ast, variables variableSet) (uint64, error) {
	estimator := &costEstimator{variables: variables}
	for _, node := range ast.MatchDescendants(ast.NavigateAST(checked.NativeRep()), ast.KindMatcher(ast.LiteralKind)) {
		if literal, hasSize := node.AsLiteral().(traits.Sizer); hasSize {
			estimator.checkStringLength(uint64(literal.Size().(types.Int)))
		}
	}
	estimate, err := environment.EstimateCost(checked, estimator)
	return estimate.Max, cmp.Or(estimator.err, err)
}

// costEstimator gives CEL's static analysis the sizes of the variables, and the cost of the calls
// for which CEL's own estimate is not an upper bound.
type costEstimator struct {
	variables variableSet
	// err reports the first construct whose cost has no bound.
	err error
}

func (e *costEstimator) checkStringLength(length uint64) {
	if length > maxStringLength {
		e.err = cmp.Or(e.err, fmt.Errorf("expression can build a string of more than %d characters, whose cost has no bound", maxStringLength))
	}
}

func (e *costEstimator) EstimateSize(node cost.AstNode) *cost.SizeEstimate {
	path := node.Path()
	if len(path) == 0 {
		return nil
	}
	declaration := e.variables.findVariable(path[0])
	switch {
	case declaration.maxSize == 0:
		return nil
	case len(path) > 1:
		return &cost.SizeEstimate{Max: declaration.maxElementSize}
	}
	return &cost.SizeEstimate{Max: declaration.maxSize}
}

func (e *costEstimator) EstimateCallCost(function, overload string, target *cost.AstNode, operands []cost.AstNode) *cost.CallEstimate {
	if target != nil {
		operands = append([]cost.AstNode{*target}, operands...)
	}
	estimate := &cost.CallEstimate{}
	switch {
	case function == sumFunction || slices.Contains(listExtremumOverloads, overload):
		estimate.Max = getMaxSize(operands[0]) + 1
	case function == overloads.Matches:
		// CEL's estimate follows the length of the pattern, but the 8 characters of x{1000}y
		// compile to 1,000 instructions, each of which can run at each character of the input.
		instructionCount, err := countRegexInstructions(operands[1].Expr())
		e.err = cmp.Or(e.err, err)
		estimate.Max = instructionCount*(min(getMaxSize(operands[0]), maxStringLength)+1)/regexStepsPerCostUnit + 1
	case overload == overloads.AddString || overload == overloads.AddBytes:
		e.checkStringLength(getMaxSize(operands[0]) + getMaxSize(operands[1]))
		return nil
	default:
		return nil
	}
	return estimate
}

// getMaxSize returns the maximum length of a string or list. An unknown length exceeds every limit.
func getMaxSize(node cost.AstNode) uint64 {
	if size := node.ComputedSize(); size != nil {
		return min(size.Max, maxPolicyCost)
	}
	return maxPolicyCost
}

func countRegexInstructions(operand ast.Expr) (uint64, error) {
	pattern, isLiteral := operand.AsLiteral().(types.String)
	if !isLiteral {
		return 0, errors.New("the pattern of matches must be a string literal, so that its cost is known")
	}
	parsed, err := syntax.Parse(string(pattern), syntax.Perl)
	if err != nil {
		return 0, fmt.Errorf("the pattern %.64q of matches is not a valid regular expression", pattern)
	}
	program, err := syntax.Compile(parsed.Simplify())
	if err != nil {
		return 0, err
	}
	return uint64(len(program.Inst)), nil
}

// findVariable returns the variable that a checked reference names, or the zero value. CEL keeps
// the leading dot of a name that a comprehension's variable would otherwise shadow.
func (v variableSet) findVariable(reference string) variable {
	return v[strings.TrimPrefix(reference, ".")]
}
