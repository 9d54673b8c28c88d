package batch

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/checker"
)

const factPrefix = "facts."

var errUndeclaredFact = errors.New("is not a fact that the policy declares")

// explicitFactPattern matches a heading that can only mean a fact, unlike "Facts of the loss".
var explicitFactPattern = regexp.MustCompile(`(?i)^\s*facts[._]`)

// findFactField returns the field of a heading such as "facts.currency" or "Facts Currency", or nil for an
// unknown column. The policy gives the type: the cell 007 may be a number or a string.
func findFactField(heading string, options *ReadOptions) (*field, error) {
	if !strings.HasPrefix(normalizeHeading(heading), normalizeHeading(factPrefix)) {
		return nil, nil
	}
	if options.LoadPolicy == nil {
		return nil, errors.New("a fact needs the policy that declares its type")
	}
	policy, err := options.LoadPolicy()
	if err != nil {
		return nil, fmt.Errorf("read the policy that declares the type of this fact: %w", err)
	}
	fact, err := matchFact(heading, policy.GetFacts())
	if errors.Is(err, errUndeclaredFact) && !explicitFactPattern.MatchString(heading) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	parse := func(target *parsedRow, cell string, options *ReadOptions) (err error) {
		if cell != "" {
			target.facts[fact.Name], err = parseFact(fact, cell, options)
		}
		return err
	}
	column := &field{name: factPrefix + fact.Name, isOptional: !fact.Required, parse: parse}
	if fact.Type == checker.FactString {
		column.kind = kindText
	}
	return column, nil
}

// matchFact prefers an exact name, because two names may differ only in their underscores.
func matchFact(heading string, facts []checker.Fact) (checker.Fact, error) {
	var matches []checker.Fact
	for _, fact := range facts {
		if strings.EqualFold(factPrefix+fact.Name, strings.TrimSpace(heading)) {
			return fact, nil
		}
		if normalizeHeading(factPrefix+fact.Name) == normalizeHeading(heading) {
			matches = append(matches, fact)
		}
	}
	switch len(matches) {
	case 0:
		return checker.Fact{}, fmt.Errorf("%.64q %w", heading, errUndeclaredFact)
	case 1:
		return matches[0], nil
	}
	return checker.Fact{}, fmt.Errorf("%.64q matches %d facts; write the exact name, such as %s", heading, len(matches), factPrefix+matches[0].Name)
}

func parseFact(fact checker.Fact, cell string, options *ReadOptions) (any, error) {
	switch {
	case fact.List || fact.Type == checker.FactObject:
		if value := jsontext.Value(cell); value.IsValid() {
			return value, nil
		}
		return nil, fmt.Errorf(`%.32q is not JSON; write a list or an object as JSON, such as ["a", "b"]`, cell)
	case fact.Type == checker.FactDate:
		// Unlike the dates of a loss or a coverage, a fact such as a birth date can be in any century.
		date, err := parseDate(cell, options)
		if err == nil && !strings.Contains(cell, date[:len("2006")]) {
			return nil, fmt.Errorf("%.32q has no century; write the year with four digits", cell)
		}
		return date, err
	case fact.Type == checker.FactInt:
		digits, isNegative := strings.CutPrefix(cell, "-")
		number, err := parseCents(digits, options)
		if isNegative {
			number = -number
		}
		return number, err
	case fact.Type == checker.FactBool:
		return parseBool(cell)
	}
	return parseText(cell, options)
}

func parseBool(cell string) (bool, error) {
	switch strings.ToLower(cell) {
	case "true", "yes", "1":
		return true, nil
	case "false", "no", "0":
		return false, nil
	}
	return false, fmt.Errorf("%.32q is not true or false", cell)
}
