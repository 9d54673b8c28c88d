package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/claim"
)

const (
	maxFactCount        = 32
	maxFactStringLength = 256
	defaultMaxItems     = 50
	maxItemsLimit       = 500
)

// FactType is the type of a declared fact, or of the elements of a list.
type FactType string

// The types of facts. A date is a string in the format YYYY-MM-DD.
const (
	FactString FactType = "string"
	FactInt    FactType = "int"
	FactBool   FactType = "bool"
	FactDate   FactType = "date"
	FactObject FactType = "object"
)

// Fact declares one member of a claim's "facts" object.
type Fact struct {
	Name string   `json:"name"`
	Type FactType `json:"type"`
	// List makes the fact a list of at most MaxItems values of Type; 0 selects defaultMaxItems.
	List     bool `json:"list,omitzero"`
	MaxItems int  `json:"max_items,omitzero"`
	Required bool `json:"required,omitzero"`
	// Fields declares the members of an object. They are scalars, and all of them are required.
	Fields []Fact `json:"fields,omitempty"`
	// Description is the definition that the prompt gives to the model.
	Description string `json:"description,omitzero"`
}

func (f *Fact) getMaxItems() int { return cmp.Or(f.MaxItems, defaultMaxItems) }

// GetFacts returns the declared facts in document order.
func (p *Policy) GetFacts() []Fact { return p.definition.Facts }

func validateDeclarations(path string, facts []Fact, isField bool) error {
	if len(facts) > maxFactCount {
		return newKeyError(path, " must have at most %d entries, got %d", maxFactCount, len(facts))
	}
	for index, fact := range facts {
		path := fmt.Sprintf("%s[%d]", path, index)
		switch {
		case !ruleNamePattern.MatchString(fact.Name):
			return newKeyError(path+".name", " must match %s, got %.64q", ruleNamePattern, fact.Name)
		case FindFact(facts[:index], fact.Name) != nil:
			return newKeyError(path+".name", " %q is a duplicate", fact.Name)
		case !slices.Contains([]FactType{FactString, FactInt, FactBool, FactDate, FactObject}, fact.Type):
			return newKeyError(path+".type", " must be string, int, bool, date or object, got %.64q", fact.Type)
		case isField && (fact.List || fact.Type == FactObject):
			return newKeyError(path, " is a field of an object, so it cannot be a list or an object")
		case (fact.Type == FactObject) != (len(fact.Fields) > 0):
			return newKeyError(path+".fields", " is required for the type object, and is not allowed for any other")
		case fact.MaxItems < 0 || fact.MaxItems > maxItemsLimit || fact.MaxItems > 0 && !fact.List:
			return newKeyError(path+".max_items", " applies to a list and must be between 1 and %d, got %d", maxItemsLimit, fact.MaxItems)
		}
		if err := validateDeclarations(path+".fields", fact.Fields, true); err != nil {
			return err
		}
	}
	return nil
}

// FindFact returns the element of facts that has name, or nil.
func FindFact(facts []Fact, name string) *Fact {
	if index := slices.IndexFunc(facts, func(fact Fact) bool { return fact.Name == name }); index >= 0 {
		return &facts[index]
	}
	return nil
}

// ValidateFacts returns a *claim.FieldError unless declared matches the declarations of p. The
// error contains no value of the claim, and is the same on every node.
func (p *Policy) ValidateFacts(declared claim.DeclaredFacts) error {
	_, err := p.decodeFacts(declared)
	return err
}

func (p *Policy) decodeFacts(declared claim.DeclaredFacts) (map[string]any, error) {
	if declared == "" && len(p.definition.Facts) == 0 {
		return nil, nil
	}
	var members map[string]any
	if declared != "" && json.Unmarshal([]byte(declared), &members) != nil {
		return nil, &claim.FieldError{Field: "facts", Problem: "must be a JSON object"}
	}
	return members, validateMembers("facts", members, p.definition.Facts, false)
}

func validateMembers(path string, members map[string]any, facts []Fact, requiresAll bool) error {
	for _, name := range slices.Sorted(maps.Keys(members)) {
		if FindFact(facts, name) == nil {
			return &claim.FieldError{Field: path + "." + strings.Trim(fmt.Sprintf("%.64q", name), `"`), Problem: "is not declared by the policy"}
		}
	}
	for _, fact := range facts {
		if value := members[fact.Name]; value != nil {
			if err := fact.validateValue(path+"."+fact.Name, value); err != nil {
				return err
			}
		} else if fact.Required || requiresAll {
			return &claim.FieldError{Field: path + "." + fact.Name, Problem: "is required by the policy"}
		}
	}
	return nil
}

func (f *Fact) validateValue(path string, value any) error {
	if !f.List {
		return f.validateElement(path, value)
	}
	elements, isList := value.([]any)
	if !isList || len(elements) > f.getMaxItems() {
		return &claim.FieldError{Field: path, Problem: fmt.Sprintf("must be a JSON array of at most %d items", f.getMaxItems())}
	}
	for index, element := range elements {
		if err := f.validateElement(fmt.Sprintf("%s.%d", path, index), element); err != nil {
			return err
		}
	}
	return nil
}

func (f *Fact) validateElement(path string, value any) error {
	var isValid bool
	var expected string
	switch text, isString := value.(string); f.Type {
	case FactString:
		isValid = isString && utf8.RuneCountInString(text) <= maxFactStringLength
		expected = fmt.Sprintf("a JSON string of at most %d characters", maxFactStringLength)
	case FactDate:
		_, err := time.Parse(time.DateOnly, text)
		isValid, expected = err == nil, "a calendar date in the format YYYY-MM-DD"
	case FactInt:
		// Package claim admits only integers that a double represents exactly.
		_, isValid = value.(float64)
		expected = "a JSON integer"
	case FactBool:
		_, isValid = value.(bool)
		expected = "true or false"
	case FactObject:
		if members, isObject := value.(map[string]any); isObject {
			return validateMembers(path, members, f.Fields, true)
		}
		expected = "a JSON object"
	}
	if !isValid {
		return &claim.FieldError{Field: path, Problem: "must be " + expected}
	}
	return nil
}
