package model_test

import (
	"context"
	"fmt"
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
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/node/voter"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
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

const serverLatency = 30 * time.Second

// contextServer has one token for each word. Its model follows the instructions that remain after truncation.
type contextServer struct {
	// The server truncates a prompt above contextTokens, and refuses one above refusalTokens. A limit of 0 does not apply.
	contextTokens, refusalTokens int
	truncate                     truncateFunc
	// usage is "none", "proxy" for the count before the truncation, or else the count after it.
	usage        string
	paddingCount atomic.Int32
	// paddingStatus, unless it is 0, is the response to every padded prompt.
	paddingStatus atomic.Int32
	// claimTokenCount is that of the latest claim before its truncation.
	claimTokenCount int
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

func (s *contextServer) serveRequest(request *http.Request, body string) response {
	messages := decodeMessages(body)
	words := strings.Fields(messages[0]["content"] + " " + messages[1]["content"])
	wholeCount, content := len(words), denial
	if strings.HasPrefix(messages[1]["content"], "{") {
		s.claimTokenCount = wholeCount
	} else if s.paddingCount.Add(1); s.paddingStatus.Load() != 0 {
		return response{status: int(s.paddingStatus.Load())}
	}
	if s.refusalTokens > 0 && wholeCount > s.refusalTokens {
		return response{status: http.StatusBadRequest, body: `{"error":{"code":"context_length_exceeded"}}`}
	}
	if s.contextTokens > 0 && wholeCount > s.contextTokens {
		words = s.truncate(words, s.contextTokens)
	}
	if !delay.Sleep(request.Context(), serverLatency) {
		return response{}
	}
	if text := strings.Join(words, " "); strings.Contains(text, "Reply with every code") {
		content = strings.Join(markerPattern.FindAllString(text, -1), ", ")
	}
	return buildCompletion(content, "stop", map[string]int{"": len(words), "proxy": wholeCount, "none": 0}[s.usage])
}

func askWithWords(source model.Model, wordCount int) error {
	_, err := askWithNarrative(source, strings.Repeat("van ", wordCount))
	return err
}

// refreshSettings calls RefreshSettings once a second, as a node does.
func refreshSettings(t *testing.T, source model.Model, duration time.Duration) {
	for range duration / time.Second {
		_, err := source.(model.Remote).RefreshSettings(checker.GetDefaultPolicy())
		assert.NoError(t, err)
		time.Sleep(time.Second)
	}
}

func TestTruncatedPromptNeverVotes(t *testing.T) {
	captureStandardLog(t)
	for name, truncate := range truncations {
		for _, usage := range []string{"", "proxy", "none"} {
			for _, limits := range [][2]int{{2048, 0}, {4096, 7000}, {11_000, 0}} {
				synctest.Test(t, func(t *testing.T) {
					server := &contextServer{contextTokens: limits[0], refusalTokens: limits[1], truncate: truncate, usage: usage}
					source := openModel(t, defaultSettings, server.serveRequest)
					for _, wordCount := range []int{10, limits[0] - 300, limits[0] / 8, limits[0], limits[0] * 7 / 5} {
						err, label := askWithWords(source, wordCount), fmt.Sprintln(name, usage, limits, wordCount)
						if server.claimTokenCount > server.contextTokens {
							require.ErrorIs(t, err, model.ErrPromptTruncated, label)
						} else if wordCount == 10 || usage != "none" && server.claimTokenCount < server.contextTokens/4 {
							require.NoError(t, err, label)
						}
					}
					time.Sleep(time.Hour)
					require.LessOrEqual(t, server.paddingCount.Load(), int32(1+6), "the first padded prompt times out")
				})
			}
		}
	}
}

func TestContextIsMeasuredOnceForEachServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, server := t.TempDir(), &contextServer{truncate: truncations["start"]}
		source := openDirectory(t, directory, addSetting(`"api_key_file": "api-key"`))
		model.SetTransport(source, endpointFunc(server.serveRequest))
		requireUndelayedVote := func(wordCount int) {
			startTime := time.Now()
			require.NoError(t, askWithWords(source, wordCount))
			require.Equal(t, serverLatency, time.Since(startTime))
		}
		go refreshSettings(t, source, time.Minute)
		for _, wordCount := range []int{10, 1000, 7000, 16_000, 10} {
			requireUndelayedVote(wordCount)
		}
		writeFile(t, directory, "api-key", "renewed")
		writeFile(t, directory, "model.json", addSetting(`"api_key_file": "api-key", "max_concurrency": 5`))
		refreshSettings(t, source, 5*time.Minute)
		requireUndelayedVote(16_000)
		require.EqualValues(t, 3, server.paddingCount.Load(), "the first padded prompt times out")

		server.contextTokens = 4096
		writeFile(t, directory, "model.json", strings.Replace(defaultSettings, `"m"`, `"small"`, 1))
		refreshSettings(t, source, 2*time.Second)
		require.ErrorIs(t, askWithWords(source, 5000), model.ErrPromptTruncated)
		require.EqualValues(t, 5, server.paddingCount.Load())
	})
}

