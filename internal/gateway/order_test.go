package gateway_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

// startClaimRequest writes the first bodyFraction of a submission to a new connection, which the gateway closes after its response.
func (f *fixture) startClaimRequest(secret, claimID string, bodyFraction float64) *net.TCPConn {
	connection, err := net.Dial("tcp", strings.TrimPrefix(f.GatewayURL, "http://"))
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	require.NoError(f.t, connection.SetDeadline(time.Now().Add(time.Minute)))
	body := newClaim(claimID, 1, denyNarrative).Encode()
	_, err = fmt.Fprintf(connection, "POST /v1/claims?wait=10m HTTP/1.1\r\nHost: gateway\r\nConnection: close\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
		secret, len(body), body[:int(bodyFraction*float64(len(body)))])
	require.NoError(f.t, err)
	return connection.(*net.TCPConn)
}

func (f *fixture) requireStatus(connection net.Conn, expectedStatus int) {
	f.t.Helper()
	response, err := io.ReadAll(connection)
	require.NoError(f.t, err)
	require.True(f.t, bytes.HasPrefix(response, fmt.Append(nil, "HTTP/1.1 ", expectedStatus)), "%s", response)
}

// requireHistory requires that the history of A has its amendments in the order of connections, of which the
// one at index i has submitted A~(i+1). If the test process was paused, the gateway may have refused some.
func (f *fixture) requireHistory(connections ...net.Conn) (refusedCount int) {
	f.t.Helper()
	expectedIDs := []string{"A"}
	for index, connection := range connections {
		response, err := io.ReadAll(connection)
		require.NoError(f.t, err)
		if !bytes.Contains(response, []byte("the gateway was paused")) {
			require.Contains(f.t, string(response), "HTTP/1.1 200")
			expectedIDs = append(expectedIDs, fmt.Sprint("A~", index+1))
		}
	}
	results, err := f.api.GetHistory(f.t.Context(), expectedIDs[0])
	require.NoError(f.t, err)
	var claimIDs []string
	for _, result := range results {
		claimIDs = append(claimIDs, result.Decision.ClaimID)
	}
	require.Equal(f.t, expectedIDs, claimIDs)
	return 1 + len(connections) - len(expectedIDs)
}

// repeatWhileRefused requires a run of scenario without refused amendments, because those prove no order.
func repeatWhileRefused(t *testing.T, scenario func(*testing.T) (refusedCount int)) {
	const maxRunCount = 5
	for runIndex := range maxRunCount {
		var refusedCount int
		if !t.Run(fmt.Sprint(runIndex), func(t *testing.T) { refusedCount = scenario(t) }) || refusedCount == 0 {
			return
		}
	}
	t.Fatalf("the gateway reported a pause in each of %d runs", maxRunCount)
}

func TestSubmissionsDuringAnOutageKeepTheirOrderAndEndWithTheirCallers(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	repeatWhileRefused(t, submitDuringOutage)
}

func submitDuringOutage(t *testing.T) (refusedCount int) {
	f := newFixture(t, testcluster.Options{})
	f.decideClaim(newClaim("A", 1, denyNarrative))
	f.StopNode(0)
	f.StopNode(1)
	time.Sleep(gateway.RevocationDelay)
	var connections []net.Conn
	for index := range 6 {
		connections = append(connections, f.startClaimRequest(f.Token, fmt.Sprint("A~", index+1), 1))
		time.Sleep(500 * time.Millisecond)
	}
	abandoned := f.startClaimRequest(f.Token, "A~abandoned", 1)
	require.NoError(t, abandoned.CloseWrite())
	f.requireStatus(abandoned, http.StatusServiceUnavailable)

	f.StartNode(0)
	f.StartNode(1)
	return f.requireHistory(connections...)
}

func TestSubmissionKeepsItsPositionWhileItsTokenIsRead(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	repeatWhileRefused(t, submitDuringTokenRead)
}

func submitDuringTokenRead(t *testing.T) (refusedCount int) {
	f := newFixture(t, testcluster.Options{})
	f.decideClaim(newClaim("A", 1, denyNarrative))
	secret := f.addToken("intake", deployment.ScopeSubmit)
	paths, err := filepath.Glob(filepath.Join(f.Gateway.Directory, "tokens", "*.json"))
	require.NoError(t, err)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	// A named pipe blocks the gateway like a slow disk. Opening it for writing returns once the gateway reads it.
	require.NoError(t, os.Rename(paths[0], paths[0]+".saved"))
	require.NoError(t, syscall.Mkfifo(paths[0], 0o600))
	first := f.startClaimRequest(secret, "A~1", 1)
	pipe, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
	require.NoError(t, err)
	require.NoError(t, os.Rename(paths[0]+".saved", paths[0]))
	second := f.startClaimRequest(f.Token, "A~2", 1)
	time.Sleep(time.Second)
	_, err = pipe.Write(content)
	require.NoError(t, err)
	require.NoError(t, pipe.Close())
	return f.requireHistory(first, second)
}

func TestStalledUploadsDoNotDelayOtherSubmissions(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	f := newFixture(t, testcluster.Options{})
	for index := range 300 {
		f.startClaimRequest(f.Token, fmt.Sprint("stalled", index), 0.5)
	}
	// The timeout is half of that of an upload, and half of the sum of the times for which the uploads keep their positions.
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	var submissions sync.WaitGroup
	for index := range 5 {
		submissions.Go(func() {
			_, err := f.api.PostClaim(ctx, newClaim(fmt.Sprint("A", index), 1, denyNarrative), api.DefaultWait)
			assert.NoError(t, err)
		})
	}
	submissions.Wait()
}
