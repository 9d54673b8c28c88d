package model

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"
)

// buildRandomText joins up to 11 elements of fragments.
func buildRandomText(random *rand.Rand, fragments ...string) (text string) {
	for range random.IntN(12) {
		text += fragments[random.IntN(len(fragments))]
	}
	return text
}

func TestEscapeMarkupAgreesWithARegularExpression(t *testing.T) {
	stringPattern := regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)
	escaper := strings.NewReplacer("<", `\u003c`, "[", `\u005b`, "]", `\u005d`, "|", `\u007c`, "◁", `\u25c1`)
	random := rand.New(rand.NewPCG(1, 2))
	drawText := func() string {
		return buildRandomText(random, "a", `"`, `\`, "<", "[", "]", "|", "◁", "▷", "é", "\n", "\x01")
	}
	for range 2000 {
		document, err := json.Marshal(map[string][]string{drawText(): {drawText(), drawText()}})
		require.NoError(t, err)
		require.Equal(t, stringPattern.ReplaceAllStringFunc(string(document), escaper.Replace), escapeMarkup(document))
	}
}
