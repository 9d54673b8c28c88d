package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"path"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/proto"

	"github.com/lorvane/quorate/internal/protocol/auditbatch"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/transport"
	"github.com/lorvane/quorate/verify"
)

// script is the behavior of a fakeNode. Its zero value is honest.
type script struct {
	// intercept wraps every unary call. serve computes the honest reply.
	intercept func(call scriptedCall) (any, error)
	// editNotification may change a notification before it is sent.
	editNotification func(*wire.Notification)
	isWatchSilent    bool
	getHeadroom      func(clientKey ed25519.PublicKey) uint32
	// showsEpochs adds the epoch certificates to the reply of ExchangeHistory.
	showsEpochs bool
	// notificationInterval has a default of 50 ms.
	notificationInterval time.Duration
}

type scriptedCall struct {
	ctx     context.Context
	node    *fakeNode
	method  string
	request any
	serve   func() (any, error)
}

func (call scriptedCall) stallCall() (any, error) {
	<-call.ctx.Done()
	return nil, call.ctx.Err()
}

// interceptMethod returns a script that is honest in all calls but those of method.
func interceptMethod(method string, intercept func(scriptedCall) (any, error)) script {
	return script{intercept: func(call scriptedCall) (any, error) {
		if call.method != method {
			return call.serve()
		}
		return intercept(call)
	}}
}

// editReplies returns a script that changes each honest reply of type Reply.
func editReplies[Reply any](edit func(Reply)) script {
	return script{intercept: func(call scriptedCall) (any, error) {
		reply, err := call.serve()
		if typed, matches := reply.(Reply); matches && err == nil {
			edit(typed)
		}
		return reply, err
	}}
}

type fakeNode struct {
	rpc.UnimplementedClientServiceServer
	committee *fakeCommittee
	index     int
	address   string
	server    *grpc.Server
	listener  atomic.Pointer[bufconn.Listener]
	script    atomic.Pointer[script]
	// The committee's mutex guards sessions.
	sessions map[uint64]chan *wire.BatchReceipt
}

func (n *fakeNode) getScript() script {
	if current := n.script.Load(); current != nil {
		return *current
	}
	return script{}
}

func (n *fakeNode) newServer(key ed25519.PrivateKey) *grpc.Server {
	intercept := func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		call := scriptedCall{ctx, n, path.Base(info.FullMethod), request, func() (any, error) { return handler(ctx, request) }}
		// A faulty node answers a new client's empty report, so that the client goes on to rely on it.
		report, isReport := request.(*wire.HistoryReport)
		isEmptyReport := isReport && (report.SizeVT() == 0 || proto.Equal(report, &wire.HistoryReport{EpochOffset: new(uint32(0))}))
		if behavior := n.getScript(); behavior.intercept != nil && !isEmptyReport {
			return behavior.intercept(call)
		}
		return call.serve()
	}
	server := mustGet(transport.NewServer(key, func(ed25519.PublicKey) bool { return true }, grpc.ChainUnaryInterceptor(intercept)))
	rpc.RegisterClientServiceServer(server, n)
	return server
}

func (n *fakeNode) queueReceiptLocked(receipt *wire.BatchReceipt) {
	select {
	case n.sessions[receipt.Session] <- receipt:
	default:
	}
}

// copyMessage keeps the edits of a script away from the ledger and the other nodes.
func copyMessage[Message any, Pointer interface {
	*Message
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}](message Pointer) Pointer {
	copied := Pointer(new(Message))
	return mustGet(copied, copied.UnmarshalVT(wire.Encode(message)))
}

func (n *fakeNode) Submit(ctx context.Context, item *wire.Item) (*wire.SubmitResponse, error) {
	n.committee.mutex.Lock()
	erasedIndexes, err := n.committee.ledger.GetView().ListErasedSubmissions(item.GetSubmissions())
	n.committee.mutex.Unlock()
	if len(erasedIndexes) > 0 && rpc.HasErasureCheck(ctx) || err != nil {
		return &wire.SubmitResponse{ErasedIndexes: erasedIndexes}, err
	}
	n.committee.orderItem(item)
	return &wire.SubmitResponse{}, nil
}

