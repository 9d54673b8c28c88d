//go:build unix

package transport

import (
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/sim/simkeys"
)

// BenchmarkIdleMesh measures the heartbeats and pings of 13 replicas that send no message.
func BenchmarkIdleMesh(b *testing.B) {
	const replicaCount = 13
	var listeners []net.Listener
	membership := newMembership(b, replicaCount, func(int) string {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(b, err)
		listeners = append(listeners, listener)
		return listener.Addr().String()
	})
	var nodes []*testNode
	for index := range replicaCount {
		nodes = append(nodes, serveMesh(b, MeshConfig{Self: index, Key: simkeys.DeriveReplicaKey(index)}, membership, listeners[index]))
	}
	for index, node := range nodes {
		node.waitUntilConnected(b, (index+1)%replicaCount, true)
	}
	time.Sleep(silenceTimeout)
	readCPUSeconds := func() float64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	}
	start := readCPUSeconds()
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric((readCPUSeconds()-start)/b.Elapsed().Seconds(), "cores")
}