func TestFirstPaddedPromptCoversAClaimOf20KB(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency = 17 * time.Second
		source := openModel(t, defaultSettings, func(request *http.Request, body string) response {
			delay.Sleep(request.Context(), latency)
			return buildCompletion(denial+fmt.Sprint(markerPattern.FindAllString(body, -1)), "stop", len(strings.Fields(body)))
		})
		refreshSettings(t, source, time.Second)
		startTime := time.Now()
		require.NoError(t, askWithWords(source, 5000))
		require.Equal(t, latency, time.Since(startTime))
		time.Sleep(time.Minute)
	})
}

func TestFailedMeasurementDelaysOnlyLongPrompts(t *testing.T) {
	for _, status := range []int32{400, 401, 429, 503} {
		synctest.Test(t, func(t *testing.T) {
			server := &contextServer{}
			server.paddingStatus.Store(status)
			source := openModel(t, defaultSettings, server.serveRequest)
			refreshSettings(t, source, 10*time.Second)
			require.NoError(t, askWithWords(source, 10))

			const outageDuration = 100 * time.Second
			startTime := time.Now()
			time.AfterFunc(outageDuration, func() { server.paddingStatus.Store(0) })
			require.NoError(t, askWithWords(source, 2000), "status %d", status)
			// The first padded prompt after the outage times out, and a back-off of up to 16 s precedes each.
			require.InDelta(t, outageDuration+20*time.Second+serverLatency+17*time.Second, time.Since(startTime), float64(17*time.Second))
			time.Sleep(time.Hour)
		})
	}
}

func TestLostOrBlankPaddedPromptIsRepeatedWithin30Seconds(t *testing.T) {
	for _, faultDuration := range []time.Duration{0, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			var paddingCount atomic.Int32
			source := openModel(t, defaultSettings, func(request *http.Request, body string) response {
				markers := markerPattern.FindAllString(body, -1)
				if markers != nil && paddingCount.Add(1) == 1 {
					delay.Sleep(request.Context(), faultDuration)
					return buildCompletion("", "stop", 0)
				}
				return buildCompletion(fmt.Sprint(markers), "stop", 0)
			})
			startTime := time.Now()
			require.NoError(t, askWithWords(source, 16_000))
			require.Less(t, time.Since(startTime), 30*time.Second)
		})
	}
}

func TestRefusalOfAPaddedPromptBoundsTheContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := openModel(t, defaultSettings, (&contextServer{refusalTokens: 24_000}).serveRequest)
		require.NoError(t, askWithWords(source, 10_000))
		require.ErrorIs(t, askWithWords(source, 13_000), model.ErrPromptTruncated)
	})
}

