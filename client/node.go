package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/transport"
)

const (
	// A node sends several notifications a second, and is unresponsive after notificationTimeout
	// without one.
	notificationTimeout = 1500 * time.Millisecond
	watchRetryInterval  = 100 * time.Millisecond
	// callTimeout and maxOutstandingCalls bound what the batched calls to a stalled node hold.
	callTimeout         = 3 * time.Second
	maxOutstandingCalls = 128
)

// clockOrigin turns monotonic times into integers that fit an atomic variable.
var clockOrigin = time.Now()

// node is the connection to one replica and what that replica last reported.
type node struct {
	committee *committee
	index     int

	connection atomic.Pointer[connection]
	// responsiveUntil is a duration since clockOrigin; 0 while the node has no Watch stream.
	responsiveUntil atomic.Int64
	watchError      atomic.Pointer[string]
	certifiedSize   atomic.Uint64
	// headroom is nil while the node sets no limit.
	headroom atomic.Pointer[uint32]
	// unprovenCount counts the claims that this node has admitted, and so has left out of its
	// headroom, while their admission still lacks a quorum.
	unprovenCount atomic.Int64

	isFetchingEpochs atomic.Bool
	outstandingCalls atomic.Int32
	recordRequests   *batcher[recordRequest]
}

type connection struct {
	service rpc.ClientServiceClient
	close   context.CancelFunc
}

func newNode(committee *committee, index int) *node {
	n := &node{committee: committee, index: index}
	n.recordRequests = newBatcher(func() time.Duration { return committee.getLookupInterval() / 2 }, maxRecordCount, n.sendRecordRequests)
	return n
}

// dialReplica dials the address and pins the key that membership has for the replica, and closes the
// previous connection.
func (n *node) dialReplica(membership *cluster.Membership) error {
	client := n.committee.client
	address := membership.Replicas[n.index].Address
	channel, err := transport.Dial(address, client.key, membership.Keys[n.index])
	if err != nil {
		return fmt.Errorf("replica %d at %s: %w", n.index, address, err)
	}
	ctx, cancel := context.WithCancel(client.lifetime)
	service := rpc.NewClientServiceClient(channel)
	if previous := n.connection.Swap(&connection{service: service, close: cancel}); previous != nil {
		previous.close()
	}
	client.workers.Go(func() {
		defer channel.Close()
		for ctx.Err() == nil {
			message := n.receiveNotifications(ctx, service).Error()
			n.watchError.Store(&message)
			n.responsiveUntil.Store(0)
			_ = client.sleepUnlessClosed(ctx, watchRetryInterval)
		}
	})
	return nil
}

// receiveNotifications consumes one Watch stream and returns the error that ended it.
func (n *node) receiveNotifications(ctx context.Context, service rpc.ClientServiceClient) error {
	c := n.committee
	stream, err := service.Watch(ctx, &wire.WatchRequest{Session: c.session})
	if err != nil {
		return err
	}
	for {
		notification, err := stream.Recv()
		if err != nil {
			return err
		}
		if n.certifiedSize.Swap(notification.CertifiedLogSize) != notification.CertifiedLogSize {
			c.follower.updateTarget()
		}
		n.responsiveUntil.Store(int64(time.Since(clockOrigin) + notificationTimeout))
		if notification.Epoch > c.getEpoch() {
			n.fetchEpochs()
		}
		for _, receipt := range notification.Receipts {
			c.submitter.countReceipt(n, receipt)
		}
		n.headroom.Store(notification.Headroom)
	}
}

func (n *node) getService() rpc.ClientServiceClient { return n.connection.Load().service }

func (n *node) isResponsive() bool {
	return int64(time.Since(clockOrigin)) < n.responsiveUntil.Load()
}

func (n *node) isOverloaded(unadmittedCount int) bool {
	headroom := n.headroom.Load()
	return headroom != nil && int64(*headroom) <= max(0, int64(unadmittedCount)-n.unprovenCount.Load()) && n.isResponsive()
}

// startCall runs call in the background with callTimeout. It returns false, without running call,
// if the node has maxOutstandingCalls unanswered.
func (n *node) startCall(call func(ctx context.Context)) bool {
	if n.outstandingCalls.Add(1) > maxOutstandingCalls {
		n.outstandingCalls.Add(-1)
		return false
	}
	go func() {
		defer n.outstandingCalls.Add(-1)
		ctx, cancel := context.WithTimeout(n.committee.client.lifetime, callTimeout)
		defer cancel()
		call(ctx)
	}()
	return true
}
