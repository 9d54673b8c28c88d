package model_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/model"
)

func TestOnlyTheRequestedModelVotes(t *testing.T) {
	for _, test := range []struct {
		requested, reported string
		isAccepted          bool
	}{
		{"gpt-4o", "gpt-4o-2024-08-06", true},
		{"gpt-4o-2024-08-06", "gpt-4o", true},
		{"claude-sonnet-4-5", "claude-sonnet-4-5-20250929", true},
		{"mistral-large-latest", "mistral-large-2411", true},
		{"google/gemini-2.0-flash", "gemini-2.0-flash-001", true},
		{"us.openai.gpt-oss-120b-1:0", "openai.gpt-oss-120b-1:0", true},
		{"Qwen3", "qwen3:latest", true},
		{"deployment", "listed-2025-01-01", true},
		{"gpt-4o", "", true},
		{"gpt-4o", "gpt-4o-mini", false},
		{"gpt-4o", "gpt-4o-mini-2024-07-18", false},
		{"gpt-4o-2024-08-06", "gpt-4o-2024-11-20", false},
		{"claude-sonnet-4", "claude-sonnet-4-5", false},
		{"qwen3:32b", "qwen3:4b", false},
		{"deployment", "gpt-4o", false},
		{"gpt-4o", strings.Repeat("x", 300) + "/gpt-4o", false},
	} {
		settings := strings.Replace(addSetting(`"stream": true, "accepted_models": ["listed"]`), `"m"`, fmt.Sprintf("%q", test.requested), 1)
		addModel := func(body, name string) string {
			return strings.Replace(body, "{", fmt.Sprintf(`{"model":%q,`, name), 1)
		}
		for _, body := range []string{addModel(buildReply(approval).body, test.reported), addModel(buildEvents(approval), test.requested) + addModel(finishEvent, test.reported)} {
			reply, err := askWithNarrative(openModel(t, settings, serveInOrder(response{body: body})), "Dent.")
			if test.isAccepted {
				require.NoError(t, err, "%+v", test)
				require.Equal(t, cmp.Or(test.reported, test.requested), reply.ModelName)
			} else {
				require.ErrorAs(t, err, new(*model.EndpointError), "%+v", test)
				require.ErrorContains(t, err, fmt.Sprintf("%.256q", test.reported))
				require.Empty(t, reply.Text)
			}
		}
	}
}
