package checker

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/types"

	"github.com/lorvane/quorate/claim"
)

const maxExpressionLength = 2048

// RuleError reports that a form fails one expression of the policy.
type RuleError struct {
	// Rule is the name of a rule, or a reason code whose requirement failed.
	Rule string
	// Cause is the runtime error of the expression, without any value of the claim. It is
	// empty if the expression is false.
	Cause string
}

func (e *RuleError) Error() string {
	description := "rule " + e.Rule
	if codePattern.MatchString(e.Rule) {
		description = "requirement of reason code " + e.Rule
	}
	if e.Cause != "" {
		return description + " failed to evaluate: " + e.Cause
	}
	return description + " is violated"
}

var ruleNamePattern = regexp.MustCompile(`^[a-z][a-z0-9_]{0,63}$`)

// compiledRule is a CEL expression that must be true.
type compiledRule struct {
	name          string
	verdict       claim.Verdict
	needsFullForm bool
	needsPayout   bool
	program       cel.Program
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
		return &RuleError{Rule: r.name, Cause: describeRuntimeError(err)}
	}
	if result != types.True {
		return &RuleError{Rule: r.name}
	}
	return nil
}

// ruleCompiler compiles the expressions of one policy against one cost budget.
type ruleCompiler struct {
	environment *cel.Env
	variables   variableSet
	policyChecks
	remainingCost uint64
}

func newRuleCompiler(variables variableSet, checks policyChecks) (*ruleCompiler, error) {
	var options []cel.EnvOption
	for name, declaration := range variables {
		options = append(options, cel.Variable(name, declaration.celType))
	}
	environment, err := getBaseEnvironment().Extend(options...)
	return &ruleCompiler{environment: environment, variables: variables, policyChecks: checks, remainingCost: maxPolicyCost}, err
}

func (c *ruleCompiler) compileRule(name string, verdict claim.Verdict, expression string) (*compiledRule, error) {
	checked, err := checkExpression(c.environment, expression)
	if err != nil {
		return nil, err
	}
	if c.refusesMessageLiterals && hasMessageLiteral(checked) {
		return nil, errors.New("expression has a message literal, which can hold a timestamp or a double")
	}
	// An expression cannot read a variable without spelling its name, and evaluating a rule that
	// only appears to read the payout does no harm.
	compiled := &compiledRule{name: name, verdict: verdict, needsPayout: strings.Contains(expression, payoutVariable)}
	for _, reference := range checked.NativeRep().ReferenceMap() {
		compiled.needsFullForm = compiled.needsFullForm || c.variables.findVariable(reference.Name).needsFullForm
	}
	if c.limitsCost {
		if err := c.chargeCost(checked); err != nil {
			return nil, err
		}
	}
	compiled.program, err = c.environment.Program(checked, cel.EvalOptions(cel.OptOptimize))
	return compiled, err
}

func (c *ruleCompiler) chargeCost(checked *cel.Ast) error {
	maxCost, err := estimateCost(c.environment, checked, c.variables)
	if err != nil {
		return err
	}
	if maxCost > c.remainingCost {
		return fmt.Errorf("worst-case CEL cost %d exceeds the remaining %d of the policy's limit of %d", maxCost, c.remainingCost, maxPolicyCost)
	}
	c.remainingCost -= maxCost
	return nil
}
