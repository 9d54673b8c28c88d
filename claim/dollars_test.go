package claim

import (
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var dollarsPattern = regexp.MustCompile(`^(?:\$ ?)?(0|[1-9][0-9]*|[1-9][0-9]{0,2}(?:,[0-9]{3})+)(?:\.([0-9]{1,2}))?$`)

func TestParseDollarsMatchesItsGrammar(t *testing.T) {
	var checkExtensions func(text string, depth int)
	checkExtensions = func(text string, depth int) {
		var expectedCents int64
		match := dollarsPattern.FindStringSubmatch(strings.TrimSpace(text))
		if match != nil {
			expectedCents, _ = strconv.ParseInt(strings.ReplaceAll(match[1], ",", "")+(match[2] + "00")[:2], 10, 64)
		}
		if cents, ok := parseDollars(text); ok != (match != nil && expectedCents <= MaxCents) || ok && cents != expectedCents {
			require.Failf(t, "parseDollars differs from the grammar", "text %q gives %d, %v", text, cents, ok)
		}
		if depth > 0 {
			for _, suffix := range []string{"0", "7", "123", ",", ".", "$", " ", "+", "-", "_"} {
				checkExtensions(text+suffix, depth-1)
			}
		}
	}
	for _, prefix := range []string{"", "$1,234", "999,999,999,"} {
		checkExtensions(prefix, 5)
	}
}