func TestDeclaredContextCausesAPaddedPromptOnlyForTheFirstLongCount(t *testing.T) {
	for _, test := range []struct {
		narrativeBytes, reportedCount int
		isExpectedToVote              bool
		expectedPaddingCount          int
	}{
		{12_000, 0, true, 0}, {14_000, 0, false, 0}, {12_000, 15_000, true, 1}, {12_000, 15_990, false, 0},
		{50_000, 7999, true, 1}, {50_000, 8000, false, 0}, {50_000, 900, false, 0}, {900, 900, true, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var claimCount, paddingCount atomic.Int32
			source := openModel(t, addSetting(`"context_tokens": 16000`), func(_ *http.Request, body string) response {
				if markers := markerPattern.FindAllString(body, -1); markers != nil {
					paddingCount.Add(1)
					return buildCompletion(fmt.Sprint(markers), "stop", len(strings.Fields(body)))
				}
				claimCount.Add(1)
				return buildCompletion(denial, "stop", test.reportedCount)
			})
			for range 3 {
				_, err := askWithNarrative(source, strings.Repeat("货", test.narrativeBytes/3))
				require.Equal(t, test.isExpectedToVote, err == nil, "%+v: %v", test, err)
			}
			require.Equal(t, []int32{3, int32(test.expectedPaddingCount)}, []int32{claimCount.Load(), paddingCount.Load()}, "%+v", test)
		})
	}
}

func TestCachedTokensCountOnce(t *testing.T) {
	for _, usage := range []string{
		`"prompt_tokens":100,"cache_read_input_tokens":700,"cache_creation_input_tokens":100`,
		`"prompt_tokens":900,"cache_read_input_tokens":700,"prompt_tokens_details":{"cached_tokens":700}`,
	} {
		body := strings.Replace(buildReply(denial).body, `"prompt_tokens":900`, usage, 1)
		reply, err := askWithNarrative(openModel(t, defaultSettings, serveInOrder(response{body: body})), "Dent.")
		require.NoError(t, err)
		require.Equal(t, 900, reply.PromptTokenCount, usage)
	}
}

func TestReducedContextIsDetected(t *testing.T) {
	captureStandardLog(t)
	requireReducedContextDetection(t, 8000)
	requireReducedContextDetection(t, 14_500)
}

func requireReducedContextDetection(t *testing.T, wordCount int) {
	for _, settings := range []string{defaultSettings, addSetting(`"context_tokens": 80000`)} {
		for name, truncate := range truncations {
			synctest.Test(t, func(t *testing.T) {
				server := &contextServer{truncate: truncate}
				source := openModel(t, settings, server.serveRequest)
				require.NoError(t, askWithWords(source, wordCount))
				time.Sleep(time.Minute)
				synctest.Wait()
				server.contextTokens = 4096
				require.ErrorIs(t, askWithWords(source, wordCount), model.ErrPromptTruncated, "%s: the count is implausible for the text", name)
				time.Sleep(9 * time.Minute)
				require.ErrorIs(t, askWithWords(source, 4097), model.ErrPromptTruncated, name)
				require.NoError(t, askWithWords(source, 10))
				server.contextTokens = 0
				time.Sleep(10 * time.Minute)
				require.NoError(t, askWithWords(source, 14_500), "%s: the server is repaired", name)
			})
		}
	}
}

func TestSlightTruncationAtAUsualContextSizeIsDetectedOnceTheResultIsOld(t *testing.T) {
	captureStandardLog(t)
	synctest.Test(t, func(t *testing.T) {
		server := &contextServer{truncate: truncations["end"]}
		source := openModel(t, addSetting(`"context_tokens": 32768`), server.serveRequest)
		require.NoError(t, askWithWords(source, 5000))
		time.Sleep(10 * time.Minute)
		require.NoError(t, askWithWords(source, 5000))
		require.EqualValues(t, 1, server.paddingCount.Load(), "only the first prompt has needed one")
		server.contextTokens = 4096
		require.ErrorIs(t, askWithWords(source, 4097), model.ErrPromptTruncated)
	})
}

func TestCountThatOmitsCachedTokensVotesAfterOnePaddedPrompt(t *testing.T) {
	server := &contextServer{}
	synctest.Test(t, func(t *testing.T) {
		source := openModel(t, addSetting(`"context_tokens": 80000`), func(request *http.Request, body string) response {
			if markerPattern.MatchString(body) {
				return server.serveRequest(request, body)
			}
			return buildCompletion(denial, "stop", 1500)
		})
		require.NoError(t, askWithWords(source, 10_000))
		require.EqualValues(t, 1, server.paddingCount.Load())
	})
}

