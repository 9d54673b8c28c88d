package node

import (
	"cmp"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/transport"
)

const (
	notificationInterval = 200 * time.Millisecond
	maxSessionsPerKey    = 256
	// maxQueuedReceipts bounds the batch receipts of a session that reads slowly. A client that
	// misses a receipt sends the batch again.
	maxQueuedReceipts = 1024
	// maxUnreadResults bounds the results of single submissions in all queues of one key.
	maxUnreadResults = 1 << 20
	// maxNotificationResults and maxNotificationBytes end a notification; its last batch receipt may exceed them.
	maxNotificationResults, maxNotificationBytes = 1 << 13, 1 << 20
)

// sessions routes the ledger's receipts to Watch streams, by client key and session number.
type sessions struct {
	mutex  sync.Mutex
	queues map[string]map[uint64]*receiptQueue
	// budgets holds, for each key, a semaphore of maxUnreadResults.
	budgets map[string]*semaphore.Weighted
}

// receiptQueue holds the unread receipts of one session.
type receiptQueue struct {
	receipts chan *wire.BatchReceipt
	budget   *semaphore.Weighted
}

// takeReceipts returns first, which the caller has received, and further receipts for one notification.
func (q *receiptQueue) takeReceipts(first *wire.BatchReceipt) []*wire.BatchReceipt {
	taken, resultCount, byteCount := []*wire.BatchReceipt{first}, len(first.Receipts), first.SizeVT()
	for len(q.receipts) > 0 && resultCount < maxNotificationResults && byteCount < maxNotificationBytes {
		next := <-q.receipts
		taken, resultCount, byteCount = append(taken, next), resultCount+len(next.Receipts), byteCount+next.SizeVT()
	}
	q.budget.Release(int64(resultCount))
	return taken
}

// registerSession replaces any stream of the same session, which the client has abandoned.
func (s *sessions) registerSession(clientKey string, session uint64) (queue *receiptQueue, unregister func(), err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.queues[clientKey]) >= maxSessionsPerKey {
		return nil, nil, status.Errorf(codes.ResourceExhausted, "the client key already has %d sessions", maxSessionsPerKey)
	}
	if s.queues == nil {
		s.queues, s.budgets = map[string]map[uint64]*receiptQueue{}, map[string]*semaphore.Weighted{}
	}
	if s.queues[clientKey] == nil {
		s.queues[clientKey], s.budgets[clientKey] = map[uint64]*receiptQueue{}, semaphore.NewWeighted(maxUnreadResults)
	}
	if replaced := s.queues[clientKey][session]; replaced != nil {
		close(replaced.receipts)
	}
	queue = &receiptQueue{receipts: make(chan *wire.BatchReceipt, maxQueuedReceipts), budget: s.budgets[clientKey]}
	s.queues[clientKey][session] = queue
	return queue, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.queues[clientKey][session] == queue {
			delete(s.queues[clientKey], session)
		}
		for len(queue.receipts) > 0 {
			queue.takeReceipts(<-queue.receipts)
		}
	}, nil
}

func (s *sessions) deliverReceipts(receipts []ledger.ClientReceipt) {
	if len(receipts) == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, receipt := range receipts {
		queue := s.queues[string(receipt.ClientKey)][receipt.Session]
		if queue != nil && len(queue.receipts) < maxQueuedReceipts && queue.budget.TryAcquire(int64(len(receipt.Receipts))) {
			queue.receipts <- receipt.BatchReceipt
		}
	}
}

func (s *clientService) Watch(request *wire.WatchRequest, stream grpc.ServerStreamingServer[wire.Notification]) error {
	ctx := stream.Context()
	if err := s.authorizeCaller(ctx); err != nil {
		return err
	}
	// The ledger admits no batch of a format 1 client. Without this stream, such a client is not ready.
	if !transport.HasGenesis(ctx) {
		s.outdatedClientLog.Do(func() { s.node.logger.Warn("refusing a client", "error", errOutdatedClient) })
		return errOutdatedClient
	}
	// A client of an earlier release cannot contradict the node.
	s.node.clock.addClientReading(time.UnixMilli(cmp.Or(request.UnixMilliseconds, time.Now().UnixMilli())), s.node.getTime())
	clientKey := string(transport.GetCallerKey(ctx))
	queue, unregister, err := s.node.sessions.registerSession(clientKey, request.Session)
	if err != nil {
		return err
	}
	defer unregister()
	timer := time.NewTimer(notificationInterval)
	defer timer.Stop()
	var receipts []*wire.BatchReceipt
	for {
		current, watermark := s.node.view.Load(), s.node.getArchiveWatermark()
		notification := &wire.Notification{
			Receipts: receipts, CertifiedLogSize: current.certifiedSize, Epoch: current.membership.Epoch, MembershipEpoch: current.ledgerMembershipEpoch,
			Headroom: new(s.node.voter.GetAdmission().GetHeadroom(clientKey)), ModelUnavailable: s.node.voter.GetAdmission().IsModelUnavailable(),
			ExcludedReplicas: uint64(current.rationaleState.Excluded), OrderingStalled: time.Since(current.roundTime) >= orderingStallTimeout,
			AcceptsSubmissionOptions: current.acceptsSubmissionOptions, ArchivedLogSize: watermark.Size, ArchiveWatermark: watermark,
			EvictionBlockedIndex: s.node.evictionVerifier.GetFailedIndex(), HasAuditGap: current.hasArchiveGap,
			EvictedTimeMs: max(0, current.evictedTime.UnixMilli()), StoreId: s.node.storeID, StartTimeNs: uint64(s.node.startTime.UnixNano()),
		}
		shards := s.node.rationales.GetHealth()
		notification.LostSegmentCount, notification.AtRiskSegmentCount = shards.LostCount, shards.AtRiskCount
		if shards.Progress < 1 {
			notification.ShardRebuildProgress = &shards.Progress
		}
		if err := stream.Send(notification); err != nil {
			return err
		}
		receipts = nil
		select {
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		case <-timer.C:
			timer.Reset(delay.GetTimeToMultiple(notificationInterval))
			if err := s.authorizeCaller(ctx); err != nil {
				return err
			}
		case receipt, isOpen := <-queue.receipts:
			if !isOpen {
				return status.Error(codes.Aborted, "a newer stream has replaced this session")
			}
			receipts = queue.takeReceipts(receipt)
		}
	}
}
