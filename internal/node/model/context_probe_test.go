package model_test

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/internal/node/model"
)

var markerPattern = regexp.MustCompile(`CODE \w{8}`)

type truncateFunc func(words []string, limit int) []string

var truncations = map[string]truncateFunc{
	"start": func(words []string, limit int) []string { return slices.Concat(words[:4], words[len(words)-limit+4:]) },
	"end":   func(words []string, limit int) []string { return words[:limit] },
	"middle": func(words []string, limit int) []string {
		return slices.Concat(words[:limit/2], words[len(words)-limit/2:])
	},
	"to half": func(words []string, limit int) []string { return words[len(words)-limit/2-2:] },
	"blocks":  func(words []string, limit int) []string { return words[(len(words)/(limit/2)-1)*(limit/2):] },
}

// contextServer has one token for each word, and four for "parked". Its model takes a second, and
// follows the instructions that remain after truncation.
type contextServer struct {
	// The server truncates a prompt above contextTokens, and refuses one above refusalTokens with
	// refusalStatus. A limit of 0 does not apply.
	contextTokens, refusalTokens, refusalStatus int
	truncate                                    truncateFunc
	omitsUsage                                  bool
	// hasCountingProxy reports the count of the prompt before its truncation.
	hasCountingProxy bool
}

func decodeMessages(body string) []map[string]string {
	var request struct {
		Messages []map[string]string `json:"messages"`
	}
	if err := json.Unmarshal([]byte(body), &request); err != nil {
		panic(err)
	}
	return request.Messages
}

func splitTokens(body string) []string {
	messages := decodeMessages(strings.ReplaceAll(body, "parked", "p ar k ed"))
	return strings.Fields(messages[0]["content"] + " " + messages[1]["content"])
}

func (s contextServer) serveRequest(_ *http.Request, body string) response {
	words := splitTokens(body)
	if s.refusalTokens > 0 && len(words) > s.refusalTokens {
		return response{status: s.refusalStatus}
	}
	if s.contextTokens > 0 && len(words) > s.contextTokens {
		words = s.truncate(words, s.contextTokens)
	}
	time.Sleep(time.Second)
	content := "The text repeats one word."
	if strings.Contains(body, "json_schema") {
		content = denial
	} else if text := strings.Join(words, " "); strings.Contains(text, "Reply with every code") {
		content = strings.Join(markerPattern.FindAllString(text, -1), ", ")
	}
	if s.omitsUsage {
		words = nil
	} else if s.hasCountingProxy {
		words = splitTokens(body)
	}
	return buildCompletion(content, "stop", len(words))
}

// promptSender sends prompts of chosen token counts to one endpoint, which keeps its evidence.
type promptSender struct {
	source     model.Model
	baseCount  int
	claimCount int
	probeCount atomic.Int32
}

func runWithSender(t *testing.T, settings string, server contextServer, run func(*testing.T, *promptSender)) {
	synctest.Test(t, func(t *testing.T) {
		sender := &promptSender{}
		sender.source = openModel(t, settings, func(_ *http.Request, body string) response {
			sender.baseCount = len(splitTokens(body))
			return response{status: http.StatusBadRequest}
		})
		require.Error(t, sender.sendPrompt(0, false))
		model.SetTransport(sender.source, endpointFunc(server.serveRequest))
		defer time.Sleep(time.Minute) // Probes outlive their calls.
		run(t, sender)
	})
}

// sendPrompt uses 4 bytes for each token of the narrative, or 1.75 if isDense is set.
func (s *promptSender) sendPrompt(tokenCount int, isDense bool) error {
	wordCount, denseCount := tokenCount-s.baseCount, 0
	if isDense {
		wordCount, denseCount = wordCount%4, wordCount/4
	}
	subject := buildClaim(strings.Repeat("parked ", denseCount) + strings.Repeat("van ", wordCount))
	s.claimCount++
	subject.ID = fmt.Sprintf("C-%04d", s.claimCount)
	_, err := s.source.Ask(context.Background(), model.Call{
		Claim: subject, Policy: checker.GetDefaultPolicy(), RecordContextProbe: func(model.Reply, time.Duration) { s.probeCount.Add(1) },
	})
	return err
}

func TestPromptIsRejectedExactlyIfTruncated(t *testing.T) {
	for name, truncate := range truncations {
		for _, limits := range [][2]int{{2048, 0}, {4096, 8192}, {11_000, 0}} {
			contextTokens, refusalTokens := limits[0], limits[1]
			server := contextServer{contextTokens: contextTokens, truncate: truncate, refusalTokens: refusalTokens, refusalStatus: http.StatusBadRequest}
			runWithSender(t, defaultSettings, server, func(t *testing.T, sender *promptSender) {
				random := rand.New(rand.NewPCG(1, uint64(contextTokens)))
				tokenCounts := []int{1000, 2050, contextTokens/2 + 2, contextTokens - 1, contextTokens, contextTokens + 1}
				for range 20 {
					tokenCounts = append(tokenCounts, 1000+random.IntN(cmp.Or(refusalTokens, 16_000)-1000))
				}
				for _, index := range slices.Concat(random.Perm(len(tokenCounts)), []int{0, 1, 2, 3, 4, 5}) {
					tokenCount, isDense := tokenCounts[index], random.IntN(2) == 0
					var expected error
					if tokenCount > contextTokens {
						expected = model.ErrPromptTruncated
					}
					require.ErrorIs(t, sender.sendPrompt(tokenCount, isDense), expected, "truncation %s, %d of %d tokens, dense %t", name, tokenCount, contextTokens, isDense)
				}
			})
		}
	}
}

