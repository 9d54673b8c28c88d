package model_test

import (
	"math"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/voter"
)

var markerPattern = regexp.MustCompile(`CODE \w{8}`)

// serveWithContext is a server with one token for each word, and four for "parked". It applies cutPrompt
// to a prompt of more than contextTokens, or refuses it if cutPrompt is nil. Its model follows the instructions that remain.
func serveWithContext(contextTokens int, reportsUsage bool, cutPrompt func(words []string, limit int) []string) endpointFunc {
	return func(_ *http.Request, body string) response {
		var request struct {
			Messages []map[string]string `json:"messages"`
		}
		if json.Unmarshal([]byte(strings.ReplaceAll(body, "parked", "p ar k ed")), &request) != nil {
			return response{status: http.StatusInternalServerError}
		}
		words := strings.Fields(request.Messages[0]["content"] + " " + request.Messages[1]["content"])
		if len(words) > contextTokens {
			if cutPrompt == nil {
				return response{status: http.StatusBadRequest}
			}
			words = cutPrompt(words, contextTokens)
		}
		content, tokenCount := "The text repeats one word.", 0
		if text := strings.Join(words, " "); strings.Contains(body, "json_schema") {
			content = denial
		} else if strings.Contains(text, "Reply with every code") {
			content = strings.Join(markerPattern.FindAllString(text, -1), ", ")
		}
		if reportsUsage {
			tokenCount = len(words)
		}
		return buildCompletion(content, "stop", tokenCount)
	}
}

func TestEveryCutIsDetectedWithoutContextTokens(t *testing.T) {
	narrative := strings.Repeat("A van hit the parked car. ", 1000)
	for name, cutPrompt := range map[string]func([]string, int) []string{
		"start": func(words []string, limit int) []string { return slices.Concat(words[:4], words[len(words)-limit+4:]) },
		"end":   func(words []string, limit int) []string { return words[:limit] },
		"middle": func(words []string, limit int) []string {
			return slices.Concat(words[:limit/2], words[len(words)-limit/2:])
		},
		"half": func(words []string, limit int) []string { return words[limit/2:] },
	} {
		for _, reportsUsage := range []bool{true, false} {
			// The smaller context cuts 4% of the prompt, and still holds more tokens than words.
			for contextTokens, expectedReason := range map[int]string{9000: voter.ReasonPromptTruncated, 40_000: ""} {
				result := evaluateClaim(t, defaultSettings, narrative, serveWithContext(contextTokens, reportsUsage, cutPrompt))
				require.Equal(t, expectedReason, result.AbstentionReason, "cut at %s, usage %t, context %d", name, reportsUsage, contextTokens)
			}
		}
	}
	require.Empty(t, evaluateClaim(t, defaultSettings, narrative, serveWithContext(10_000, false, nil)).AbstentionReason, "a server that refuses cuts nothing")
}

func TestContextIsProbedOnlyForLongPromptsAndAFailedProbeIsRepeated(t *testing.T) {
	long := strings.Repeat("A van hit the parked car. ", 1000)
	for _, test := range []struct {
		settings, narrative string
		expectedProbeCount  int32
	}{
		{defaultSettings, "Dent.", 0},
		{strings.Replace(defaultSettings, "{", `{"context_tokens": 40000,`, 1), long, 0},
		{defaultSettings, long, 2},
	} {
		var probeCount atomic.Int32
		result := evaluateClaim(t, test.settings, test.narrative, func(request *http.Request, body string) response {
			if strings.Contains(body, "item item") && probeCount.Add(1) == 1 {
				return response{status: http.StatusServiceUnavailable}
			}
			return serveWithContext(40_000, true, nil)(request, body)
		})
		require.Empty(t, result.AbstentionReason)
		require.Equal(t, test.expectedProbeCount, probeCount.Load())
	}
}

func TestInflatedTokenCountDoesNotLengthenTheProbe(t *testing.T) {
	for _, reportedCount := range []int{1_000_000, math.MaxInt / 3, math.MaxInt / 3 * 2} {
		result := evaluateClaim(t, defaultSettings, "Dent.", func(_ *http.Request, body string) response {
			assert.Less(t, len(body), 256<<10)
			return buildCompletion(denial, "stop", reportedCount)
		})
		require.Empty(t, result.AbstentionReason)
	}
}
