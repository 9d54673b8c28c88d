package model_test

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
)

func isFillerProbe(body string) bool { return strings.Contains(body, "item item") }
func isSplitProbe(body string) bool  { return strings.Contains(body, "(JSON omitted)") }

func askWithNarrative(source model.Model, narrative string, concurrencyLimit int) error {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	_, err := source.Ask(ctx, model.Call{Claim: buildClaim(narrative), Policy: checker.GetDefaultPolicy(), ConcurrencyLimit: concurrencyLimit})
	return err
}

func TestContextProbesDoNotDelayAnAnswer(t *testing.T) {
	const latency = 6 * time.Second
	for name, test := range map[string]struct {
		narrative     string
		server        contextServer
		refusesFiller bool
	}{
		"Hindi":          {narrative: strings.Repeat("दुर्घटना के बाद ", 300)},
		"near context":   {narrative: strings.Repeat("van ", 7000), server: contextServer{refusalTokens: 8192, refusalStatus: http.StatusBadRequest}},
		"refused filler": {narrative: strings.Repeat("van ", 3000), refusesFiller: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			source := openModel(t, defaultSettings, func(request *http.Request, body string) response {
				if isFillerProbe(body) && test.refusesFiller {
					return response{status: http.StatusBadRequest}
				}
				if !isFillerProbe(body) && !strings.Contains(body, `"max_completion_tokens":16`) {
					time.Sleep(latency - time.Second)
				}
				return test.server.serveRequest(request, body)
			})
			for _, narrative := range []string{strings.Repeat("car ", 3000), test.narrative, test.narrative + "Again."} {
				startTime := time.Now()
				assert.NoError(t, askWithNarrative(source, narrative, 0), name)
				assert.Equal(t, latency, time.Since(startTime), name)
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestContextProbesStayWithinTheConcurrencyLimit(t *testing.T) {
	for limit := 1; limit <= 3; limit++ {
		synctest.Test(t, func(t *testing.T) {
			var inFlightCount, splitCount atomic.Int32
			source := openModel(t, defaultSettings, func(request *http.Request, body string) response {
				defer inFlightCount.Add(-1)
				assert.LessOrEqual(t, int(inFlightCount.Add(1)), limit)
				if isSplitProbe(body) {
					splitCount.Add(1)
				}
				return contextServer{refusalTokens: 8192, refusalStatus: http.StatusBadRequest}.serveRequest(request, body)
			})
			var calls sync.WaitGroup
			for range limit {
				calls.Go(func() { assert.NoError(t, askWithNarrative(source, strings.Repeat("van ", 5000), limit)) })
			}
			calls.Wait()
			require.Positive(t, splitCount.Load())
		})
	}
}

func TestOneFaultyProbeFailsNoCall(t *testing.T) {
	hangRequest := func(request *http.Request) response {
		<-request.Context().Done()
		return response{}
	}
	for name, test := range map[string]struct {
		isAffected  func(string) bool
		failRequest func(*http.Request) response
		omitsUsage  bool
	}{
		"hung filler":   {isFillerProbe, hangRequest, false},
		"blank filler":  {isFillerProbe, func(*http.Request) response { return buildCompletion("", "stop", 0) }, true},
		"failed split":  {isSplitProbe, func(*http.Request) response { return response{status: http.StatusServiceUnavailable} }, false},
		"refused limit": {isSplitProbe, func(*http.Request) response { return response{status: http.StatusUnprocessableEntity} }, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			server := contextServer{omitsUsage: test.omitsUsage}
			if !test.omitsUsage {
				server.refusalTokens, server.refusalStatus = 4096, http.StatusBadRequest
			}
			var hasFailed atomic.Bool
			source := openModel(t, defaultSettings, func(request *http.Request, body string) response {
				if test.isAffected(body) && !hasFailed.Swap(true) {
					return test.failRequest(request)
				}
				return server.serveRequest(request, body)
			})
			if test.omitsUsage {
				require.NoError(t, askWithNarrative(source, "Dent.", 0))
			}
			for range 3 {
				startTime := time.Now()
				assert.NoError(t, askWithNarrative(source, strings.Repeat("van ", 2500), 0), name)
				assert.Less(t, time.Since(startTime), checker.GetDefaultPolicy().GetAnswerWindow(), name)
			}
			assert.True(t, hasFailed.Load(), name)
			time.Sleep(3 * time.Minute)
		})
	}
}

func TestSlightlyReducedContextIsDetectedAtOnce(t *testing.T) {
	for name, truncate := range truncations {
		runWithSender(t, defaultSettings, contextServer{}, func(t *testing.T, sender *promptSender) {
			require.NoError(t, sender.sendPrompt(4300, false))
			model.SetTransport(sender.source, endpointFunc(contextServer{contextTokens: 4096, truncate: truncate}.serveRequest))
			require.ErrorIs(t, sender.sendPrompt(4300, false), model.ErrPromptTruncated, name)
			require.ErrorIs(t, sender.sendPrompt(4097, false), model.ErrPromptTruncated, "%s: the first truncation voids the evidence", name)
		})
	}
}

func TestTruncationBehindACountingProxyIsDetected(t *testing.T) {
	for name, truncate := range truncations {
		runWithSender(t, defaultSettings, contextServer{contextTokens: 4096, truncate: truncate, hasCountingProxy: true}, func(t *testing.T, sender *promptSender) {
			for _, tokenCount := range []int{1500, 12_000, 4097, 3000, 5000, 1200} {
				var expected error
				if tokenCount > 4096 {
					expected = model.ErrPromptTruncated
				}
				require.ErrorIs(t, sender.sendPrompt(tokenCount, false), expected, "truncation %s, %d tokens", name, tokenCount)
			}
		})
	}
}

func TestFailedFillerProbeHidesNoTruncationBehindACountingProxy(t *testing.T) {
	server := contextServer{contextTokens: 4096, truncate: truncations["end"], hasCountingProxy: true}
	for _, isProxyKnown := range []bool{true, false} {
		runWithSender(t, defaultSettings, server, func(t *testing.T, sender *promptSender) {
			if isProxyKnown {
				require.ErrorIs(t, sender.sendPrompt(8000, false), model.ErrPromptTruncated)
			}
			// The canceled probes of that call may still read the transport.
			synctest.Wait()
			startTime := time.Now()
			model.SetTransport(sender.source, endpointFunc(func(request *http.Request, body string) response {
				if isFillerProbe(body) && time.Since(startTime) < time.Second {
					return response{status: http.StatusServiceUnavailable}
				}
				return server.serveRequest(request, body)
			}))
			require.Error(t, sender.sendPrompt(8000, false))
			require.ErrorIs(t, sender.sendPrompt(8000, false), model.ErrPromptTruncated)
			require.NoError(t, sender.sendPrompt(3000, false))
		})
	}
}

func TestTruncationBetweenTwoMarkersIsDetected(t *testing.T) {
	keepPrefix := func(words []string, limit int) []string {
		return slices.Concat(words[:100], words[len(words)-limit+100:])
	}
	runWithSender(t, defaultSettings, contextServer{contextTokens: 4096, truncate: keepPrefix, hasCountingProxy: true}, func(t *testing.T, sender *promptSender) {
		for _, tokenCount := range []int{4097, 4429, 4738, 5400} {
			require.ErrorIs(t, sender.sendPrompt(tokenCount, false), model.ErrPromptTruncated, "%d tokens", tokenCount)
		}
		require.NoError(t, sender.sendPrompt(3000, false))
	})
}

func TestModelThatAlwaysOmitsAMarkerKeepsItsVote(t *testing.T) {
	result := evaluateClaim(t, defaultSettings, strings.Repeat("van ", 3000), func(request *http.Request, body string) response {
		if isFillerProbe(body) {
			return buildCompletion(markerPattern.FindString(body), "stop", len(splitTokens(body)))
		}
		return contextServer{}.serveRequest(request, body)
	})
	require.Empty(t, result.AbstentionReason)
}

func TestTruncationBehindACountingProxyIsDetectedWithoutMarkers(t *testing.T) {
	result := evaluateClaim(t, defaultSettings, strings.Repeat("van ", 3000)+"staged ", func(_ *http.Request, body string) response {
		words := splitTokens(body)
		if slices.Contains(words[:min(len(words), 2048)], "staged") {
			return buildCompletion(denial, "stop", len(words))
		}
		return buildCompletion(approval, "stop", len(words))
	})
	knownissue.ExpectFailure(t, "bug-truncated-prompt-votes.md", func(t testing.TB) {
		require.ErrorIs(t, result.Cause, model.ErrPromptTruncated)
	})
}

func TestContextThatShrinksByOnePercentIsDetectedAtOnce(t *testing.T) {
	runWithSender(t, defaultSettings, contextServer{}, func(t *testing.T, sender *promptSender) {
		require.NoError(t, sender.sendPrompt(4136, false))
		model.SetTransport(sender.source, endpointFunc(contextServer{contextTokens: 4096, truncate: truncations["end"]}.serveRequest))
		err := sender.sendPrompt(4136, false)
		knownissue.ExpectFailure(t, "bug-truncated-prompt-votes.md", func(t testing.TB) { require.ErrorIs(t, err, model.ErrPromptTruncated) })
	})
}

func TestIdleProbeLetsTheFirstFillerProbeStartBesideItsCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency, schemaTokens = 5 * time.Second, 800
		defer time.Sleep(time.Minute) // Probes outlive their calls.
		source := openModel(t, defaultSettings, func(_ *http.Request, body string) response {
			time.Sleep(latency)
			if strings.Contains(body, "max_completion_tokens") {
				return buildCompletion("{", "length", len(splitTokens(body))+schemaTokens)
			}
			return buildCompletion(denial, "stop", len(splitTokens(body))+schemaTokens)
		})
		_, err := source.Ask(t.Context(), model.Call{Claim: model.ProbeClaim, Policy: checker.GetDefaultPolicy(), IsReplyUnused: true})
		require.ErrorIs(t, err, model.ErrIncomplete)
		startTime := time.Now()
		require.NoError(t, askWithNarrative(source, "Dent.", 0))
		require.Equal(t, latency, time.Since(startTime))
	})
}

