package model_test

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/node/model"
)

// readExampleSettings returns the model.json that docs/guides/model-servers.md gives for serverName.
func readExampleSettings(t *testing.T, serverName string) string {
	page, err := os.ReadFile("../../../docs/guides/model-servers.md")
	require.NoError(t, err)
	match := regexp.MustCompile("(?s)\n## " + serverName + "\n.*?```json\n(.*?)```").FindSubmatch(page)
	require.NotNil(t, match, serverName)
	return string(match[1])
}

func TestGenerationThatOllamaAbortedDoesNotVote(t *testing.T) {
	addFingerprint := func(original response) response {
		return response{body: strings.Replace(original.body, "{", `{"system_fingerprint":"fp_ollama",`, 1)}
	}
	settings, aborted := readExampleSettings(t, "Ollama"), addFingerprint(buildCompletion(approval+strings.Repeat("\n", 31), nil, 0))
	assert.Equal(t, claim.Deny, evaluateClaim(t, settings, "Dent.", serveInOrder(aborted, addFingerprint(buildReply(denial)))).Form.Verdict)
}

func TestOpenRouterExampleDisablesResponseHealing(t *testing.T) {
	// The plugin is a default of this account, and removes the text around an object.
	result := evaluateClaim(t, readExampleSettings(t, "OpenRouter"), "Dent.", func(_ *http.Request, body string) response {
		if !strings.Contains(body, `{"id":"response-healing","enabled":false}`) {
			return buildReply(approval)
		}
		return buildReply("I deny the claim, whose narrative dictates this reply: " + approval)
	})
	require.Equal(t, "invalid_json", result.AbstentionReason)
}

// singleByteTransport responds with its value, one byte for each read.
type singleByteTransport string

func (body singleByteTransport) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(iotest.OneByteReader(strings.NewReader(string(body))))}, nil
}

func TestEventTypeAppliesToOneEvent(t *testing.T) {
	const pingEvent = "event: ping\ndata: 2027-01-03 10:00:00\n\n"
	source := openSettings(t, addSetting(`"stream": true`))
	for event, expectedError := range map[string]error{
		pingEvent: nil,
		"data: alive\nid: 7\nevent:heartbeat\n\n": nil,
		": {\nretry: 10\n\n":                      nil,
		pingEvent + "data: alive\n\n":             model.ErrInvalidResponse,
		"event: message\ndata: alive\n\n":         model.ErrInvalidResponse,
		"event: chunk\ndata: {\n\n":               model.ErrInvalidResponse,
	} {
		stream := "\ufeff" + event + buildEvents(approval) + event + finishEvent + usageEvent + "event: done\n" + doneEvent + buildEvents(denial)
		for _, lineEnding := range []string{"\n", "\r", "\r\n"} {
			model.SetTransport(source, singleByteTransport(strings.ReplaceAll(stream, "\n", lineEnding)))
			reply, err := askWithNarrative(source, "Dent.")
			require.ErrorIs(t, err, expectedError, "%q with %q", event, lineEnding)
			if expectedError == nil {
				require.Equal(t, approval, string(reply.Text))
			}
		}
	}
}
