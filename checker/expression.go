package checker

import (
	"errors"
	"fmt"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/types"
)

// maxCompositeCount bounds the comprehensions and map literals of one
// expression. Type checking takes time exponential in their number.
const maxCompositeCount = 8

// checkExpression parses and type-checks a boolean expression. It accepts only
// the subset of CEL that is deterministic and whose cost estimate is an upper bound.
func checkExpression(environment *cel.Env, expression string) (*cel.Ast, error) {
	parsed, issues := environment.Parse(expression)
	if issues.Err() != nil {
		return nil, convertIssues(issues)
	}
	composites := ast.MatchDescendants(ast.NavigateAST(parsed.NativeRep()), func(node ast.NavigableExpr) bool {
		return node.Kind() == ast.ComprehensionKind || node.Kind() == ast.MapKind
	})
	if len(composites) > maxCompositeCount {
		return nil, fmt.Errorf("expression has %d comprehensions and map literals; the limit is %d", len(composites), maxCompositeCount)
	}
	checked, issues := environment.Check(parsed)
	if issues.Err() != nil {
		return nil, convertIssues(issues)
	}
	if !checked.OutputType().IsExactType(cel.BoolType) {
		return nil, fmt.Errorf("expression must have type bool, got %s", checked.OutputType())
	}
	for _, node := range ast.MatchDescendants(ast.NavigateAST(checked.NativeRep()), ast.AllMatcher()) {
		if err := checkNode(node, checked.NativeRep()); err != nil {
			return nil, err
		}
	}
	return checked, nil
}

// hasMessageLiteral reports whether checked builds a message. A google.protobuf.Any hides the type of its value from checkNode.
func hasMessageLiteral(checked *cel.Ast) bool {
	return len(ast.MatchDescendants(ast.NavigateAST(checked.NativeRep()), ast.KindMatcher(ast.StructKind))) > 0
}

func convertIssues(issues *cel.Issues) error {
	first := issues.Errors()[0]
	return fmt.Errorf("invalid expression at column %d: %.200s", first.Location.Column()+1, first.Message)
}

// checkNode rejects a construct whose result can differ between hosts, which
// could turn an honest vote into evidence. It also rejects nested containers,
// because CEL estimates the cost of comparing them from the outer length alone.
func checkNode(node ast.NavigableExpr, tree *ast.AST) error {
	switch node.Type().Kind() {
	case types.DoubleKind:
		return errors.New("expression uses the type double; use integer cents")
	case types.TimestampKind:
		return errors.New("expression uses the type timestamp, which depends on the host's time zone database; use day_number")
	case types.ListKind, types.MapKind:
		for _, element := range node.Type().Parameters() {
			if kind := element.Kind(); kind != types.IntKind && kind != types.StringKind && kind != types.BoolKind {
				return errors.New("the elements of a list or map must all have type int, string or bool")
			}
		}
	}
	if node.Kind() == ast.ComprehensionKind && tree.GetType(node.AsComprehension().IterRange().ID()).Kind() != types.ListKind {
		return errors.New("expression iterates over a value that is not a list; the iteration order of a map is undefined")
	}
	return nil
}
