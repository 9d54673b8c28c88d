package verify

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// decodeExactly decodes data into a T only if no information is lost, so that checking the T
// checks the whole document. Member order, whitespace and string escapes are free; an added null,
// a removed zero or another base64 spelling of the same bytes is not.
func decodeExactly[T any](data []byte) (*T, error) {
	value := new(T)
	if err := json.Unmarshal(data, value, json.RejectUnknownMembers(true)); err != nil {
		return nil, err
	}
	if err := checkEncoding(data, value); err != nil {
		return nil, err
	}
	return value, nil
}

// checkEncoding returns an error unless data is equal as JSON to the encoding of value.
func checkEncoding(data []byte, value any) error {
	expected, err := json.Marshal(value)
	if err == nil && !isEqualJSON(data, expected) {
		return fmt.Errorf("member %s is missing, superfluous or not in its standard encoding", findDifference(data, expected))
	}
	return err
}

func isEqualJSON(first, second jsontext.Value) bool {
	if bytes.Equal(first, second) {
		return true
	}
	first, second = first.Clone(), second.Clone()
	exactIntegers := jsontext.CanonicalizeRawInts(false)
	return first.Canonicalize(exactIntegers) == nil && second.Canonicalize(exactIntegers) == nil && bytes.Equal(first, second)
}

// findDifference returns the path, such as ".votes[2].late", at which two unequal values differ.
func findDifference(first, second jsontext.Value) string {
	var firstMembers, secondMembers map[string]jsontext.Value
	if json.Unmarshal(first, &firstMembers) == nil && json.Unmarshal(second, &secondMembers) == nil {
		for _, name := range slices.Concat(slices.Sorted(maps.Keys(firstMembers)), slices.Sorted(maps.Keys(secondMembers))) {
			if !isEqualJSON(firstMembers[name], secondMembers[name]) {
				return "." + name + findDifference(firstMembers[name], secondMembers[name])
			}
		}
	}
	var firstElements, secondElements []jsontext.Value
	if json.Unmarshal(first, &firstElements) == nil && json.Unmarshal(second, &secondElements) == nil {
		for index := range min(len(firstElements), len(secondElements)) {
			if !isEqualJSON(firstElements[index], secondElements[index]) {
				return fmt.Sprintf("[%d]%s", index, findDifference(firstElements[index], secondElements[index]))
			}
		}
	}
	return ""
}
