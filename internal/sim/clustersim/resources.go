package clustersim

import (
	"time"

	"github.com/lorvane/quorate/cluster"
)

// The CPU model follows the node. Each peer's messages are decoded on a goroutine of their own, so
// that cost delays only that peer's later messages. Everything else delays the next output
// of its stage. Signatures are counted; the other costs are estimated from sizes.
const (
	// A stage pays messageCost for each message that it receives or builds, receivedItemCost for
	// each item of a received block, and executedItemCost for each item of a delivered one.
	messageCost      = 5 * time.Microsecond
	receivedItemCost = 25 * time.Nanosecond
	executedItemCost = 4 * time.Microsecond
	// byteCost is charged to the peer's goroutine for hashing, and to the stage for storing or reading.
	byteCost = time.Nanosecond
	// framingBytes approximates the TCP, TLS and gRPC headers of a message.
	framingBytes = 100
)

// networkInterface is one direction of a machine's network interface. The flows that have a backlog
// share it equally, as TCP connections do.
type networkInterface struct {
	// bitsPerSecond is 0 for an unlimited interface.
	bitsPerSecond int
	// flowEndTimes holds, by replica index, the time at which each flow's backlog is transmitted.
	flowEndTimes [cluster.MaxReplicaCount]time.Duration
	byteCount    int
}

// transmitBytes appends byteCount bytes to the flow of peer, and returns when the last one passes.
func (i *networkInterface) transmitBytes(now time.Duration, peer, byteCount int) time.Duration {
	i.byteCount += byteCount
	if i.bitsPerSecond == 0 {
		return now
	}
	startTime, flowCount := max(now, i.flowEndTimes[peer]), 1
	for other, endTime := range i.flowEndTimes {
		if other != peer && endTime > now {
			flowCount++
		}
	}
	seconds := float64(8*byteCount*flowCount) / float64(i.bitsPerSecond)
	i.flowEndTimes[peer] = startTime + time.Duration(seconds*float64(time.Second))
	return i.flowEndTimes[peer]
}

func (m *machine) limitBandwidth(bitsPerSecond int) {
	m.egress.bitsPerSecond, m.ingress.bitsPerSecond = bitsPerSecond, bitsPerSecond
}

// reserveBandwidth returns the time that a message of byteCount bytes spends in both interfaces.
func (s *simulation) reserveBandwidth(sender, receiver *machine, byteCount int) time.Duration {
	byteCount += framingBytes
	return max(sender.egress.transmitBytes(s.now, receiver.index, byteCount), receiver.ingress.transmitBytes(s.now, sender.index, byteCount)) - s.now
}
