package checker

import (
	"sync"
	"time"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
	"cel.dev/cel-go/ext"
)

const sumFunction = "sum"

// getBaseEnvironment returns the CEL environment without variables, which each policy extends.
var getBaseEnvironment = sync.OnceValue(func() *cel.Env {
	environment, err := cel.NewEnv(
		// Pinning the versions keeps a library upgrade from changing which policies are valid.
		ext.Math(ext.MathVersion(0)),
		ext.TwoVarComprehensions(ext.TwoVarComprehensionsVersion(0)),
		cel.Function("day_number", cel.Overload("day_number_string", []*cel.Type{cel.StringType}, cel.IntType, cel.UnaryBinding(computeDayNumber))),
		cel.Function(sumFunction, cel.Overload("sum_list_int", []*cel.Type{cel.ListType(cel.IntType)}, cel.IntType, cel.UnaryBinding(computeSum))),
		cel.ParserExpressionSizeLimit(maxExpressionLength),
	)
	if err != nil {
		panic(err)
	}
	return environment
})

// computeDayNumber implements the CEL function day_number: the number of days
// from 1970-01-01 to a date in the format YYYY-MM-DD.
func computeDayNumber(value ref.Val) ref.Val {
	text, _ := value.(types.String)
	date, err := time.Parse(time.DateOnly, string(text))
	if err != nil {
		return newPublicError("day_number requires a date in the format YYYY-MM-DD")
	}
	const secondsPerDay = 24 * 60 * 60
	return types.Int(date.Unix() / secondsPerDay)
}

// computeSum implements the CEL function sum. An overflow is a runtime error.
func computeSum(list ref.Val) ref.Val {
	var total ref.Val = types.IntZero
	for iterator := list.(traits.Lister).Iterator(); iterator.HasNext() == types.True && !types.IsError(total); {
		total = total.(types.Int).Add(iterator.Next())
	}
	return total
}
