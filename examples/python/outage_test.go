package python_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

// newPaidFixture returns a fixture whose gateway shows a total of 5,000 cents, and whose database is empty.
func newPaidFixture(t *testing.T) *fixture {
	f := newFixture(t, testcluster.Options{IsReal: true})
	_, _, err := f.writeHistory(0, 5000)
	require.NoError(t, err)
	f.waitForRows(sumTransfers, []string{"H000|5000"})
	f.queryRows("DROP SCHEMA payer CASCADE")
	return f
}

// startGatewayProxy forwards each request for which intercept returns false. requestIndex starts at 0.
func (f *fixture) startGatewayProxy(intercept func(writer http.ResponseWriter, requestIndex int) bool) string {
	gatewayURL, err := url.Parse(f.GatewayURL)
	require.NoError(f.t, err)
	var requestCount atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !intercept(writer, int(requestCount.Add(1))-1) {
			httputil.NewSingleHostReverseProxy(gatewayURL).ServeHTTP(writer, request)
		}
	}))
	f.t.Cleanup(proxy.Close)
	return proxy.URL
}

// runWithDatabaseProxy runs the payer to the end of the feed, and calls beforeMessage before it forwards each message to PostgreSQL.
func (f *fixture) runWithDatabaseProxy(beforeMessage func(message []byte)) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	defer listener.Close()
	ctx, cancel := context.WithTimeout(f.t.Context(), 5*time.Minute)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	payer := f.newPayer(ctx, f.GatewayURL, "--once", "--database",
		fmt.Sprintf("postgresql://payer@%s/postgres?sslmode=disable&gssencmode=disable&application_name=proxied", listener.Addr()))
	var output bytes.Buffer
	payer.Stderr = &output
	require.NoError(f.t, payer.Start())
	exitErrors := make(chan error, 1)
	go func() {
		exitErrors <- payer.Wait()
		cancel()
	}()
	for {
		downstream, err := listener.Accept()
		if err != nil {
			break
		}
		f.forwardMessages(downstream, beforeMessage)
	}
	err = <-exitErrors
	require.NoError(f.t, err, output.String())
}

func (f *fixture) forwardMessages(downstream net.Conn, beforeMessage func(message []byte)) {
	defer downstream.Close()
	upstream, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", f.port))
	require.NoError(f.t, err)
	defer upstream.Close()
	go func() { _, _ = io.Copy(downstream, upstream) }()
	// A header is a type byte and a length that counts its own 4 bytes. The startup message has no type.
	for headerSize := 4; ; headerSize = 5 {
		message := make([]byte, headerSize)
		if _, err := io.ReadFull(downstream, message); err != nil {
			return
		}
		message = append(message, make([]byte, binary.BigEndian.Uint32(message[headerSize-4:])-4)...)
		_, err := io.ReadFull(downstream, message[headerSize:])
		require.NoError(f.t, err)
		beforeMessage(message)
		_, _ = upstream.Write(message)
	}
}

func TestPayerHoldsNoLockBetweenItsMessages(t *testing.T) {
	selection.SkipUnlessSelected(t)
	f := newPaidFixture(t)
	waitForNoLocks := func([]byte) {
		// The server may still be executing the previous message.
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
			locks := f.queryRows("SELECT mode FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE application_name = 'proxied'")
			if len(locks) == 0 {
				return
			}
			require.True(t, time.Now().Before(deadline), "the server holds %v while it waits for the payer", locks)
		}
	}
	f.runWithDatabaseProxy(waitForNoLocks)
	f.queryRows("UPDATE payer.feed SET feed_cursor = 'invalid'")
	f.runWithDatabaseProxy(waitForNoLocks)
	require.Equal(t, []string{"H000|5000"}, f.queryRows(listTransfers))
}

// A second payer runs to the end while the first is paused before each kind of write.
func TestPausedPayerRepeatsNothingThatItsPeerHasWritten(t *testing.T) {
	selection.SkipUnlessSelected(t)
	f := newPaidFixture(t)
	for _, statement := range []string{"CREATE SCHEMA", "INSERT INTO histories", "INSERT INTO transfers"} {
		hasPaused := false
		f.runWithDatabaseProxy(func(message []byte) {
			if !hasPaused && bytes.Contains(message, []byte(statement)) {
				hasPaused = true
				f.waitForRows(listTransfers, []string{"H000|5000"})
			}
		})
		require.True(t, hasPaused, statement)
		require.Equal(t, []string{"H000|5000"}, f.queryRows(listTransfers), statement)
		f.queryRows("DROP SCHEMA payer CASCADE")
	}
}

func TestPayerOutlastsAReadOnlyDatabase(t *testing.T) {
	selection.SkipUnlessSelected(t)
	f := newPaidFixture(t)
	f.queryRows("ALTER ROLE payer SET default_transaction_read_only TO on")
	connectionCount := 0
	f.runWithDatabaseProxy(func(message []byte) {
		if bytes.Contains(message, []byte("application_name")) {
			if connectionCount++; connectionCount == 3 {
				f.queryRows("BEGIN READ WRITE; ALTER ROLE payer RESET default_transaction_read_only; COMMIT")
			}
		}
	})
	require.Equal(t, []string{"H000|5000"}, f.queryRows(listTransfers))
}

func TestPayerExitsOnlyIfEveryGatewayKeepsRefusingItsToken(t *testing.T) {
	selection.SkipUnlessSelected(t)
	const maxRefusalCount = 5
	f := newPaidFixture(t)
	startFailingGateway := func(failureCount, status int, body string) string {
		return f.startGatewayProxy(func(writer http.ResponseWriter, requestIndex int) bool {
			if requestIndex < failureCount {
				http.Error(writer, body, status)
			}
			return requestIndex < failureCount
		})
	}
	requirePayment := func(gatewayURL string, arguments ...string) {
		t.Helper()
		output, err := f.runToEnd(gatewayURL, arguments...)
		require.NoError(t, err, output)
		require.Equal(t, []string{"H000|5000"}, f.queryRows(listTransfers))
		f.queryRows("DROP SCHEMA payer CASCADE")
	}
	requirePayment(startFailingGateway(maxRefusalCount, http.StatusForbidden, `{"code": "client_key_revoked"}`))
	requirePayment(startFailingGateway(maxRefusalCount, http.StatusNotFound, "no backend"))
	requirePayment(startFailingGateway(1, http.StatusOK, "<html>Maintenance</html>"))
	requirePayment(startFailingGateway(100, http.StatusUnauthorized, `{"code": "unauthorized"}`),
		"--gateway", startFailingGateway(maxRefusalCount, http.StatusServiceUnavailable, ""))

	tokenPath := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenPath, []byte("revoked"), 0o600))
	output, err := f.runToEnd(f.GatewayURL, "--token-file", tokenPath)
	require.Error(t, err)
	require.Contains(t, output, "payer: "+f.GatewayURL+" answered 401")

	// The rotation empties the file during the first request, and writes it during the second.
	requirePayment(f.startGatewayProxy(func(_ http.ResponseWriter, requestIndex int) bool {
		if tokens := []string{"", f.Token}; requestIndex < len(tokens) {
			assert.NoError(t, os.WriteFile(tokenPath, []byte(tokens[requestIndex]), 0o600))
		}
		return false
	}), "--token-file", tokenPath)
}