func TestFaultyRepliesToPaddedPromptsLeaveNoLowContext(t *testing.T) {
	captureStandardLog(t)
	for name, test := range map[string]struct {
		faultCount   int32
		markerCount  int
		finishReason any
		delay        time.Duration
	}{"cut": {1, 2, nil, 0}, "miscopied marker": {1, 4, "stop", 0}, "error text in a whole search": {6, 0, "stop", 10 * time.Minute}} {
		synctest.Test(t, func(t *testing.T) {
			var paddingCount atomic.Int32
			source := openModel(t, defaultSettings, func(_ *http.Request, body string) response {
				markers := markerPattern.FindAllString(body, -1)
				if markers != nil && paddingCount.Add(1) <= test.faultCount {
					return buildCompletion(fmt.Sprint(markers[:test.markerCount]), test.finishReason, 0)
				}
				return buildCompletion(denial+fmt.Sprint(markers), "stop", 0)
			})
			refreshSettings(t, source, 5*time.Second+test.delay)
			require.NoError(t, askWithWords(source, 6000), name)
		})
	}
}

func TestMeasurementEndsAtAServerThatFailsOnLongPrompts(t *testing.T) {
	captureStandardLog(t)
	synctest.Test(t, func(t *testing.T) {
		var paddingCount atomic.Int32
		source := openModel(t, defaultSettings, func(_ *http.Request, body string) response {
			markers, wordCount := markerPattern.FindAllString(body, -1), len(strings.Fields(body))
			if markers != nil {
				paddingCount.Add(1)
			}
			if wordCount > 40_000 {
				return response{status: http.StatusInternalServerError}
			}
			return buildCompletion(denial+fmt.Sprint(markers), "stop", wordCount)
		})
		refreshSettings(t, source, time.Hour)
		require.LessOrEqual(t, paddingCount.Load(), int32(5))
		require.NoError(t, askWithWords(source, 16_000), "a waiting reply continues the search")
		require.ErrorIs(t, askWithWords(source, 30_000), model.ErrPromptTruncated)
	})
}

// askAfterReduction returns the result of a prompt that has passed before, once the server keeps only keptPercent of it.
func askAfterReduction(t *testing.T, keptPercent int, truncate truncateFunc) (err error) {
	captureStandardLog(t)
	synctest.Test(t, func(t *testing.T) {
		server := &contextServer{truncate: truncate}
		source := openModel(t, addSetting(`"context_tokens": 32768`), server.serveRequest)
		require.NoError(t, askWithWords(source, 5000))
		server.contextTokens = server.claimTokenCount * keptPercent / 100
		err = askWithWords(source, 5000)
		require.Greater(t, server.claimTokenCount, server.contextTokens)
	})
	return err
}

func TestSlightlyReducedContextIsDetectedAtOnce(t *testing.T) {
	for name, truncate := range truncations {
		for _, keptPercent := range []int{60, 88, 96} {
			require.ErrorIs(t, askAfterReduction(t, keptPercent, truncate), model.ErrPromptTruncated, "%s, %d%%", name, keptPercent)
		}
	}
}

func TestContextThatShrinksByOnePercentIsDetectedAtOnce(t *testing.T) {
	err := askAfterReduction(t, 99, truncations["end"])
	knownissue.ExpectFailure(t, "truncated-prompt-votes.md", func(t testing.TB) { require.ErrorIs(t, err, model.ErrPromptTruncated) })
}

func TestWholePromptsOfVaryingDensityCauseFewPaddedPrompts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random, paddingCount := rand.New(rand.NewPCG(1, 2)), 0
		source := openModel(t, addSetting(`"context_tokens": 80000`), func(_ *http.Request, body string) response {
			if markers := markerPattern.FindAllString(body, -1); markers != nil {
				paddingCount++
				return buildCompletion(fmt.Sprint(markers), "stop", 0)
			}
			return buildCompletion(denial, "stop", int(float64(len(body))/(4.5+0.3*random.NormFloat64())))
		})
		for range 2000 {
			require.NoError(t, askWithWords(source, 2400))
			time.Sleep(100 * time.Millisecond)
		}
		require.Less(t, paddingCount, 10)
		t.Logf("%d padded prompts", paddingCount)
	})
}

