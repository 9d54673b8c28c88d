package node

import (
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/internal/ledger"
	"github.com/lorvane/quorate/internal/transport"
	"github.com/lorvane/quorate/internal/wire"
)

const (
	notificationInterval = 200 * time.Millisecond
	maxSessionsPerKey    = 256
	// maxQueuedReceipts bounds the batch receipts of a session that reads slowly. A client that
	// misses a receipt sends the batch again.
	maxQueuedReceipts = 1024
)

// sessions routes the ledger's receipts to Watch streams, by client key and session number.
type sessions struct {
	mutex  sync.Mutex
	queues map[string]map[uint64]chan *wire.BatchReceipt
}

// register replaces any stream of the same session, which the client has abandoned.
func (s *sessions) register(clientKey string, session uint64) (queue chan *wire.BatchReceipt, unregister func(), err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.queues[clientKey]) >= maxSessionsPerKey {
		return nil, nil, status.Errorf(codes.ResourceExhausted, "the client key already has %d sessions", maxSessionsPerKey)
	}
	if s.queues == nil {
		s.queues = map[string]map[uint64]chan *wire.BatchReceipt{}
	}
	if s.queues[clientKey] == nil {
		s.queues[clientKey] = map[uint64]chan *wire.BatchReceipt{}
	}
	if replaced := s.queues[clientKey][session]; replaced != nil {
		close(replaced)
	}
	queue = make(chan *wire.BatchReceipt, maxQueuedReceipts)
	s.queues[clientKey][session] = queue
	return queue, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.queues[clientKey][session] == queue {
			delete(s.queues[clientKey], session)
		}
	}, nil
}

func (s *sessions) deliver(receipts []ledger.ClientReceipt) {
	if len(receipts) == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, receipt := range receipts {
		select {
		case s.queues[string(receipt.ClientKey)][receipt.Session] <- receipt.BatchReceipt:
		default:
		}
	}
}

func (s *clientService) Watch(request *wire.WatchRequest, stream grpc.ServerStreamingServer[wire.Notification]) error {
	ctx := stream.Context()
	if err := s.authorize(ctx); err != nil {
		return err
	}
	queue, unregister, err := s.node.sessions.register(string(transport.GetCallerKey(ctx)), request.Session)
	if err != nil {
		return err
	}
	defer unregister()
	ticker := time.NewTicker(notificationInterval)
	defer ticker.Stop()
	var receipts []*wire.BatchReceipt
	for {
		current := s.node.view.Load()
		err := stream.Send(&wire.Notification{
			Receipts: receipts, CertifiedLogSize: current.certifiedSize, Epoch: current.membership.Epoch,
			Headroom: new(s.node.getHeadroom()),
		})
		if err != nil {
			return err
		}
		receipts = nil
		select {
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		case <-ticker.C:
			if err := s.authorize(ctx); err != nil {
				return err
			}
		case receipt, isOpen := <-queue:
			if !isOpen {
				return status.Error(codes.Aborted, "a newer stream has replaced this session")
			}
			receipts = append(receipts, receipt)
			for range len(queue) {
				receipts = append(receipts, <-queue)
			}
		}
	}
}
