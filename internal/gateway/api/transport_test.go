package api

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"
)

func TestSilentHTTP2ConnectionIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, gateway := bufconn.Listen(1<<16), NewClient("http://gateway.test", "token")
		defer listener.Close()
		var connectionCount atomic.Int32
		go func() {
			for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
				connectionCount.Add(1)
				defer connection.Close()
			}
		}()
		transport := gateway.HTTPClient.Transport.(*http.Transport)
		transport.Protocols, transport.Proxy = &http.Protocols{}, nil
		transport.Protocols.SetUnencryptedHTTP2(true)
		transport.DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) { return listener.DialContext(ctx) }
		for range 2 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			_, err := gateway.GetStatus(ctx)
			cancel()
			require.Error(t, err)
			time.Sleep(time.Minute)
		}
		require.EqualValues(t, 2, connectionCount.Load())
	})
}
