package client

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/transport"
)

const (
	watchRetryInterval = 100 * time.Millisecond
	epochFetchInterval = callTimeout
	// callTimeout and maxOutstandingCalls bound what the batched calls to a stalled node hold.
	callTimeout         = 3 * time.Second
	maxOutstandingCalls = 128
)

// node is the connection to one replica and what that replica last reported.
type node struct {
	committee *committee
	index     int

	connection atomic.Pointer[connection]
	// report is nil while the node has no Watch stream. failureCode is then the codes.Code of the cause.
	report atomic.Pointer[nodeReport]
	// modelAvailableTime is when the node last reported an available model; nil if it never has.
	modelAvailableTime atomic.Pointer[time.Time]
	creationTime       time.Time
	failureCode        atomic.Uint32
	// certifiedSize is that of the last report, and outlives the stream.
	certifiedSize atomic.Uint64

	// hasConfirmedLog holds from the success of confirmLog until the Watch stream ends. unconfirmed is
	// the checkpoint that the node has seen and not yet reached.
	hasConfirmedLog atomic.Bool
	unconfirmed     atomic.Pointer[trustedCheckpoint]
	isHalted        atomic.Bool

	isFetchingEpochs, isProvingSize, wasLastCallSlow atomic.Bool
	outstandingCalls                                 atomic.Int32
	recordRequests                                   *batcher[recordRequest]
}

type connection struct {
	service rpc.ClientServiceClient
	close   context.CancelFunc
}

func newNode(committee *committee, index int) *node {
	n := &node{creationTime: time.Now(), committee: committee, index: index}
	n.recordRequests = newBatcher(func() time.Duration { return committee.getLookupInterval() / 2 }, maxRecordCount, n.sendRecordRequests)
	return n
}

// dialReplica dials the address and pins the key that membership has for the replica, and closes the
// previous connection.
func (n *node) dialReplica(membership *cluster.Membership) error {
	runtime := n.committee.runtime
	addresses := membership.ListAddresses(n.index)
	address := addresses[0]
	dialOptions := append([]grpc.DialOption{
		transport.WithGenesis(membership.GenesisDigest), grpc.WithChainUnaryInterceptor(n.confirmLogBeforeCall, n.measureCall),
	}, runtime.dialOptions...)
	channel, err := transport.Dial(address, runtime.key, membership.Keys[n.index], append(dialOptions, transport.WithAddresses(addresses))...)
	bulk, bulkErr := transport.Dial(address, runtime.key, membership.Keys[n.index], append(dialOptions, transport.WithAddresses(addresses))...)
	if err := cmp.Or(err, bulkErr); err != nil {
		return fmt.Errorf("replica %d at %s: %w", n.index, address, err)
	}
	ctx, cancel := context.WithCancel(runtime.lifetime)
	service := rpc.NewClientServiceClient(channelPair{channel, bulk})
	if previous := n.connection.Swap(&connection{service: service, close: cancel}); previous != nil {
		previous.close()
	}
	runtime.workers.Go(func() {
		defer channel.Close()
		defer bulk.Close()
		bulk.Connect()
		epochFetches := rate.Sometimes{Interval: epochFetchInterval}
		for ctx.Err() == nil {
			err := n.receiveNotifications(ctx, service)
			runtime.Logger.Debug("node connection failed", "committee", n.committee.index, "replica", n.index, "error", err)
			n.storeFailure(err)
			if transport.IsKeyMismatch(err) {
				epochFetches.Do(func() { runtime.workers.Go(func() { n.committee.fetchEpochsUnauthenticated(ctx, addresses) }) })
			}
			_ = runtime.sleepUnlessClosed(ctx, watchRetryInterval)
		}
	})
	return nil
}

// receiveNotifications consumes one Watch stream and returns the error that ended it.
func (n *node) receiveNotifications(ctx context.Context, service rpc.ClientServiceClient) error {
	c := n.committee
	defer n.hasConfirmedLog.Store(false)
	if err := n.confirmLog(ctx); err != nil {
		return err
	}
	stream, err := service.Watch(ctx, &wire.WatchRequest{Session: c.session, UnixMilliseconds: time.Now().UnixMilli()})
	if err != nil {
		return err
	}
	for {
		notification, err := stream.Recv()
		if err != nil {
			return err
		}
		c.wasServed.Store(true)
		// Only a ready node serves this stream. It may have recovered since it answered confirmLog.
		n.isHalted.Store(false)
		if n.certifiedSize.Swap(notification.CertifiedLogSize) != notification.CertifiedLogSize {
			c.follower.updateTarget()
		}
		n.proveReportedSize(notification.CertifiedLogSize)
		if notification.Epoch > c.getEpoch() {
			n.fetchEpochs()
		}
		for _, receipt := range notification.Receipts {
			c.countReceipt(n, receipt)
		}
		notification.Receipts = nil
		n.storeReport(notification)
	}
}

func (n *node) getService() rpc.ClientServiceClient { return n.connection.Load().service }

// startCall runs call in the background with timeout. It returns false, without running call,
// if the node has maxOutstandingCalls unanswered.
func (n *node) startCall(timeout time.Duration, call func(ctx context.Context)) bool {
	if n.outstandingCalls.Add(1) > maxOutstandingCalls {
		n.outstandingCalls.Add(-1)
		return false
	}
	go func() {
		defer n.outstandingCalls.Add(-1)
		ctx, cancel := context.WithTimeout(n.committee.runtime.lifetime, timeout)
		defer cancel()
		call(ctx)
	}()
	return true
}
