package checker

import (
	"errors"
	"fmt"
	"regexp"
	"sync"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/ext"

	"github.com/lorvane/quorate/claim"
)

const (
	maxExpressionLength = 2048
	// maxPolicyCost bounds the sum of the worst-case CEL costs of a policy's
	// expressions. The bound is static, so evaluation needs no cost tracking and
	// a cost limit can never fail an honest vote.
	maxPolicyCost = 10_000
)

var ruleNamePattern = regexp.MustCompile(`^[a-z][a-z0-9_]{0,63}$`)

// compiledRule is a CEL expression that must be true.
type compiledRule struct {
	description   string
	verdict       claim.Verdict
	needsFullForm bool
	needsPayout   bool
	program       cel.Program
	violation     error
}

// ruleSelection is a subset of a policy's rules.
type ruleSelection uint8

const (
	allRules ruleSelection = iota
	// verdictRules reference neither the payout nor the reason codes.
	verdictRules
	// payoutRules reference the payout.
	payoutRules
)

func (r *compiledRule) isSelected(selection ruleSelection) bool {
	return selection == allRules || selection == verdictRules && !r.needsFullForm || selection == payoutRules && r.needsPayout
}

// evaluateInput returns an error if the expression is false or has a runtime error.
func (r *compiledRule) evaluateInput(input *ruleInput) error {
	result, _, err := r.program.Eval(input)
	if err != nil {
		return fmt.Errorf("%s failed to evaluate: %w", r.description, err)
	}
	if result != types.True {
		return r.violation
	}
	return nil
}

var getEnvironment = sync.OnceValue(func() *cel.Env {
	options := []cel.EnvOption{
		// Version 0 holds math.least and math.greatest. Pinning it keeps a library
		// upgrade from changing which policies are valid.
		ext.Math(ext.MathVersion(0)),
		cel.Function("day_number", cel.Overload("day_number_string", []*cel.Type{cel.StringType}, cel.IntType, cel.UnaryBinding(computeDayNumber))),
		cel.ParserExpressionSizeLimit(maxExpressionLength),
	}
	for name, declaration := range variables {
		options = append(options, cel.Variable(name, declaration.celType))
	}
	environment, err := cel.NewEnv(options...)
	if err != nil {
		panic(err)
	}
	return environment
})

// ruleCompiler compiles the expressions of one policy against one cost budget.
type ruleCompiler struct{ remainingCost uint64 }

func newRuleCompiler() *ruleCompiler { return &ruleCompiler{remainingCost: maxPolicyCost} }

func (c *ruleCompiler) compileRule(description string, verdict claim.Verdict, expression string) (*compiledRule, error) {
	environment := getEnvironment()
	checked, err := checkExpression(environment, expression)
	if err != nil {
		return nil, err
	}
	compiled := &compiledRule{description: description, verdict: verdict, violation: errors.New(description + " is violated")}
	for _, reference := range checked.NativeRep().ReferenceMap() {
		compiled.needsFullForm = compiled.needsFullForm || variables[reference.Name].needsFullForm
		compiled.needsPayout = compiled.needsPayout || reference.Name == payoutVariable
	}
	cost, err := environment.EstimateCost(checked, sizeEstimator{})
	if err != nil {
		return nil, err
	}
	if cost.Max > c.remainingCost {
		return nil, fmt.Errorf("worst-case CEL cost %d exceeds the remaining %d of the policy's limit of %d", cost.Max, c.remainingCost, maxPolicyCost)
	}
	c.remainingCost -= cost.Max
	compiled.program, err = environment.Program(checked, cel.EvalOptions(cel.OptOptimize))
	return compiled, err
}