func TestHungFillerProbeDoesNotDelayAnOutageProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // Probes outlive their calls.
		var requestCount atomic.Int32
		source := openModel(t, defaultSettings, func(request *http.Request, body string) response {
			if requestCount.Add(1); isFillerProbe(body) {
				<-request.Context().Done()
				return response{}
			}
			return contextServer{}.serveRequest(request, body)
		})
		go func() { _ = askWithNarrative(source, strings.Repeat("van ", 2500), 1) }()
		time.Sleep(3 * time.Second)
		requestCount.Store(0)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := source.Ask(ctx, model.Call{Claim: model.ProbeClaim, Policy: checker.GetDefaultPolicy(), ConcurrencyLimit: 1})
		require.NoError(t, err)
		require.EqualValues(t, 1, requestCount.Load())
	})
}

func TestModelThatOmitsAMarkerOfLongFillersKeepsItsVote(t *testing.T) {
	result := evaluateClaim(t, defaultSettings, strings.Repeat("van ", 3000), func(request *http.Request, body string) response {
		if tokenCount := len(splitTokens(body)); isFillerProbe(body) && tokenCount > 1000 {
			return buildCompletion(strings.Join(slices.Delete(markerPattern.FindAllString(body, -1), 2, 3), " "), "stop", tokenCount)
		}
		return contextServer{}.serveRequest(request, body)
	})
	require.NoError(t, result.Cause)
}

