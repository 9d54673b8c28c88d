package faultproxy

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// dialEchoServer connects node 0 to an echo server that represents node target.
func dialEchoServer(t *testing.T, network *Network, target int) net.Conn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		if connection, err := listener.Accept(); err == nil {
			defer connection.Close()
			_, _ = io.Copy(connection, connection)
		}
	}()
	address, err := network.AddRoute(0, target, listener.Addr().String())
	require.NoError(t, err)
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

func measureEcho(t *testing.T, connection net.Conn, byteCount int) time.Duration {
	sent := make([]byte, byteCount)
	for index := range sent {
		sent[index] = byte(index % 251)
	}
	start := time.Now()
	go func() { _, _ = connection.Write(sent) }()
	received := make([]byte, byteCount)
	_, err := io.ReadFull(connection, received)
	require.NoError(t, err)
	require.Equal(t, sent, received)
	return time.Since(start)
}

func TestPartitionHoldsBytesUntilHeal(t *testing.T) {
	network := New(4)
	defer network.Close()
	sameSide, otherSide, noSide := dialEchoServer(t, network, 1), dialEchoServer(t, network, 2), dialEchoServer(t, network, 3)
	measureEcho(t, otherSide, 1)

	network.SetPartition([][]int{{0, 1}, {2}})
	measureEcho(t, sameSide, 1)
	measureEcho(t, noSide, 1)
	_, err := otherSide.Write([]byte{7})
	require.NoError(t, err)
	require.NoError(t, otherSide.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
	received := make([]byte, 1)
	_, err = otherSide.Read(received)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	network.SetPartition(nil)
	require.NoError(t, otherSide.SetReadDeadline(time.Time{}))
	_, err = otherSide.Read(received)
	require.NoError(t, err)
	require.Equal(t, []byte{7}, received)
}

func TestDelayAppliesInEachDirectionAndPreservesOrder(t *testing.T) {
	network := New(2)
	defer network.Close()
	network.SetConditions(Conditions{Delay: 40 * time.Millisecond, Jitter: 20 * time.Millisecond})
	connection := dialEchoServer(t, network, 1)
	require.GreaterOrEqual(t, measureEcho(t, connection, 1), 80*time.Millisecond)
	measureEcho(t, connection, 1<<20)
}

func TestBandwidthLimit(t *testing.T) {
	network := New(2)
	defer network.Close()
	network.SetConditions(Conditions{NodeMbitPerSecond: 8})
	require.GreaterOrEqual(t, measureEcho(t, dialEchoServer(t, network, 1), 200_000+chunkBytes), 200*time.Millisecond)
}
