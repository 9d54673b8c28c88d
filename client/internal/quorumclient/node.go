package quorumclient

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
	// WatchRetryInterval is the delay before a failed Watch stream is opened again.
	WatchRetryInterval = 100 * time.Millisecond
	epochFetchInterval = CallTimeout
	// CallTimeout and maxOutstandingCalls bound what the batched calls to a stalled node hold.
	CallTimeout         = 3 * time.Second
	maxOutstandingCalls = 128
	// maxHeldReceiptBytes bounds the notifications that wait for an epoch certificate.
	maxHeldReceiptBytes = 1 << 20
)

// Node is the connection to one replica and what that replica last reported.
type Node struct {
	Committee *Committee
	Index     int

	connection atomic.Pointer[connection]
	// report is nil while the node has no Watch stream. failureCode is then the codes.Code of the cause.
	report atomic.Pointer[nodeReport]
	// modelAvailableTime is when the node last reported an available model, or became a voter.
	modelAvailableTime atomic.Pointer[time.Time]
	failureCode        atomic.Uint32
	// certifiedSize is that of the last report, and outlives the stream.
	certifiedSize atomic.Uint64
	// archiveWatermark is likewise that of the last report, and nil before the first.
	archiveWatermark atomic.Pointer[wire.ArchiveWatermark]

	// minRoundTrip is the nanoseconds of the shortest successful call since the last Watch stream ended, or 0.
	minRoundTrip atomic.Int64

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

func newNode(committee *Committee, index int) *Node {
	n := &Node{Committee: committee, Index: index}
	n.recordRequests = newBatcher(func() time.Duration { return committee.getLookupInterval() / 2 }, MaxRecordCount, n.sendRecordRequests)
	// A voter whose address cannot be dialed fails its calls.
	n.connection.Store(&connection{service: rpc.NewClientServiceClient(closedChannel{}), close: func() {}})
	return n
}

// dialReplica dials the address and pins the key that membership has for the replica, and closes the
// previous connection.
func (n *Node) dialReplica(membership *cluster.Membership) error {
	runtime := n.Committee.Runtime
	addresses := membership.ListAddresses(n.Index)
	address := addresses[0]
	dialOptions := append([]grpc.DialOption{
		transport.WithGenesis(membership.GenesisDigest), grpc.WithChainUnaryInterceptor(n.confirmLogBeforeCall, n.measureCall),
	}, runtime.DialOptions...)
	channel, err := transport.Dial(address, runtime.Key, membership.Keys[n.Index], append(dialOptions, transport.WithAddresses(addresses))...)
	bulk, bulkErr := transport.Dial(address, runtime.Key, membership.Keys[n.Index], append(dialOptions, transport.WithAddresses(addresses))...)
	if err := cmp.Or(err, bulkErr); err != nil {
		return fmt.Errorf("replica %d at %s: %w", n.Index, address, err)
	}
	ctx, cancel := context.WithCancel(runtime.Lifetime)
	service := rpc.NewClientServiceClient(channelPair{channel, bulk})
	n.connection.Swap(&connection{service: service, close: cancel}).close()
	runtime.Workers.Go(func() {
		defer channel.Close()
		defer bulk.Close()
		bulk.Connect()
		epochFetches := rate.Sometimes{Interval: epochFetchInterval}
		for ctx.Err() == nil {
			err := n.receiveNotifications(ctx, service)
			runtime.Logger.Debug("node connection failed", "committee", n.Committee.Index, "replica", n.Index, "error", err)
			n.storeFailure(err)
			if transport.IsKeyMismatch(err) {
				epochFetches.Do(func() { runtime.Workers.Go(func() { n.Committee.fetchEpochsUnauthenticated(ctx, addresses) }) })
			}
			_ = runtime.SleepUnlessClosed(ctx, WatchRetryInterval)
		}
	})
	return nil
}

// receiveNotifications consumes one Watch stream and returns the error that ended it.
func (n *Node) receiveNotifications(ctx context.Context, service rpc.ClientServiceClient) error {
	c := n.Committee
	defer n.hasConfirmedLog.Store(false)
	defer n.minRoundTrip.Store(0)
	if err := n.confirmLog(ctx); err != nil {
		return err
	}
	stream, err := service.Watch(ctx, &wire.WatchRequest{Session: c.Session, UnixMilliseconds: time.Now().UnixMilli()})
	if err != nil {
		return err
	}
	var (
		heldReceipts []*wire.BatchReceipt
		heldBytes    int
	)
	for {
		notification, err := stream.Recv()
		if err != nil {
			return err
		}
		c.wasServed.Store(true)
		// Only a ready node serves this stream. It may have recovered since it answered confirmLog.
		n.isHalted.Store(false)
		if n.certifiedSize.Swap(notification.CertifiedLogSize) != notification.CertifiedLogSize {
			c.Follower.updateTarget()
		}
		n.archiveWatermark.Store(getArchiveWatermark(notification, c.GetGeneration()))
		n.proveReportedSize(notification.CertifiedLogSize)
		if notification.Epoch > c.GetEpoch() {
			n.fetchEpochs()
		}
		// A receipt from a later membership epoch must count towards the quorum of that epoch.
		if heldReceipts = append(heldReceipts, notification.Receipts...); notification.MembershipEpoch <= c.GetVoters().MembershipEpoch {
			for _, receipt := range heldReceipts {
				c.countReceipt(n, receipt)
			}
			heldReceipts, heldBytes = nil, 0
		} else if heldBytes += notification.SizeVT(); heldBytes > maxHeldReceiptBytes {
			return fmt.Errorf("membership epoch %d is not certified", notification.MembershipEpoch)
		}
		notification.Receipts = nil
		n.storeReport(notification)
	}
}

// GetService returns the stub of the current connection. Its replies are untrusted.
func (n *Node) GetService() rpc.ClientServiceClient { return n.connection.Load().service }

// StartCall runs call in the background with timeout. It returns false, without running call,
// if the node has maxOutstandingCalls unanswered.
func (n *Node) StartCall(timeout time.Duration, call func(ctx context.Context)) bool {
	if n.outstandingCalls.Add(1) > maxOutstandingCalls {
		n.outstandingCalls.Add(-1)
		return false
	}
	go func() {
		defer n.outstandingCalls.Add(-1)
		ctx, cancel := context.WithTimeout(n.Committee.Runtime.Lifetime, timeout)
		defer cancel()
		call(ctx)
	}()
	return true
}
