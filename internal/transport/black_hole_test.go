package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/sim/simkeys"
)

// blackHoleConnection delivers nothing from the first write that exceeds pathMTU, because TCP delivers in order.
type blackHoleConnection struct {
	net.Conn
	pathMTU   *atomic.Int64
	isStalled atomic.Bool
}

func (c *blackHoleConnection) Write(data []byte) (int, error) {
	if c.isStalled.Load() || int64(len(data)) > c.pathMTU.Load() {
		c.isStalled.Store(true)
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestRelayReplacesALinkThatDropsLargePackets(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 4)
		var pathMTU atomic.Int64
		pathMTU.Store(MaxMessageBytes)
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := network.Dial(ctx, address)
			if err == nil && address == network.membership.Replicas[1].Address {
				connection = &blackHoleConnection{Conn: connection, pathMTU: &pathMTU}
			}
			return connection, err
		}
		receiver, _, _ := network.startNode(1), network.startNode(2), network.startNode(3)
		sender := serveMesh(t, MeshConfig{Key: simkeys.DeriveReplicaKey(0), Dialer: dial}, network.membership, network.Listen(network.membership.Replicas[0].Address))
		time.Sleep(startupTime)
		pathMTU.Store(1400)
		sender.Send(1, newBlockMessage(9000))
		time.Sleep(pingInterval + abandonTimeout + failoverTime)
		// No later handshake may take the traffic back.
		for range 20 {
			require.Less(t, measureBroadcast(t, newBlockMessage(9000), sender, receiver), time.Second)
			time.Sleep(time.Second)
		}
	})
}
