package model_test

import (
	"cmp"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/node/voter"
)

// failingServer answers every request with failureStatus, unless that is 0.
type failingServer struct {
	listStatus               int
	failureStatus, callCount atomic.Int32
}

func (s *failingServer) RoundTrip(request *http.Request) (*http.Response, error) {
	failureStatus := int(s.failureStatus.Load())
	if request.Method == http.MethodPost {
		s.callCount.Add(1)
	}
	if failureStatus != 0 || request.Method == http.MethodGet && request.URL.Path == "/v1/models" {
		return &http.Response{StatusCode: cmp.Or(failureStatus, s.listStatus), Body: http.NoBody}, nil
	}
	return serveInOrder(buildReply(denial)).RoundTrip(request)
}

func TestIdleNodeNoticesAFailedServerWithin30SecondsWithoutFurtherCalls(t *testing.T) {
	for _, listStatus := range []int{http.StatusOK, http.StatusNotFound} {
		for _, failureStatus := range []int32{http.StatusBadGateway, http.StatusUnauthorized} {
			synctest.Test(t, func(t *testing.T) {
				source, server := openSettings(t, addSetting(`"context_tokens": 100000`)), &failingServer{listStatus: listStatus}
				model.SetTransport(source, server)
				running := voter.New(voter.Config{Model: source, GetPolicy: checker.GetDefaultPolicy, Logger: slog.New(slog.DiscardHandler)})
				defer running.Close()
				time.Sleep(time.Hour + time.Minute)
				require.LessOrEqual(t, server.callCount.Swap(0), int32(14))
				server.failureStatus.Store(failureStatus)
				time.Sleep(30 * time.Second)
				require.GreaterOrEqual(t, server.callCount.Load(), int32(3), "three failed health checks open the circuit")
			})
		}
	}
}
