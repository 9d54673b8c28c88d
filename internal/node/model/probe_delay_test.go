package model_test

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
)

// delayFillers adds fillerDelay to the latency of each filler probe.
func delayFillers(server contextServer, fillerDelay time.Duration) endpointFunc {
	return func(request *http.Request, body string) response {
		if isFillerProbe(body) && !delay.Sleep(request.Context(), fillerDelay) {
			return response{}
		}
		return server.serveRequest(request, body)
	}
}

func failFillers(server contextServer) endpointFunc {
	return func(request *http.Request, body string) response {
		if isFillerProbe(body) {
			return response{status: http.StatusInternalServerError}
		}
		return server.serveRequest(request, body)
	}
}

func newProxiedServer(contextTokens int, truncate truncateFunc) contextServer {
	return contextServer{contextTokens: contextTokens, truncate: truncate, hasCountingProxy: true}
}

func TestAnswerIsTimelyIfEveryFillerProbeHangs(t *testing.T) {
	// Five split probes of 1 s share the slots.
	for limit, maxDuration := range map[int]time.Duration{0: checker.GetDefaultPolicy().GetAnswerWindow(), 1: 12500 * time.Millisecond, 2: 10500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute) // Probes outlive their calls.
			source := openModel(t, defaultSettings, delayFillers(contextServer{}, time.Hour))
			for index := range 12 {
				startTime := time.Now()
				require.NoError(t, askWithNarrative(source, strings.Repeat("van ", 2500+index%2*1000), limit), "limit %d, call %d", limit, index)
				require.Less(t, time.Since(startTime), maxDuration, "limit %d, call %d", limit, index)
			}
		})
	}
}

func TestSlowFillerProbeRevealsACountingProxy(t *testing.T) {
	for _, latency := range []time.Duration{4 * time.Second, 6 * time.Second, 9 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute) // Probes outlive their calls.
			source := openModel(t, defaultSettings, func(request *http.Request, body string) response {
				delay.Sleep(request.Context(), latency-time.Second)
				return newProxiedServer(4096, truncations["end"]).serveRequest(request, body)
			})
			for range 3 {
				require.Error(t, askWithNarrative(source, strings.Repeat("van ", 5000), 0), "latency %s", latency)
			}
		})
	}
}

func TestSearchBehindACountingProxyTakesThreeRounds(t *testing.T) {
	for name, truncate := range truncations {
		runWithSender(t, defaultSettings, newProxiedServer(4096, truncate), func(t *testing.T, sender *promptSender) {
			startTime := time.Now()
			require.NoError(t, sender.sendPrompt(2500, false), name)
			require.LessOrEqual(t, time.Since(startTime), 3*time.Second, name)
		})
	}
}

func TestPromptNearTheContextVotesBehindACountingProxy(t *testing.T) {
	for _, contextTokens := range []int{4096, 11_000} {
		for _, prefixCount := range []int{4, 100, 1500, contextTokens / 2, contextTokens} {
			server := newProxiedServer(contextTokens, func(words []string, limit int) []string {
				return slices.Concat(words[:prefixCount], words[len(words)-limit+prefixCount:])
			})
			runWithSender(t, defaultSettings, server, func(t *testing.T, sender *promptSender) {
				assert.NoError(t, sender.sendPrompt(contextTokens*94/100, false), "contextTokens %d, prefixCount %d", contextTokens, prefixCount)
				assert.ErrorIs(t, sender.sendPrompt(contextTokens+1, false), model.ErrPromptTruncated, "contextTokens %d, prefixCount %d", contextTokens, prefixCount)
			})
		}
	}
}

func TestPromptThatFillsTheContextVotesBehindACountingProxy(t *testing.T) {
	runWithSender(t, defaultSettings, newProxiedServer(4096, truncations["middle"]), func(t *testing.T, sender *promptSender) {
		err := sender.sendPrompt(4090, false)
		knownissue.ExpectFailure(t, "bug-context-estimate-drops-dissent.md", func(t testing.TB) { require.NoError(t, err) })
	})
}

func TestFalseCountsExpireWithin30Seconds(t *testing.T) {
	server := newProxiedServer(4096, truncations["end"])
	runWithSender(t, defaultSettings, server, func(t *testing.T, sender *promptSender) {
		require.ErrorIs(t, sender.sendPrompt(5000, false), model.ErrPromptTruncated)
		expiryTime := time.Now().Add(28 * time.Second)
		model.SetTransport(sender.source, failFillers(server))
		require.Error(t, sender.sendPrompt(5000, false))
		model.SetTransport(sender.source, failFillers(contextServer{}))
		time.Sleep(time.Until(expiryTime))
		require.NoError(t, sender.sendPrompt(5000, false))
	})
}