func (n *fakeNode) Watch(request *wire.WatchRequest, stream grpc.ServerStreamingServer[wire.Notification]) error {
	c := n.committee
	receipts := make(chan *wire.BatchReceipt, 4096)
	c.mutex.Lock()
	n.sessions[request.Session] = receipts
	c.mutex.Unlock()
	for notification := (&wire.Notification{}); ; {
		c.mutex.Lock()
		notification.CertifiedLogSize, notification.Epoch = c.ledger.GetLogSize(), c.ledger.GetMembership().Epoch
		notification.AcceptsSubmissionOptions = c.ledger.GetRules().Ledger.HasSubmissionOptions
		c.mutex.Unlock()
		behavior := n.getScript()
		if behavior.getHeadroom != nil {
			notification.Headroom = new(behavior.getHeadroom(transport.GetCallerKey(stream.Context())))
		}
		if behavior.editNotification != nil {
			behavior.editNotification(notification)
		}
		if !behavior.isWatchSilent {
			if err := stream.Send(notification); err != nil {
				return err
			}
		}
		notification = &wire.Notification{}
		select {
		case receipt := <-receipts:
			notification.Receipts = []*wire.BatchReceipt{copyMessage(receipt)}
		case <-time.After(cmp.Or(behavior.notificationInterval, 50*time.Millisecond)):
		case <-stream.Context().Done():
			return nil
		}
	}
}

func (n *fakeNode) Lookup(_ context.Context, request *wire.LookupRequest) (*wire.LookupResponse, error) {
	n.committee.mutex.Lock()
	response := &wire.LookupResponse{MembershipEpoch: n.committee.ledger.GetMembership().MembershipEpoch}
	n.committee.mutex.Unlock()
	for _, claimID := range request.ClaimIds {
		response.States = append(response.States, n.committee.getState(claimID))
	}
	return copyMessage(response), nil
}

func (n *fakeNode) ListHistory(_ context.Context, request *wire.HistoryRequest) (*wire.HistoryResponse, error) {
	n.committee.mutex.Lock()
	defer n.committee.mutex.Unlock()
	indexes, err := n.committee.ledger.GetView().ListHistory(request.OriginalId, request.FirstSequence, int(request.MaxCount))
	return &wire.HistoryResponse{RecordIndexes: indexes}, err
}

func (n *fakeNode) ListQueue(_ context.Context, request *wire.QueueRequest) (*wire.QueueResponse, error) {
	n.committee.mutex.Lock()
	defer n.committee.mutex.Unlock()
	return n.committee.ledger.GetView().ListReviewQueue(request)
}

func (n *fakeNode) ReadLog(ctx context.Context, request *wire.ReadLogRequest) (*wire.CertifiedRecords, error) {
	c := n.committee
	for {
		c.mutex.Lock()
		size, logGrew := c.ledger.GetLogSize(), c.logGrew
		c.mutex.Unlock()
		if size > request.FirstIndex {
			return c.readRanges(request.KnownEpoch, min(uint64(request.MaxCount), size-request.FirstIndex), request.FirstIndex)
		}
		select {
		case <-logGrew:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (n *fakeNode) GetRecords(_ context.Context, request *wire.RecordsRequest) (*wire.CertifiedRecords, error) {
	return n.committee.readRanges(request.KnownEpoch, 1, request.Indexes...)
}

func (c *fakeCommittee) readRanges(knownEpoch uint32, count uint64, firstIndexes ...uint64) (*wire.CertifiedRecords, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	response := &wire.CertifiedRecords{Checkpoint: c.signedNote, EpochCertificates: c.epochCertificates[knownEpoch:]}
	for _, index := range firstIndexes {
		if index >= c.ledger.GetLogSize() {
			return nil, status.Errorf(codes.NotFound, "record %d is not executed", index)
		}
		response.Ranges = append(response.Ranges, mustGet(c.ledger.ReadRange(index, count, c.ledger.GetLogSize())))
	}
	return copyMessage(response), nil
}

func (n *fakeNode) GetStatus(context.Context, *wire.StatusRequest) (*wire.StatusResponse, error) {
	n.committee.mutex.Lock()
	defer n.committee.mutex.Unlock()
	state := n.committee.ledger
	return &wire.StatusResponse{Status: mustGet(json.Marshal(state.GetStatus())), MembershipEpoch: state.GetMembership().MembershipEpoch}, nil
}

func (n *fakeNode) GetAudit(_ context.Context, request *wire.AuditRequest) (*wire.AuditResponse, error) {
	n.committee.mutex.Lock()
	defer n.committee.mutex.Unlock()
	return &wire.AuditResponse{Bundle: mustGet(json.Marshal(verify.NewAuditBundle(mustGet(n.committee.ledger.GetView().ReadAudit(request.RecordIndex)))))}, nil
}

func (n *fakeNode) GetCompactAudits(_ context.Context, request *wire.CompactAuditsRequest) (*wire.CompactAudits, error) {
	n.committee.mutex.Lock()
	defer n.committee.mutex.Unlock()
	return auditbatch.Build(request, func(recordIndex uint64) (*verify.AuditBundle, error) {
		return verify.NewAuditBundle(mustGet(n.committee.ledger.GetView().ReadAudit(recordIndex))), nil
	})
}

func (n *fakeNode) GetRationale(_ context.Context, request *wire.RationaleRequest) (*wire.RationaleResponse, error) {
	return &wire.RationaleResponse{Text: getRationale(int(request.Author))}, nil
}
