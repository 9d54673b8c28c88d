package model

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCachedFrameEncodesTheSameRequest(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for _, role := range []string{"system", "user"} {
		asked := newFixture(t, nil).openModel(`"system_role":"` + role + `"`).getEndpoint()
		for index := range 200 {
			request := chatRequest{
				instructions: []string{"First.\n", `"Second".`}[index/50%2], replySchema: []byte([]string{`{"a": 1}`, `{}`}[index/20%2]),
				userText: buildRandomText(random, "a", `"`, `\`, "<", "\t", "é", "\xc3", "\u2028"),
			}
			expected, err := asked.marshalRequest(request)
			require.NoError(t, err)
			encoded, err := asked.encodeRequest(request)
			require.NoError(t, err)
			require.Equal(t, string(expected), string(encoded))
		}
	}
}