func TestTruncatedPromptOfANewLengthIsNoBaseline(t *testing.T) {
	captureStandardLog(t)
	for name, truncate := range truncations {
		synctest.Test(t, func(t *testing.T) {
			server := &contextServer{truncate: truncate}
			source := openModel(t, addSetting(`"context_tokens": 80000`), server.serveRequest)
			require.NoError(t, askWithWords(source, 4000))
			synctest.Wait()
			server.contextTokens = server.claimTokenCount + 600
			for range 3 {
				require.ErrorIs(t, askWithWords(source, 6000), model.ErrPromptTruncated, name)
			}
		})
	}
}

func TestFirstLongPromptDoesNotVoteIfTheServerHoldsLessThanExpected(t *testing.T) {
	captureStandardLog(t)
	for _, settings := range []string{defaultSettings, addSetting(`"context_tokens": 80000`)} {
		for name, truncate := range truncations {
			synctest.Test(t, func(t *testing.T) {
				server := &contextServer{truncate: truncate}
				source := openModel(t, settings, server.serveRequest)
				refreshSettings(t, source, 15*time.Minute)
				synctest.Wait()
				server.contextTokens = 5000
				for range 3 {
					require.ErrorIs(t, askWithWords(source, 5500), model.ErrPromptTruncated, name)
				}
			})
		}
	}
}

const defaultExpiry = 20 * time.Second

// askFirstPrompts returns the duration of each call with prompts of growing length and density, of which the server truncates none.
func askFirstPrompts(t *testing.T, settings string, claimLatency, paddingLatency time.Duration) (durations []time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		source := openModel(t, addSetting(`"context_tokens": 80000`+settings), func(request *http.Request, body string) response {
			if markers := markerPattern.FindAllString(body, -1); markers != nil {
				if !delay.Sleep(request.Context(), paddingLatency) {
					return response{}
				}
				return buildCompletion(fmt.Sprint(markers), "stop", len(strings.Fields(body)))
			}
			time.Sleep(claimLatency)
			// The instructions have shorter tokens than the narrative.
			return buildCompletion(denial, "stop", 1200+strings.Count(body, "van ")*2/3)
		})
		for range 2 {
			for wordCount := 50; wordCount < 8000; wordCount *= 2 {
				startTime := time.Now()
				attempt := &voter.Attempt{Claim: buildClaim(strings.Repeat("van ", wordCount)), Policy: checker.GetDefaultPolicy()}
				require.NoError(t, voter.ModelEvaluator{Model: source, Expiry: defaultExpiry}.EvaluateAttempt(t.Context(), attempt).Cause)
				durations = append(durations, time.Since(startTime))
			}
			time.Sleep(time.Hour)
		}
	})
	return durations
}

func TestFirstPromptsOfGrowingLengthWaitForOnePaddedPromptOnce(t *testing.T) {
	const latency = 8 * time.Second
	durations := askFirstPrompts(t, "", latency, latency)
	require.LessOrEqual(t, slices.Max(durations), 2*latency+time.Second)
	require.Equal(t, latency, slices.Max(durations[len(durations)/2:]))
}

func TestSlowPaddedPromptDelaysNoFirstPromptBeyondItsTimeouts(t *testing.T) {
	captureStandardLog(t)
	for _, paddingLatency := range []time.Duration{35 * time.Second, 24 * time.Hour} {
		require.Less(t, slices.Max(askFirstPrompts(t, "", 8*time.Second, paddingLatency)), defaultExpiry-3*time.Second)
		require.Less(t, slices.Max(askFirstPrompts(t, `, "request_timeout_ms": 10000`, 8*time.Second, paddingLatency)), 10*time.Second)
	}
}

func TestSlowPaddedPromptDelaysOnlyTheFirstCall(t *testing.T) {
	captureStandardLog(t)
	for _, paddingLatency := range []time.Duration{35 * time.Second, 24 * time.Hour} {
		require.Equal(t, 8*time.Second, slices.Max(askFirstPrompts(t, "", 8*time.Second, paddingLatency)[1:]), paddingLatency)
	}
}

func TestNoFirstPromptWaitsUnderADeclaredLimit(t *testing.T) {
	for _, limit := range []string{`, "max_concurrency": 8`, `, "requests_per_minute": 60`, `, "tokens_per_minute": 30000`} {
		require.Equal(t, 2*time.Second, slices.Max(askFirstPrompts(t, limit, 2*time.Second, 2*time.Second)), limit)
	}
}

