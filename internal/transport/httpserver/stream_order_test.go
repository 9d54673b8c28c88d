package httpserver

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

func TestStreamsReachTheirHandlersInOrder(t *testing.T) {
	const requestCount, timeout = 200, time.Minute
	paths, finish := make(chan string, 2*requestCount), make(chan struct{})
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	server := &http.Server{
		TLSConfig: &tls.Config{Certificates: certificateSource.TLS.Certificates}, MaxHeaderBytes: 1024,
		Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPost {
				paths <- request.URL.Path
				SetBodyEndCallback(request.Context(), func() { paths <- "end of " + request.URL.Path })
				ReleaseNextRequest(request.Context())
			}
			_, _ = io.Copy(io.Discard, request.Body)
			<-finish
		}),
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = Serve(server, listener, 0) }()
	defer server.Close()
	roots := certificateSource.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	connection, err := tls.Dial("tcp", listener.Addr().String(), &tls.Config{RootCAs: roots, NextProtos: []string{http2.NextProtoTLS}})
	require.NoError(t, err)
	defer connection.Close()
	go func() { _, _ = io.Copy(io.Discard, connection) }()

	frames := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(frames, nil)
	require.NoError(t, framer.WriteSettings())
	var expectedPaths []string
	for index := range requestCount {
		streamID, path := uint32(2*index+1), "/"+strconv.Itoa(index)
		fields := [][2]string{{":method", http.MethodPost}, {":scheme", "https"}, {":authority", "test"}, {":path", path}}
		// The server answers the first three kinds by itself, with RST_STREAM, status 400 and status 431.
		switch index % 10 {
		case 1:
			fields = fields[1:]
		case 2:
			fields = append(fields, [2]string{"connection", "close"})
		case 3:
			fields = append(fields, [2]string{"padding", strings.Repeat("a", 1300)})
		case 4:
			fields[0][1] = http.MethodGet
		default:
			expectedPaths = append(expectedPaths, path, "end of "+path)
		}
		var block bytes.Buffer
		encoder := hpack.NewEncoder(&block)
		for _, field := range fields {
			require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true}))
		}
		if index%3 == 0 {
			require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Next(2)}))
			require.NoError(t, framer.WriteContinuation(streamID, true, block.Bytes()))
		} else {
			require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true}))
		}
		require.NoError(t, framer.WriteData(streamID, true, make([]byte, index%2)))
	}
	_, err = frames.WriteTo(connection)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	for _, expected := range expectedPaths {
		select {
		case actual := <-paths:
			require.Equal(t, expected, actual)
		case <-ctx.Done():
			require.FailNow(t, "the request has not reached the handler", expected)
		}
	}
	close(finish)
	require.NoError(t, server.Shutdown(ctx))
}

// The time of a response must not grow with waitingCount.
func BenchmarkResponseBesideWaitingStreams(b *testing.B) {
	for _, waitingCount := range []int{0, 4000} {
		b.Run(strconv.Itoa(waitingCount), func(b *testing.B) {
			certificateSource := httptest.NewUnstartedServer(nil)
			certificateSource.EnableHTTP2 = true
			certificateSource.StartTLS()
			defer certificateSource.Close()
			waiting := make(chan struct{})
			server := &http.Server{
				TLSConfig: &tls.Config{Certificates: certificateSource.TLS.Certificates}, HTTP2: &http.HTTP2Config{MaxConcurrentStreams: waitingCount + 100},
				Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
					if request.URL.Path == "/wait" {
						waiting <- struct{}{}
						<-request.Context().Done()
					}
				}),
			}
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(b, err)
			go func() { _ = Serve(server, listener, 0) }()
			defer server.Close()
			sendRequest := func(path string) error {
				response, err := certificateSource.Client().Get("https://" + listener.Addr().String() + path)
				if err != nil {
					return err
				}
				return response.Body.Close()
			}
			for range waitingCount {
				go func() { _ = sendRequest("/wait") }()
				<-waiting
			}
			for b.Loop() {
				require.NoError(b, sendRequest("/"))
			}
		})
	}
}
