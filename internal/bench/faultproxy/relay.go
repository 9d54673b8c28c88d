package faultproxy

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/delay"
)

const (
	chunkBytes = 64 << 10
	// maxQueuedChunks bounds the bytes in flight on one direction of a connection.
	maxQueuedChunks = 256
)

type chunk struct {
	data []byte
	due  time.Time
}

func (n *Network) relayConnection(sourceConnection net.Conn, source, target int, dialTarget func(context.Context) (net.Conn, error)) {
	defer sourceConnection.Close()
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	if n.waitUntilReachable(ctx, source, target) != nil {
		return
	}
	targetConnection, err := dialTarget(ctx)
	if err != nil {
		return
	}
	defer targetConnection.Close()
	n.goroutines.Go(func() {
		defer cancel()
		n.relayDirection(ctx, sourceConnection, targetConnection, source, target)
	})
	n.goroutines.Go(func() {
		defer cancel()
		n.relayDirection(ctx, targetConnection, sourceConnection, target, source)
	})
	<-ctx.Done()
}

// relayDirection returns once the end of the sender's stream has crossed the network.
func (n *Network) relayDirection(ctx context.Context, from, to net.Conn, sender, receiver int) {
	chunks := make(chan chunk, maxQueuedChunks)
	n.goroutines.Go(func() { n.readChunks(ctx, from, chunks, sender) })
	for next := range chunks {
		if !delay.Sleep(ctx, time.Until(next.due)) {
			return
		}
		if n.waitUntilReachable(ctx, sender, receiver) != nil || n.ingress[receiver].WaitN(ctx, len(next.data)) != nil {
			return
		}
		if _, err := to.Write(next.data); err != nil {
			return
		}
	}
	_ = n.waitUntilReachable(ctx, sender, receiver)
}

func (n *Network) readChunks(ctx context.Context, from net.Conn, chunks chan<- chunk, sender int) {
	defer close(chunks)
	buffer := make([]byte, chunkBytes)
	for {
		length, err := from.Read(buffer)
		if err != nil || n.egress[sender].WaitN(ctx, length) != nil {
			return
		}
		select {
		case chunks <- chunk{data: slices.Clone(buffer[:length]), due: time.Now().Add(n.drawDelay())}:
		case <-ctx.Done():
			return
		}
	}
}