func TestRefusedFillerProbeDoesNotRejectAWholePrompt(t *testing.T) {
	for _, status := range []int{http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusTooManyRequests, http.StatusInternalServerError} {
		runWithSender(t, defaultSettings, contextServer{refusalTokens: 16_000, refusalStatus: status}, func(t *testing.T, sender *promptSender) {
			for _, tokenCount := range []int{9000, 16_000, 1000, 2050} {
				require.NoError(t, sender.sendPrompt(tokenCount, false), "status %d, %d tokens", status, tokenCount)
			}
		})
	}
}

func TestSteadyStateHasNoWaitAndFewProbes(t *testing.T) {
	for name, server := range map[string]contextServer{
		"large context": {},
		"refusing":      {refusalTokens: 3000, refusalStatus: http.StatusBadRequest},
		"truncating":    {contextTokens: 3000, truncate: truncations["start"]},
	} {
		for _, spread := range []int{1, 1400} {
			runWithSender(t, defaultSettings, server, func(t *testing.T, sender *promptSender) {
				const warmUpCount, claimCount = 20, 640 // The calls span two renewals of the evidence.
				random := rand.New(rand.NewPCG(2, 0))
				sendPrompts := func(count int) {
					for range count {
						require.NoError(t, sender.sendPrompt(2400-random.IntN(spread), false))
					}
				}
				sendPrompts(warmUpCount)
				sender.probeCount.Store(0)
				startTime := time.Now()
				sendPrompts(claimCount)
				assert.Equal(t, claimCount*time.Second, time.Since(startTime), name)
				assert.Less(t, int(sender.probeCount.Load()), 60, name)
			})
		}
	}
}

func TestReducedContextIsDetected(t *testing.T) {
	runWithSender(t, addSetting(`"context_tokens": 32768`), contextServer{}, func(t *testing.T, sender *promptSender) {
		require.NoError(t, sender.sendPrompt(8000, false))
		time.Sleep(time.Minute)
		model.SetTransport(sender.source, endpointFunc(contextServer{contextTokens: 4096, truncate: truncations["start"]}.serveRequest))
		require.ErrorIs(t, sender.sendPrompt(8000, false), model.ErrPromptTruncated, "the count is implausible for the text")
		time.Sleep(9 * time.Minute)
		require.ErrorIs(t, sender.sendPrompt(4097, false), model.ErrPromptTruncated, "the evidence has expired")
	})
}

func TestTruncationIsDetectedWithoutUsage(t *testing.T) {
	for name, truncate := range truncations {
		for contextTokens, expected := range map[int]error{9000: model.ErrPromptTruncated, 40_000: nil} {
			for _, settings := range []string{defaultSettings, addSetting(fmt.Sprint(`"context_tokens": `, contextTokens))} {
				runWithSender(t, settings, contextServer{contextTokens: contextTokens, truncate: truncate, omitsUsage: true}, func(t *testing.T, sender *promptSender) {
					require.ErrorIs(t, sender.sendPrompt(9400, false), expected, "truncation %s, settings %s", name, settings)
				})
			}
		}
	}
}

func TestFailedProbeIsRepeatedAndEveryProbeIsCounted(t *testing.T) {
	for narrative, expectedFillerCount := range map[string]int{"Dent.": 0, strings.Repeat("A van hit the parked car. ", 1000): 3} {
		var fillerCount, probeCount atomic.Int32
		result := evaluateClaim(t, defaultSettings, narrative, func(request *http.Request, body string) response {
			if !strings.Contains(body, narrative) && !strings.Contains(body, model.ProbeClaim.Narrative) {
				probeCount.Add(1)
			}
			if strings.Contains(body, "item item") && fillerCount.Add(1) <= 2 {
				return response{status: http.StatusServiceUnavailable}
			}
			return contextServer{omitsUsage: true}.serveRequest(request, body)
		})
		require.Empty(t, result.AbstentionReason)
		require.EqualValues(t, expectedFillerCount, fillerCount.Load())
		require.Contains(t, result.metrics, fmt.Sprintf("quorate_model_calls_total{kind=\"context_probe\"} %d\n", probeCount.Load()))
	}
}

func TestCachedTokensCountOnce(t *testing.T) {
	for _, usage := range []string{
		`"prompt_tokens":100,"cache_read_input_tokens":800`,
		`"prompt_tokens":600,"cache_read_input_tokens":200,"cache_creation_input_tokens":100`,
		`"prompt_tokens":900,"cache_read_input_tokens":800,"prompt_tokens_details":{"cached_tokens":800}`,
		`"prompt_tokens":100,"cache_read_input_tokens":800,"prompt_tokens_details":{"cached_tokens":800}`,
	} {
		scripted := response{body: strings.Replace(buildReply(approval).body, `"prompt_tokens":900`, usage, 1)}
		result := evaluateClaim(t, defaultSettings, "Dent.", serveInOrder(scripted))
		require.Empty(t, result.AbstentionReason)
		require.Contains(t, result.metrics, "quorate_model_tokens_total{kind=\"prompt\"} 900\n", usage)
	}
}

func TestInflatedTokenCountDoesNotLengthenTheProbe(t *testing.T) {
	for _, reportedCount := range []int{1_000_000, math.MaxInt32, math.MaxInt / 3 * 2} {
		result := evaluateClaim(t, defaultSettings, "Dent.", func(_ *http.Request, body string) response {
			assert.Less(t, len(body), 256<<10)
			return buildCompletion(denial, "stop", reportedCount)
		})
		require.NotEmpty(t, result.AbstentionReason, "a constant count is no evidence")
	}
}
