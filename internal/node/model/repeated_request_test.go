package model

import (
	"crypto/tls"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// serveWithReset resets the stream of the first request after delay, and answers each other one with 200.
func serveWithReset(connection *tls.Conn, requestCount *atomic.Int32, delay time.Duration) {
	const status200 = "\x88" // HPACK's static entry 8.
	_, err := io.CopyN(io.Discard, connection, int64(len(http2.ClientPreface)))
	framer := http2.NewFramer(connection, connection)
	if err == nil {
		err = framer.WriteSettings()
	}
	for err == nil {
		var frame http2.Frame
		frame, err = framer.ReadFrame()
		if data, isData := frame.(*http2.DataFrame); !isData || !data.StreamEnded() {
			continue
		}
		if streamID := frame.Header().StreamID; requestCount.Add(1) == 1 {
			time.Sleep(delay)
			err = framer.WriteRSTStream(streamID, http2.ErrCodeProtocol)
		} else {
			err = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: []byte(status200), EndStream: true, EndHeaders: true})
		}
	}
}

func TestTransportRepeatsNoRequestWhoseAnswerMayHaveBeenDrawn(t *testing.T) {
	for delay, isRepeated := range map[time.Duration]bool{0: true, MinSampleDuration: false, 3 * time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			var requestCount atomic.Int32
			s := startDistantServer(t, 100, func(server *http.Server) {
				server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){"h2": func(_ *http.Server, connection *tls.Conn, _ http.Handler) {
					serveWithReset(connection, &requestCount, delay)
				}}
			})
			defer s.client.CloseIdleConnections()
			defer s.CloseClientConnections()
			response, err := s.client.Post("https://example.com", "application/json", strings.NewReader("{}"))
			if isRepeated {
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				require.EqualValues(t, 2, requestCount.Load())
			} else {
				require.ErrorIs(t, err, errLateReset)
				require.EqualValues(t, 1, requestCount.Load())
			}
		})
	}
}

func TestClientFollowsNoLateRedirectThatRepeatsTheRequest(t *testing.T) {
	for _, test := range []struct {
		delay                  time.Duration
		status, expectedStatus int
	}{
		{2 * MinSampleDuration, http.StatusTemporaryRedirect, http.StatusOK},
		{2 * time.Second, http.StatusTemporaryRedirect, http.StatusTemporaryRedirect},
		{2 * time.Second, http.StatusPermanentRedirect, http.StatusPermanentRedirect},
		{2 * time.Second, http.StatusSeeOther, http.StatusOK},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := startDistantServer(t, 100, func(server *http.Server) {
				server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					if _, _ = io.Copy(io.Discard, request.Body); request.URL.Path != "/next" {
						time.Sleep(test.delay)
						http.Redirect(writer, request, "/next", test.status)
					}
				})
			})
			defer s.client.CloseIdleConnections()
			defer s.CloseClientConnections()
			response, err := s.client.Post("https://example.com", "application/json", strings.NewReader("{}"))
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, test.expectedStatus, response.StatusCode, "%+v", test)
		})
	}
}
