package model

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"github.com/lorvane/quorate/checker"
)

// distantServer answers each request after callDuration, and each dial after dialDuration.
type distantServer struct {
	*httptest.Server
	client    *http.Client
	dialCount atomic.Int32
}

const callDuration, dialDuration = 10 * time.Second, 160 * time.Millisecond

// startDistantServer uses HTTP/1.1 if streamCount is 0.
func startDistantServer(t *testing.T, streamCount int, changes ...func(*http.Server)) *distantServer {
	listener := bufconn.Listen(1 << 16)
	s := &distantServer{client: newHTTPClient(), Server: &httptest.Server{Listener: listener, EnableHTTP2: streamCount > 0, Config: &http.Server{
		HTTP2:   &http.HTTP2Config{MaxConcurrentStreams: streamCount},
		Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(callDuration) }),
	}}}
	for _, change := range changes {
		change(s.Config)
	}
	s.StartTLS()
	t.Cleanup(s.Close)
	pacer := s.client.Transport.(*dialPacer)
	pacer.Proxy, pacer.TLSClientConfig = nil, &tls.Config{RootCAs: s.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs}
	pacer.dial = func(ctx context.Context, _, _ string) (net.Conn, error) {
		s.dialCount.Add(1)
		time.Sleep(dialDuration)
		return listener.DialContext(ctx)
	}
	return s
}

// sendRequests starts count requests, interval apart, and returns the time from the start of the last to the end of all.
func (s *distantServer) sendRequests(t *testing.T, count int, interval time.Duration) time.Duration {
	var requests sync.WaitGroup
	for range count {
		time.Sleep(interval)
		requests.Go(func() {
			if response, err := s.client.Get("https://example.com"); assert.NoError(t, err) {
				_ = response.Body.Close()
			}
		})
	}
	startTime := time.Now()
	requests.Wait()
	return time.Since(startTime)
}

func TestFullConnectionsCauseFewDials(t *testing.T) {
	for _, interval := range []time.Duration{0, time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			s := startDistantServer(t, 100)
			s.sendRequests(t, 1, 0)
			require.Less(t, s.sendRequests(t, 500, interval), callDuration+time.Second)
			require.Less(t, s.dialCount.Load(), int32(50))
		})
	}
}

func TestFailureReportsItsWaitForAConnection(t *testing.T) {
	for _, streamCount := range []int{0, 100} {
		synctest.Test(t, func(t *testing.T) {
			s := startDistantServer(t, streamCount)
			path := filepath.Join(t.TempDir(), "model.json")
			require.NoError(t, os.WriteFile(path, []byte(`{"version": 1, "base_url": "https://example.com", "model": "m", "prompt_version": "v1"}`), 0o600))
			source, err := OpenReloadable(path, false)
			require.NoError(t, err)
			SetTransport(source, s.client.Transport)
			call := Call{Claim: ProbeClaim, Policy: checker.GetDefaultPolicy()}
			var failure *EndpointError
			_, err = source.Ask(t.Context(), call)
			require.ErrorAs(t, err, &failure, "the response is empty")
			require.False(t, failure.IsUnsent)
			require.Equal(t, dialDuration, failure.ConnectionDelay)
			s.Close()
			synctest.Wait()
			_, err = source.Ask(t.Context(), call)
			require.ErrorAs(t, err, &failure)
			require.True(t, failure.IsUnsent)
		})
	}
}

func TestDialsForHTTP1AreNotDelayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startDistantServer(t, 0)
		s.sendRequests(t, 1, 0)
		require.Equal(t, callDuration+dialDuration, s.sendRequests(t, 20, 0))
	})
}
