package transport

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/bench/faultproxy"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/internal/testutil/memorynet"
)

const (
	slowLinkDelay = 2500 * time.Millisecond
	relayedDelay  = 2*linkDelay + 2*broadcastDelay
)

// startTwoSites separates nodes 1 and 2 from nodes 3 and 4 by slowLinks. Node 0 has fast links to all.
func startTwoSites(t *testing.T) (network *testNetwork, slowLinks *faultproxy.Network, nodes []*testNode) {
	network, slowLinks = newTestNetwork(t, 5), faultproxy.New(2)
	t.Cleanup(slowLinks.Close)
	network.Faults.SetConditions(faultproxy.Conditions{Delay: linkDelay})
	slowLinks.SetConditions(faultproxy.Conditions{Delay: slowLinkDelay})
	for index, distantPeers := range [][]int{nil, {3, 4}, {3, 4}, {1, 2}, {1, 2}} {
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			for _, peer := range distantPeers {
				if address == memorynet.GetAddress(peer) {
					return slowLinks.Connect(0, 1, func(ctx context.Context) (net.Conn, error) { return network.Dial(ctx, address) }), nil
				}
			}
			return network.NewFaultyDialer(index)(ctx, address)
		}
		config := MeshConfig{Self: index, Key: simkeys.DeriveReplicaKey(index), Dialer: dial}
		nodes = append(nodes, serveMesh(t, config, network.membership, network.Listen(memorynet.GetAddress(index))))
	}
	time.Sleep(silenceTimeout + 8*slowLinkDelay)
	return network, slowLinks, nodes
}

func TestRelayIsPreferredOnlyWhileTheDirectLinkIsSlow(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, slowLinks, nodes := startTwoSites(t)
		for sender, receiver := range map[int]int{1: 3, 2: 4, 3: 2, 4: 1} {
			require.LessOrEqual(t, measureBroadcast(t, newSignatureMessage(1), nodes[sender], nodes[receiver]), relayedDelay)
		}
		slowLinks.SetConditions(faultproxy.Conditions{Delay: linkDelay})
		time.Sleep(2 * slowLinkDelay)
		require.Equal(t, linkDelay, measureBroadcast(t, newSignatureMessage(2), nodes[1], nodes[3]))
	})
}

func TestSlowLinkIsUsedOnlyWhileTheIntermediateIsDown(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network, _, nodes := startTwoSites(t)
		nodes[0].stop()
		time.Sleep((sessionTicks + 1) * tickInterval)
		require.Equal(t, slowLinkDelay, measureBroadcast(t, newSignatureMessage(1), nodes[1], nodes[3]))
		network.startNode(0)
		time.Sleep(startupTime)
		require.LessOrEqual(t, measureBroadcast(t, newSignatureMessage(2), nodes[1], nodes[3]), relayedDelay)
	})
}

// The only intermediate node forwards at once until a route depends on it, and then just keeps the session open.
func TestByzantineIntermediateCannotKeepARouteFromASlowLink(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, _, nodes := startTwoSites(t)
		nodes[0].injectFault(func(frame *wire.RelayFrame, send func(*wire.RelayFrame)) {
			if frame.GetOrigin() == 1 && nodes[1].isRelayed(3) {
				time.AfterFunc(slowLinkDelay+2*tickInterval, func() { send(frame) })
			} else {
				send(frame)
			}
		})
		const messageCount = 200
		start, timelyCount := time.Now(), 0
		for index := range messageCount {
			sendOffset := time.Duration(index) * 2 * tickInterval
			time.AfterFunc(sendOffset, func() { nodes[1].Send(3, newSignatureMessage(uint64(sendOffset))) })
		}
		for end := time.After(messageCount*2*tickInterval + slowLinkDelay); end != nil; {
			select {
			case received := <-nodes[3].deliveries:
				if time.Since(start)-time.Duration(received.message.GetCheckpointSignature().GetCommitIndex()) <= slowLinkDelay {
					timelyCount++
				}
			case <-end:
				end = nil
			}
		}
		require.GreaterOrEqual(t, timelyCount, messageCount*85/100)
	})
}