func TestOutageOfAnyDurationHidesNoTruncation(t *testing.T) {
	for status, failedCallCount := range map[int]int{http.StatusServiceUnavailable: 4, http.StatusNotFound: 1} {
		runWithSender(t, defaultSettings, contextServer{refusalTokens: 1, refusalStatus: status}, func(t *testing.T, sender *promptSender) {
			for range failedCallCount {
				require.Error(t, sender.sendPrompt(3000, false))
				time.Sleep(time.Second)
			}
			model.SetTransport(sender.source, endpointFunc(newProxiedServer(2048, truncations["end"]).serveRequest))
			require.ErrorIs(t, sender.sendPrompt(3000, false), model.ErrPromptTruncated, "status %d", status)
		})
	}
}

func TestTruncationIsDetectedIfLongFillerProbesFail(t *testing.T) {
	server := newProxiedServer(2048, truncations["end"])
	server.refusalTokens, server.refusalStatus = 4000, http.StatusInternalServerError
	runWithSender(t, defaultSettings, server, func(t *testing.T, sender *promptSender) {
		for range 10 {
			require.Error(t, sender.sendPrompt(3000, false))
			time.Sleep(7 * time.Second)
		}
	})
}

func TestTruncationIsDetectedIfEveryFillerProbeFails(t *testing.T) {
	runWithSender(t, defaultSettings, contextServer{}, func(t *testing.T, sender *promptSender) {
		model.SetTransport(sender.source, failFillers(newProxiedServer(2048, truncations["end"])))
		err := sender.sendPrompt(3000, false)
		knownissue.ExpectFailure(t, "bug-outage-hides-truncation.md", func(t testing.TB) { require.Error(t, err) })
	})
}

func TestLostOutageProbeReleasesTheOnlySlot(t *testing.T) {
	var callCount atomic.Int32
	result := evaluateClaim(t, addSetting(`"max_concurrency": 1`), "Dent.", func(request *http.Request, body string) response {
		if strings.Contains(body, model.ProbeClaim.Narrative) {
			<-request.Context().Done()
			return response{}
		}
		if callCount.Add(1) <= 2 {
			return response{status: http.StatusServiceUnavailable}
		}
		return buildReply(denial)
	})
	require.Empty(t, result.AbstentionReason)
	require.Less(t, result.elapsed, 10*time.Second)
}

func TestOverdueFillerProbeVoidsEvidenceFromFalseCounts(t *testing.T) {
	server := newProxiedServer(2048, truncations["end"])
	runWithSender(t, defaultSettings, server, func(t *testing.T, sender *promptSender) {
		model.SetTransport(sender.source, delayFillers(server, 9*time.Second))
		_ = sender.sendPrompt(9000, false) // Split probes replace the overdue filler probe.
		model.SetTransport(sender.source, endpointFunc(server.serveRequest))
		time.Sleep(10 * time.Second)
		require.ErrorIs(t, sender.sendPrompt(4000, true), model.ErrPromptTruncated)
	})
}

func TestCallPreemptsOnlyOverdueContextProbes(t *testing.T) {
	for fillerDelay, expectedCanceledCount := range map[time.Duration]int32{7 * time.Second: 0, time.Hour: 1} {
		synctest.Test(t, func(t *testing.T) {
			var inFlightCount, canceledCount atomic.Int32
			source := openModel(t, defaultSettings, func(request *http.Request, body string) response {
				defer inFlightCount.Add(-1)
				assert.EqualValues(t, 1, inFlightCount.Add(1))
				if isFillerProbe(body) && !delay.Sleep(request.Context(), fillerDelay) {
					canceledCount.Add(1)
					return response{}
				}
				return contextServer{omitsUsage: true}.serveRequest(request, body)
			})
			defer time.Sleep(time.Minute) // Probes outlive their calls.
			go func() { _ = askWithNarrative(source, strings.Repeat("van ", 2500), 1) }()
			time.Sleep(2 * time.Second)
			startTime := time.Now()
			require.NoError(t, askWithNarrative(source, "Dent.", 1))
			require.LessOrEqual(t, time.Since(startTime), checker.GetDefaultPolicy().GetAnswerWindow())
			require.Equal(t, expectedCanceledCount, canceledCount.Load(), "fillerDelay %s", fillerDelay)
		})
	}
}

func TestSearchEndsOnceThePromptIsKnownToFit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // Probes outlive their calls.
		source := openModel(t, defaultSettings, newProxiedServer(4096, truncations["start"]).serveRequest)
		startTime := time.Now()
		require.NoError(t, askWithNarrative(source, strings.Repeat("van ", 1000), 1))
		require.Equal(t, 2*time.Second, time.Since(startTime), "one call and one filler")
	})
}

func TestRateLimitedFillersAreSentInSequence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // Probes outlive their calls.
		var isBusy atomic.Bool
		source := openModel(t, defaultSettings, func(request *http.Request, body string) response {
			if isFillerProbe(body) {
				if isBusy.Swap(true) {
					return response{status: http.StatusTooManyRequests}
				}
				defer isBusy.Store(false)
			}
			return newProxiedServer(4096, truncations["start"]).serveRequest(request, body)
		})
		require.NoError(t, askWithNarrative(source, strings.Repeat("van ", 3400), 0))
	})
}