func TestUntestedBaselineRepeatsItsPaddedPrompt(t *testing.T) {
	captureStandardLog(t)
	for _, limit := range []string{"", `, "max_concurrency": 8`} {
		synctest.Test(t, func(t *testing.T) {
			server := &contextServer{truncate: truncations["middle"], contextTokens: 5000}
			server.paddingStatus.Store(http.StatusTooManyRequests)
			source := openModel(t, addSetting(`"context_tokens": 80000`+limit), server.serveRequest)
			call := model.Call{Claim: buildClaim(strings.Repeat("van ", 5500)), Policy: checker.GetDefaultPolicy(), Expiry: 2 * serverLatency}
			_, _ = source.Ask(t.Context(), call)
			synctest.Wait()
			server.paddingStatus.Store(0)
			_, _ = source.Ask(t.Context(), call)
			time.Sleep(time.Second)
			_, err := source.Ask(t.Context(), call)
			require.ErrorIs(t, err, model.ErrPromptTruncated, limit)
		})
	}
}

func TestPromptThatHasVotedBeforeItsSlowPaddedPromptIsNoBaseline(t *testing.T) {
	captureStandardLog(t)
	var firstError error
	synctest.Test(t, func(t *testing.T) {
		server := &contextServer{truncate: truncations["middle"]}
		source := openModel(t, addSetting(`"context_tokens": 80000, "request_timeout_ms": 35000`), server.serveRequest)
		require.NoError(t, askWithWords(source, 4000))
		time.Sleep(2 * serverLatency)
		synctest.Wait()
		server.contextTokens = server.claimTokenCount + 600
		firstError = askWithWords(source, 6000)
		require.ErrorIs(t, askWithWords(source, 6000), model.ErrPromptTruncated)
	})
	knownissue.ExpectFailure(t, "truncated-prompt-votes.md", func(t testing.TB) { require.ErrorIs(t, firstError, model.ErrPromptTruncated) })
}

func TestOnlyAnEndpointThatBlocksPaddedPromptsVotesWithoutOne(t *testing.T) {
	captureStandardLog(t)
	for _, status := range []int{http.StatusForbidden, http.StatusInternalServerError} {
		for _, outageDuration := range []time.Duration{0, 5 * time.Minute} {
			synctest.Test(t, func(t *testing.T) {
				startTime := time.Now()
				source := openModel(t, addSetting(`"context_tokens": 80000`), func(_ *http.Request, body string) response {
					if strings.Contains(body, "van van") {
						return buildCompletion(denial, "stop", 1500)
					} else if markerPattern.MatchString(body) || time.Since(startTime) < outageDuration {
						return response{status: status}
					}
					return buildReply(denial)
				})
				require.NoError(t, askWithWords(source, 10_000))
				require.GreaterOrEqual(t, time.Since(startTime), outageDuration)
				require.Less(t, time.Since(startTime), outageDuration+5*time.Second+min(outageDuration, time.Minute))
			})
		}
	}
}

func TestRechecksCountTowardTheDeclaredQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requestCount atomic.Int32
		n := startNodeWithSettings(t, addSetting(`"context_tokens": 80000, "requests_per_minute": 6`), func(_ *http.Request, body string) response {
			requestCount.Add(1)
			time.Sleep(time.Second)
			if markers := markerPattern.FindAllString(body, -1); markers != nil {
				return buildCompletion(fmt.Sprint(markers), "stop", 0)
			}
			return buildCompletion(denial, "stop", 1500)
		})
		startTime := time.Now()
		for range 60 {
			n.requestBallotOn(strings.Repeat("van ", 10_000))
			<-n.votes
		}
		require.GreaterOrEqual(t, requestCount.Load(), int32(120))
		require.LessOrEqual(t, float64(requestCount.Load()), 6*time.Since(startTime).Minutes()+2)
	})
}