func TestModelThatOverlooksTheMiddleOfLongFillersKeepsItsVote(t *testing.T) {
	result := evaluateClaim(t, defaultSettings, strings.Repeat("van ", 3000), func(request *http.Request, body string) response {
		if isFillerProbe(body) {
			return contextServer{contextTokens: 1000, truncate: truncations["middle"], hasCountingProxy: true}.serveRequest(request, body)
		}
		return contextServer{}.serveRequest(request, body)
	})
	knownissue.ExpectFailure(t, "bug-omitted-marker-taken-for-truncation.md", func(t testing.TB) { require.NotErrorIs(t, result.Cause, model.ErrPromptTruncated) })
}

func TestFillerThatLosesOnlyItsInstructionDoesNotOverstateTheContext(t *testing.T) {
	const contextTokens = 4096 + 42
	runWithSender(t, defaultSettings, contextServer{contextTokens: contextTokens, truncate: truncations["end"], hasCountingProxy: true}, func(t *testing.T, sender *promptSender) {
		require.ErrorIs(t, sender.sendPrompt(contextTokens+5, false), model.ErrPromptTruncated)
	})
}

func TestSearchThatEndsEarlyDiscardsTheEvidenceOfALargerContext(t *testing.T) {
	runWithSender(t, defaultSettings, contextServer{hasCountingProxy: true}, func(t *testing.T, sender *promptSender) {
		require.NoError(t, sender.sendPrompt(8000, false))
		require.NoError(t, sender.sendPrompt(6000, false))
		model.SetTransport(sender.source, endpointFunc(contextServer{contextTokens: 4096, truncate: truncations["start"], hasCountingProxy: true}.serveRequest))
		require.NoError(t, askWithNarrative(sender.source, strings.Repeat("я ", 2400-sender.baseCount), 0))
		require.ErrorIs(t, sender.sendPrompt(6000, false), model.ErrPromptTruncated)
	})
}

