package client

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// slowConnection receives 50 KB a second.
type slowConnection struct{ net.Conn }

func (c slowConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	time.Sleep(time.Duration(byteCount) * time.Second / 50_000)
	return byteCount, err
}

func TestLargeReplyDelaysNoNotification(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.setScript(0, 1, interceptMethod("GetRationale", func(scriptedCall) (any, error) {
			return &wire.RationaleResponse{Text: make([]byte, 200_000)}, nil
		}))
		c, err := connectClient(f.config, clientKey, Options{}, grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := f.dialNode(ctx, address)
			return slowConnection{connection}, err
		}))
		require.NoError(t, err)
		defer c.Close()
		time.Sleep(time.Second)
		n := c.committees[0].GetVoters().Nodes[0]
		var reader sync.WaitGroup
		defer reader.Wait()
		reader.Go(func() {
			_, err := n.GetService().GetRationale(f.ctx, &wire.RationaleRequest{})
			assert.NoError(t, err)
		})
		time.Sleep(quorumclient.NotificationTimeout + 500*time.Millisecond)
		require.True(t, n.IsResponsive())
	})
}
