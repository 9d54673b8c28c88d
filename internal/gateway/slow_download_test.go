package gateway

import (
	"context"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/gateway/api"
)

// slowConnection reads 1,000 bytes in each readInterval.
type slowConnection struct {
	net.Conn
	readInterval time.Duration
}

func (c slowConnection) Read(buffer []byte) (int, error) {
	time.Sleep(c.readInterval)
	return c.Conn.Read(buffer[:min(len(buffer), 1000)])
}

func TestExportPageNeedsOnlyAMinimumDownloadRate(t *testing.T) {
	for kilobitsPerSecond, expected := range map[time.Duration]error{32: nil, 8: api.ErrIncompleteResponse} {
		synctest.Test(t, func(t *testing.T) {
			t.Cleanup(func() { time.Sleep(time.Minute) }) // The last read ends.
			listener, gateway := bufconn.Listen(1<<12), api.NewClient("http://gateway.test", "token")
			server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				writeResponse(writer, map[string]string{"cursor": strings.Repeat("a", 600_000)}, nil, 1<<20)
			})}
			defer server.Close()
			go func() { _ = server.Serve(listener) }()
			gateway.HTTPClient.Transport = &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
				connection, err := listener.DialContext(ctx)
				return slowConnection{connection, 8 * time.Second / kilobitsPerSecond}, err
			}}
			_, err := gateway.ReadExport(t.Context(), client.ExportRequest{}, "")
			require.ErrorIs(t, err, expected)
		})
	}
}