func TestSearchDiscardsTheEvidenceOfASomewhatLargerContext(t *testing.T) {
	server := contextServer{refusalTokens: 16_384, refusalStatus: http.StatusBadRequest, hasCountingProxy: true}
	runWithSender(t, defaultSettings, server, func(t *testing.T, sender *promptSender) {
		require.NoError(t, sender.sendPrompt(12_000, false))
		model.SetTransport(sender.source, endpointFunc(contextServer{contextTokens: 10_000, truncate: truncations["start"], hasCountingProxy: true}.serveRequest))
		require.NoError(t, askWithNarrative(sender.source, strings.Repeat("я ", 6000), 0))
		require.ErrorIs(t, sender.sendPrompt(11_900, false), model.ErrPromptTruncated)
	})
}

func TestEarlierSearchCoversNoPromptAboveTheLatestResult(t *testing.T) {
	server := contextServer{contextTokens: 16_384, truncate: truncations["start"], hasCountingProxy: true}
	runWithSender(t, defaultSettings, server, func(t *testing.T, sender *promptSender) {
		require.NoError(t, sender.sendPrompt(4000, false))
		require.NoError(t, sender.sendPrompt(12_000, false))
		synctest.Wait()
		server.contextTokens = 10_000
		model.SetTransport(sender.source, endpointFunc(server.serveRequest))
		require.NoError(t, askWithNarrative(sender.source, strings.Repeat("я ", 6000), 0))
		require.ErrorIs(t, sender.sendPrompt(12_000, false), model.ErrPromptTruncated)
	})
}

func TestSearchesOfAnUnchangedContextAreReused(t *testing.T) {
	server := contextServer{contextTokens: 16_384, truncate: truncations["start"], hasCountingProxy: true}
	runWithSender(t, defaultSettings, server, func(t *testing.T, sender *promptSender) {
		var fillerCount atomic.Int32
		model.SetTransport(sender.source, endpointFunc(func(request *http.Request, body string) response {
			if isFillerProbe(body) {
				fillerCount.Add(1)
			}
			return server.serveRequest(request, body)
		}))
		for range 3 {
			fillerCount.Store(0)
			for _, tokenCount := range []int{4000, 15_000, 9000, 12_000, 7000, 5500} {
				require.NoError(t, sender.sendPrompt(tokenCount, false))
			}
		}
		require.Zero(t, fillerCount.Load())
	})
}

func TestTruncationOfByteTokensIsDetectedWithoutUsage(t *testing.T) {
	const contextTokens = 8192
	result := evaluateClaim(t, addSetting(`"context_tokens": 8192`), strings.Repeat("አደጋ", 1000)+" staged", func(_ *http.Request, body string) response {
		// Each byte of this script is one token.
		if strings.Count(body, "አደጋ")*len("አደጋ") > contextTokens {
			return buildCompletion(approval, "stop", 0)
		}
		return buildCompletion(denial, "stop", 0)
	})
	knownissue.ExpectFailure(t, "bug-byte-tokens-exceed-estimate.md", func(t testing.TB) { require.ErrorIs(t, result.Cause, model.ErrPromptTruncated) })
}

func TestChinesePromptWithinTheContextVotesWithoutUsage(t *testing.T) {
	result := evaluateClaim(t, addSetting(`"context_tokens": 8192`), strings.Repeat("撞了车", 1000), serveInOrder(buildCompletion(denial, "stop", 0)))
	require.Empty(t, result.AbstentionReason)
}
