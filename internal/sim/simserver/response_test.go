package simserver

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/stretchr/testify/require"
)

func TestWriteQuotedAgreesWithTheEncoder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		var text []byte
		for range random.IntN(8) {
			text = append(text, "The invoice agrees."[:random.IntN(20)]...)
			text = append(text, []string{`"`, `\`, "é", "◁", string([]byte{byte(random.Uint32())})}[random.IntN(5)]...)
		}
		var quoted bytes.Buffer
		writeQuoted(&quoted, text)
		expected, _ := jsontext.AppendQuote(nil, text)
		require.Equal(t, string(expected), quoted.String())
	}
}
