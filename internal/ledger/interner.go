package ledger

import (
	"slices"
	"strings"
)

const (
	// maxPromptVersionBytes bounds the prefix of a prompt version that reaches calibration.
	maxPromptVersionBytes = 64
	// maxInternedCount bounds each table of an interner; a full table is cleared.
	maxInternedCount = 1024
)

// interner returns shared copies of the strings in votes. A decoded vote points into its block,
// which an open tally must not retain, and shared copies stay in the CPU cache while tens of
// thousands of tallies are open.
type interner struct {
	promptVersions map[string]string
	codeSets       map[string][]string
}

// internPromptVersion returns a bounded prefix of version as valid UTF-8.
func (i *interner) internPromptVersion(version string) string {
	version = version[:min(len(version), maxPromptVersionBytes)]
	shared, found := i.promptVersions[version]
	if !found {
		version = strings.Clone(version)
		shared = strings.ToValidUTF8(version, "?")
		insertBounded(&i.promptVersions, version, shared)
	}
	return shared
}

// internCodes returns a slice equal to codes, which the caller must not modify.
func (i *interner) internCodes(codes []string) []string {
	key := make([]byte, 0, 128)
	for _, code := range codes {
		key = append(append(key, code...), ',')
	}
	shared := i.codeSets[string(key)]
	if !slices.Equal(shared, codes) {
		shared = make([]string, len(codes))
		for index, code := range codes {
			shared[index] = strings.Clone(code)
		}
		insertBounded(&i.codeSets, string(key), shared)
	}
	return shared
}

func insertBounded[Value any](table *map[string]Value, key string, value Value) {
	if *table == nil || len(*table) >= maxInternedCount {
		*table = map[string]Value{}
	}
	(*table)[key] = value
}
