//go:build unix

package transport

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/sim/simkeys"
)

// BenchmarkIdleMesh measures the heartbeats and pings of 13 replicas that send no message.
func BenchmarkIdleMesh(b *testing.B) {
	const replicaCount = 13
	membership, listeners := newMembership(b, replicaCount)
	var nodes []*testNode
	for index := range replicaCount {
		nodes = append(nodes, startNode(b, index, simkeys.DeriveReplicaKey(index), membership, listeners[index], nil))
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
