package gateway_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/gateway"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

// A gateway with 32 connections has 28 wait slots.
const smallConnectionLimit, smallWaitSlotCount = 32, 28

// startWaitingClaims returns once claimCount submissions wait for the models. The returned function lets them finish.
func (f *fixture) startWaitingClaims(claimCount int) (finishClaims func()) {
	return f.addWaitingClaims(f.t.Context(), 0, claimCount)
}

// addWaitingClaims is startWaitingClaims for the claims from firstIndex to endIndex, while the earlier ones still wait.
func (f *fixture) addWaitingClaims(ctx context.Context, firstIndex, endIndex int) (finishClaims func()) {
	var group sync.WaitGroup
	for index := firstIndex; index < endIndex; index++ {
		group.Go(func() {
			_, err := f.api.Decide(ctx, newClaim(fmt.Sprint("WAITING-", index), 1, delayNarrative))
			assert.NoError(f.t, err)
		})
	}
	f.waitForMetric(fmt.Sprint("quorate_gateway_waiting_submissions ", endIndex))
	return func() {
		f.releaseModels()
		group.Wait()
	}
}

func TestWaitingSubmissionsLeaveConnectionsForRefusalsAndReads(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.Options{Expiry: 10 * time.Minute})
	transport := &http.Transport{MaxIdleConnsPerHost: smallConnectionLimit}
	defer f.startSecondGateway(gateway.Options{MaxConnectionCount: smallConnectionLimit, Logger: slog.New(slog.DiscardHandler)}, &http.Client{Transport: transport})()
	finishClaims := f.startWaitingClaims(smallWaitSlotCount)
	for _, refused := range []reply{
		f.sendRequest(http.MethodPost, "/v1/claims", validClaim),
		f.sendRequest(http.MethodPost, "/v1/amendments", string(newClaim("WAITING-0~1", 1, denyNarrative).Encode())),
		f.sendRequest(http.MethodGet, "/v1/claims/WAITING-0?wait=5s", ""),
	} {
		f.requireProblem(refused, http.StatusTooManyRequests, api.CodeOverloaded)
		require.Equal(t, "1", refused.header.Get("Retry-After"))
	}
	require.Equal(t, http.StatusNotFound, f.sendRequest(http.MethodGet, "/v1/claims/WAITING-0~1", "").status)
	require.Equal(t, http.StatusOK, f.sendRequest(http.MethodGet, "/v1/payments?wait=1ms", "").status)
	finishClaims()
	f.decideClaim(newClaim("LATER", 1, denyNarrative))
}

func TestBulkSubmissionsLeaveWaitSlotsToLiveOnes(t *testing.T) {
	t.Parallel()
	const liveCount, bulkEndCount = 5, smallWaitSlotCount * 3 / 4
	f := newFixture(t, testcluster.Options{Expiry: 10 * time.Minute})
	transport := &http.Transport{MaxIdleConnsPerHost: smallConnectionLimit}
	defer f.startSecondGateway(gateway.Options{MaxConnectionCount: smallConnectionLimit, Logger: slog.New(slog.DiscardHandler)}, &http.Client{Transport: transport})()
	defer f.startWaitingClaims(liveCount)()
	defer f.addWaitingClaims(client.WithSubmitOptions(t.Context(), client.SubmitOptions{IsBulk: true}), liveCount, bulkEndCount)()
	f.requireProblem(f.sendRequest(http.MethodPost, "/v1/claims?bulk=true", validClaim), http.StatusTooManyRequests, api.CodeOverloaded)
	f.addWaitingClaims(t.Context(), bulkEndCount, smallWaitSlotCount)()
}

func TestHTTP2RequestsNeedNoWaitSlot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.Options{Expiry: 10 * time.Minute})
	options := gateway.Options{
		TLSCertificateFile: filepath.Join(t.TempDir(), "tls.crt"), TLSKeyFile: filepath.Join(t.TempDir(), "tls.key"),
		MaxConnectionCount: 4, Logger: slog.New(slog.DiscardHandler),
	}
	httpClient := issueCertificate(t, options, time.Unix(5e9, 0))
	transport := httpClient.Transport.(*http.Transport)
	transport.ForceAttemptHTTP2, transport.DisableKeepAlives = true, false
	defer f.startSecondGateway(options, httpClient)()
	f.startWaitingClaims(options.MaxConnectionCount + 1)()
}

func TestPollsOfAFeedLeaveConnectionsForSubmissions(t *testing.T) {
	t.Parallel()
	const maxPollCount = smallConnectionLimit/16 + smallWaitSlotCount*3/4
	f := newFixture(t, testcluster.Options{Expiry: 10 * time.Minute})
	transport := &http.Transport{MaxIdleConnsPerHost: smallConnectionLimit}
	defer f.startSecondGateway(gateway.Options{MaxConnectionCount: smallConnectionLimit, Logger: slog.New(slog.DiscardHandler)}, &http.Client{Transport: transport})()
	replies := make(chan reply, maxPollCount+1)
	for range maxPollCount + 1 {
		go func() { replies <- f.sendRequest(http.MethodGet, "/v1/decisions?wait=45s&limit=1", "") }()
	}
	f.requireProblem(<-replies, http.StatusTooManyRequests, api.CodeOverloaded)
	f.decideClaim(newClaim("FIRST", 1, denyNarrative))
	for range maxPollCount {
		require.Contains(t, string((<-replies).body), "FIRST")
	}
}
