package model

import (
	"math/rand/v2"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/stretchr/testify/require"
)

func TestUnquoteTextAgreesWithTheDecoder(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 5000 {
		quoted := `"` + buildRandomText(random, "a", "u", "é", "\xc3", `\"`, `\\`, `\/`, `\b`, `\f`, `\n`, `\r`, `\t`, `\u00e9`, `\ud83d`, `\ude00`) + `"`
		expected, _ := jsontext.AppendUnquote(nil, quoted)
		require.Equal(t, string(expected), string(unquoteText([]byte(quoted))), quoted)
	}
}
