package httpserver

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/testutil/uploadtest"
)

func listenOnLoopback(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// startServer returns the address of a server that refuses every request, and reads the body only for /read.
func startServer(t *testing.T, tlsConfig *tls.Config) string {
	listener := listenOnLoopback(t)
	server := &http.Server{TLSConfig: tlsConfig, MaxHeaderBytes: 1024, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/read" {
			_, _ = io.Copy(io.Discard, request.Body)
		}
		http.Error(writer, "refused", http.StatusTooManyRequests)
	})}
	serveErrors := make(chan error, 1)
	go func() { serveErrors <- Serve(server, listener, 0) }()
	t.Cleanup(func() {
		_ = server.Close()
		require.ErrorIs(t, <-serveErrors, http.ErrServerClosed)
	})
	return listener.Addr().String()
}

func requireResponse(t *testing.T, client *http.Client, request *http.Request) (protocolVersion int) {
	response, err := client.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, "refused\n", string(content))
	return response.ProtoMajor
}

func TestRefusalsOfTheHandlerAndOfNetHTTPArrive(t *testing.T) {
	request, err := http.NewRequest(http.MethodPost, "http://"+startServer(t, nil), nil)
	require.NoError(t, err)
	t.Run("handler", func(t *testing.T) { uploadtest.RequireRefusal(t, request, 0, http.StatusTooManyRequests, "refused") })
	t.Run("long header", func(t *testing.T) {
		request.Header.Set("Padding", strings.Repeat("x", 1<<16))
		uploadtest.RequireRefusal(t, request, 0, http.StatusRequestHeaderFieldsTooLarge, "Too Large")
	})
}

func TestRefusalArrivesOverTLS(t *testing.T) {
	for _, expectedVersion := range []int{1, 2} {
		certificateSource := httptest.NewUnstartedServer(nil)
		certificateSource.EnableHTTP2 = expectedVersion == 2
		certificateSource.StartTLS()
		defer certificateSource.Close()
		address := startServer(t, &tls.Config{Certificates: certificateSource.TLS.Certificates})
		for _, bodyBytes := range []int{1, 1 << 16, 1 << 20, 1 << 24} {
			request, err := http.NewRequest(http.MethodPost, "https://"+address, bytes.NewReader(make([]byte, bodyBytes)))
			require.NoError(t, err)
			require.Equal(t, expectedVersion, requireResponse(t, certificateSource.Client(), request))
		}
	}
}

func TestConnectionIsReusedAfterACompleteBody(t *testing.T) {
	address, client := startServer(t, nil), &http.Client{Transport: &http.Transport{}}
	defer client.CloseIdleConnections()
	var reuseFlags []bool
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		reuseFlags = append(reuseFlags, info.Reused)
	}})
	for _, body := range []io.Reader{nil, strings.NewReader("declared"), io.MultiReader(strings.NewReader("chunked")), nil} {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+"/read", body)
		require.NoError(t, err)
		requireResponse(t, client, request)
	}
	require.Equal(t, []bool{false, true, true, true}, reuseFlags)
}

func TestEachLimitEndsAnEndlessUpload(t *testing.T) {
	for _, listener := range []*lingeringListener{
		{Listener: listenOnLoopback(t), timeout: time.Millisecond, maxBytes: 1 << 62},
		{Listener: listenOnLoopback(t), timeout: time.Hour, maxBytes: 1 << 20},
	} {
		client, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer client.Close()
		require.NoError(t, client.SetDeadline(time.Now().Add(time.Minute)))
		accepted, err := listener.Accept()
		require.NoError(t, err)
		require.NoError(t, accepted.Close())
		for buffer := make([]byte, 1<<16); err == nil; {
			_, err = client.Write(buffer)
		}
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	}
}

func TestConnectionBeyondTheLimitIsClosedUntilAnotherHasEnded(t *testing.T) {
	listener := &lingeringListener{Listener: listenOnLoopback(t), timeout: time.Hour, maxBytes: 1 << 20, maxOpenCount: 1}
	server := &http.Server{Handler: http.NotFoundHandler()}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	first, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	isServed := func() bool {
		response, err := http.Get("http://" + listener.Addr().String())
		return err == nil && response.Body.Close() == nil
	}
	require.False(t, isServed())
	require.NoError(t, first.Close())
	require.Eventually(t, isServed, time.Minute, time.Millisecond)
}

func TestConnectionBeyondTheLimitReplacesTheOldestIdleOne(t *testing.T) {
	listener := &lingeringListener{Listener: listenOnLoopback(t), timeout: time.Hour, maxBytes: 1 << 20, maxOpenCount: 2}
	idleEvents := make(chan struct{}, 8)
	server := &http.Server{Handler: http.NotFoundHandler(), ConnState: func(connection net.Conn, state http.ConnState) {
		if trackIdleState(connection, state); state == http.StateIdle {
			idleEvents <- struct{}{}
		}
	}}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	sendRequest := func(connection net.Conn) error {
		_, _ = io.WriteString(connection, "HEAD / HTTP/1.1\r\nHost: test\r\n\r\n")
		response, err := http.ReadResponse(bufio.NewReader(connection), &http.Request{Method: http.MethodHead})
		if err != nil {
			return err
		}
		<-idleEvents
		return response.Body.Close()
	}
	var connections []net.Conn
	for range 3 {
		connection, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer connection.Close()
		require.NoError(t, sendRequest(connection))
		connections = append(connections, connection)
	}
	require.Error(t, sendRequest(connections[0]))
	require.NoError(t, sendRequest(connections[1]))
}