func TestFailedPaddedPromptDiscardsNoReply(t *testing.T) {
	captureStandardLog(t)
	for name, fault := range map[string]response{"429": {status: http.StatusTooManyRequests}, "503": {status: http.StatusServiceUnavailable}, "page": {body: "<html>"}, "hang": {}} {
		synctest.Test(t, func(t *testing.T) {
			var claimCount, paddingCount atomic.Int32
			n := startNode(t, func(request *http.Request, body string) response {
				markers := markerPattern.FindAllString(body, -1)
				switch {
				case markers == nil && strings.Contains(body, "Dent.") && claimCount.Add(1) == 1:
					return buildCompletion(denial, "stop", 1024)
				case markers == nil:
					return buildReply(approval)
				case paddingCount.Add(1) > 1:
					return buildCompletion(fmt.Sprint(markers), "stop", 0)
				case name == "hang":
					<-request.Context().Done()
				}
				return fault
			})
			time.Sleep(10 * time.Minute)
			n.requestBallot()
			require.EqualValues(t, claim.Deny, (<-n.votes).Verdict, name)
			require.Equal(t, []int32{1, 2}, []int32{claimCount.Load(), paddingCount.Load()}, name)
		})
	}
}

func TestUntestedPromptHidesNoLaterTruncation(t *testing.T) {
	captureStandardLog(t)
	synctest.Test(t, func(t *testing.T) {
		server := &contextServer{truncate: truncations["middle"], contextTokens: 6000}
		source := openModel(t, addSetting(`"context_tokens": 80000, "max_concurrency": 8`), server.serveRequest)
		for _, wordCount := range slices.Concat([]int{2000, 2000, 2000, 9000}, slices.Repeat([]int{2000}, 70)) {
			_ = askWithWords(source, wordCount)
		}
		require.ErrorIs(t, askWithWords(source, 7500), model.ErrPromptTruncated)
	})
}

func TestRejectedPaddedPromptHidesNoLaterTruncation(t *testing.T) {
	captureStandardLog(t)
	synctest.Test(t, func(t *testing.T) {
		server := &contextServer{truncate: truncations["middle"], contextTokens: 6000}
		source := openModel(t, addSetting(`"context_tokens": 80000, "max_concurrency": 8`), server.serveRequest)
		askInTurn := func(wordCounts ...int) {
			for _, wordCount := range wordCounts {
				_ = askWithWords(source, wordCount)
			}
			synctest.Wait()
		}
		askInTurn(2000, 2000, 2000)
		server.paddingStatus.Store(http.StatusTooManyRequests)
		askInTurn(9000, 9000)
		server.paddingStatus.Store(0)
		askInTurn(slices.Repeat([]int{2000}, 70)...)
		require.ErrorIs(t, askWithWords(source, 7500), model.ErrPromptTruncated)
		time.Sleep(2 * serverLatency)
	})
}

func TestFirstPromptSpendsLittleOfATokenQuotaOnPadding(t *testing.T) {
	for quota, expectedPaddingCount := range map[int]int32{30_000: 0, 300_000: 1} {
		synctest.Test(t, func(t *testing.T) {
			server := &contextServer{}
			source := openModel(t, addSetting(fmt.Sprintf(`"context_tokens": 80000, "tokens_per_minute": %d`, quota)), server.serveRequest)
			require.NoError(t, askWithWords(source, 10_000))
			time.Sleep(2 * serverLatency)
			require.Equal(t, expectedPaddingCount, server.paddingCount.Load(), quota)
		})
	}
}

func TestDensityThatAwaitsItsPaddedPromptDoesNotBecomeDoubtful(t *testing.T) {
	captureStandardLog(t)
	synctest.Test(t, func(t *testing.T) {
		source := openModel(t, addSetting(`"context_tokens": 80000`), func(_ *http.Request, body string) response {
			if markerPattern.MatchString(body) {
				return response{status: http.StatusTooManyRequests}
			}
			return buildCompletion(denial, "stop", 1200+strings.Count(body, "van ")*2/3)
		})
		for _, wordCount := range slices.Concat([]int{50, 3000}, slices.Repeat([]int{50}, 70), []int{3000}) {
			ctx, cancel := context.WithTimeout(t.Context(), defaultExpiry)
			_, err := source.Ask(ctx, model.Call{Claim: buildClaim(strings.Repeat("van ", wordCount)), Policy: checker.GetDefaultPolicy(), Expiry: defaultExpiry})
			cancel()
			require.NoError(t, err)
		}
	})
}
