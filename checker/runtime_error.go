package checker

import (
	"errors"
	"fmt"
	"strings"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

// publicError is a runtime error whose text holds no value of a claim.
type publicError string

func (e publicError) Error() string { return string(e) }

// newPublicError returns a CEL error. Its arguments may come from the policy, but not from a claim.
func newPublicError(format string, arguments ...any) ref.Val {
	return types.WrapErr(publicError(fmt.Sprintf(format, arguments...)))
}

// runtimeErrorKinds maps the start of an error of the CEL library to its description.
var runtimeErrorKinds = []struct{ prefix, description string }{
	{"no such key", "no such key"},
	{"index ", "index out of bounds"},
	{"division by zero", "division by zero"},
	{"modulus by zero", "modulus by zero"},
	{"integer overflow", "integer overflow"},
	{"unsigned integer overflow", "unsigned integer overflow"},
	{"type conversion error", "type conversion error"},
}

// describeRuntimeError returns only constant text for an error of the CEL library, which quotes its
// operands. The result reaches votes, certified records and logs, which retention never deletes.
func describeRuntimeError(err error) string {
	if public, isPublic := errors.AsType[publicError](err); isPublic {
		return fmt.Sprintf("%.160s", public)
	}
	for _, kind := range runtimeErrorKinds {
		if strings.HasPrefix(err.Error(), kind.prefix) {
			return kind.description
		}
	}
	return "invalid operand"
}
