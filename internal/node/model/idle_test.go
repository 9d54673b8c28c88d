package model_test

import (
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/node/voter"
)

func TestIdleNodeNoticesAFailedServerWithin30SecondsByBriefCalls(t *testing.T) {
	for _, status := range []int32{http.StatusBadGateway, http.StatusUnauthorized} {
		synctest.Test(t, func(t *testing.T) {
			var failureStatus, claimCount, briefCount atomic.Int32
			source := openModel(t, addSetting(`"context_tokens": 100000`), func(_ *http.Request, body string) response {
				if strings.Contains(body, model.ProbeClaim.Narrative) {
					claimCount.Add(1)
					return response{status: int(failureStatus.Load()), body: buildReply(denial).body}
				}
				briefCount.Add(1)
				require.Less(t, len(body), 400)
				// A reasoning model may use up its reply limit, and some servers give no finish_reason.
				return response{status: int(failureStatus.Load()), body: buildCompletion("", []any{"length", nil}[briefCount.Load()%2], 20).body}
			})
			running := voter.New(voter.Config{Model: source, GetPolicy: checker.GetDefaultPolicy, Logger: slog.New(slog.DiscardHandler)})
			defer running.Close()
			time.Sleep(time.Hour + 6*time.Second)
			require.EqualValues(t, 1, claimCount.Swap(0))
			require.LessOrEqual(t, briefCount.Swap(0), int32(144))
			failureStatus.Store(status)
			time.Sleep(30 * time.Second)
			require.GreaterOrEqual(t, briefCount.Load()+claimCount.Load(), int32(3), "three failed health checks open the circuit")
		})
	}
}
