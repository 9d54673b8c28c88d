package checker

import (
	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

// declareFacts adds a variable for each scalar fact and for each field of an object. A field of a
// list of objects is the list of that field's values, so no expression handles nested containers.
func (v variableSet) declareFacts(facts []Fact) {
	v["fact_names"] = variable{
		celType: cel.ListType(cel.StringType), maxSize: maxFactCount, maxElementSize: maxCodeLength,
		getValue: readDeclaredFacts(func(members map[string]any) ref.Val {
			var names []string
			for _, fact := range facts {
				if members[fact.Name] != nil {
					names = append(names, fact.Name)
				}
			}
			return types.NewStringList(types.DefaultTypeAdapter, names)
		}),
	}
	for _, fact := range facts {
		if fact.Type != FactObject {
			v["facts."+fact.Name] = declareFact(fact, fact.Type, func(value any) any { return value })
		}
		for _, field := range fact.Fields {
			v["facts."+fact.Name+"."+field.Name] = declareFact(fact, field.Type, func(object any) any { return object.(map[string]any)[field.Name] })
		}
	}
}

var scalarTypes = map[FactType]*cel.Type{FactString: cel.StringType, FactDate: cel.StringType, FactInt: cel.IntType, FactBool: cel.BoolType}

func declareFact(fact Fact, scalarType FactType, selectScalar func(any) any) variable {
	convertValue := func(value any) ref.Val {
		scalar := selectScalar(value)
		if number, isNumber := scalar.(float64); isNumber {
			return types.Int(number)
		}
		return types.DefaultTypeAdapter.NativeToValue(scalar)
	}
	if !fact.List {
		return variable{celType: scalarTypes[scalarType], maxSize: maxFactStringLength, getValue: readDeclaredFacts(func(members map[string]any) ref.Val {
			if members[fact.Name] == nil {
				return newPublicError("the claim has no fact %s", fact.Name)
			}
			return convertValue(members[fact.Name])
		})}
	}
	return variable{
		celType: cel.ListType(scalarTypes[scalarType]), maxSize: uint64(fact.getMaxItems()), maxElementSize: maxFactStringLength,
		getValue: readDeclaredFacts(func(members map[string]any) ref.Val {
			elements, _ := members[fact.Name].([]any)
			values := make([]ref.Val, len(elements))
			for index, element := range elements {
				values[index] = convertValue(element)
			}
			return types.NewRefValList(types.DefaultTypeAdapter, values)
		}),
	}
}

// factConverter computes the value of one variable from the decoded facts.
type factConverter func(members map[string]any) ref.Val

// readDeclaredFacts decodes the claim's facts once for each check. It validates them again, because
// the facts in an accusation were never admitted and the cost bound assumes the declared sizes.
// It also converts each variable once, because the bound charges a constant for a reference.
func readDeclaredFacts(convert factConverter) func(*ruleInput) ref.Val {
	return func(input *ruleInput) ref.Val {
		if input.factValues == nil {
			input.declaredFacts, input.declaredFactsError = input.policy.decodeFacts(input.facts.DeclaredFacts)
			input.factValues = map[*factConverter]ref.Val{}
		}
		if input.declaredFactsError != nil {
			return newPublicError("%s", input.declaredFactsError)
		}
		if input.factValues[&convert] == nil {
			input.factValues[&convert] = convert(input.declaredFacts)
		}
		return input.factValues[&convert]
	}
}
