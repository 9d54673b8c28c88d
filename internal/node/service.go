package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/node/rationale"
	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/transport"
	"github.com/lorvane/quorate/verify"
)

const (
	maxLookupCount  = 4096
	maxHistoryCount = 4096
	// maxConcurrentQueries bounds the client queries that compete with consensus for the lock.
	maxConcurrentQueries = 2
	// maxConcurrentStoreReads bounds the client queries that read the store without the lock.
	maxConcurrentStoreReads = 8
)

var (
	errNotReady  = status.Error(codes.Unavailable, "the node is recovering")
	errNotClient = status.Error(codes.PermissionDenied, "the TLS key is neither a client key nor an admin key")

	errOutdatedClient = status.Error(codes.FailedPrecondition, "the client is of format 1; upgrade the gateway or the program to the nodes' release")
)

// clientService implements rpc.ClientServiceServer.
type clientService struct {
	rpc.UnimplementedClientServiceServer
	leases     leaseTable
	node       *node
	queries    *transport.FairSemaphore
	storeReads *transport.FairSemaphore
	// fail stops the node.
	fail              func(error)
	outdatedClientLog rate.Sometimes
	// migratingPeer is the last peer that reported data of format 1 before this node was ready.
	migratingPeer atomic.Pointer[int]
}

func newClientService(n *node, fail func(error)) *clientService {
	return &clientService{
		node: n, fail: fail, queries: transport.NewFairSemaphore(maxConcurrentQueries), storeReads: transport.NewFairSemaphore(maxConcurrentStoreReads),
		outdatedClientLog: rate.Sometimes{Interval: time.Minute},
	}
}

// authorizeCaller runs on every call, so a revoked key loses access on open connections too.
func (s *clientService) authorizeCaller(ctx context.Context) error {
	current := s.node.view.Load()
	switch {
	case !current.ready:
		return errNotReady
	case !s.node.isClientKey(transport.GetCallerKey(ctx)):
		return errNotClient
	}
	return s.checkMigratingPeer(current)
}

// queryLedger runs read under the node's lock if the node is ready and the caller is authorized.
func (s *clientService) queryLedger(ctx context.Context, read func(*ledger.Ledger) error) error {
	if err := s.authorizeCaller(ctx); err != nil {
		return err
	}
	release, err := s.queries.Acquire(ctx)
	if err != nil {
		return status.FromContextError(err).Err()
	}
	defer release()
	n := s.node
	n.executor.mutex.Lock()
	defer n.executor.mutex.Unlock()
	if !n.replica.IsReady() {
		return errNotReady
	}
	return s.readLedger(read)
}

// readStore is queryLedger without the lock, so that a slow disk read delays no round. read may
// call only the ledger's concurrent methods.
func (s *clientService) readStore(ctx context.Context, read func(*ledger.Ledger) error) error {
	if err := s.authorizeCaller(ctx); err != nil {
		return err
	}
	release, err := s.storeReads.Acquire(ctx)
	if err != nil {
		return status.FromContextError(err).Err()
	}
	defer release()
	return s.readLedger(read)
}

// readLedger stops the node if read finds corrupt data. Only clients read old rows.
func (s *clientService) readLedger(read func(*ledger.Ledger) error) error {
	err := read(s.node.replica.GetLedger())
	if errors.Is(err, storage.ErrCorrupt) {
		s.fail(fmt.Errorf("storage failed: %w", err))
	}
	return err
}

func checkCount(field string, count, limit int) error {
	if count > limit {
		return status.Errorf(codes.InvalidArgument, "%s has %d entries; the limit is %d", field, count, limit)
	}
	return nil
}

func (s *clientService) Submit(ctx context.Context, item *wire.Item) (*wire.SubmitResponse, error) {
	if item.GetAdmin() != nil && !s.node.view.Load().membership.Admins.ContainsKey(transport.GetCallerKey(ctx)) {
		return nil, status.Error(codes.PermissionDenied, "an admin command needs an admin key as the TLS key")
	}
	// A batch is queued under its client_key, so another key could otherwise fill that key's share.
	if (item.GetSubmissions() != nil || item.GetRevocation() != nil) && !bytes.Equal(item.GetClientKey(), transport.GetCallerKey(ctx)) {
		return nil, status.Error(codes.InvalidArgument, "client_key of the item is not the TLS key of the caller")
	}
	if item.GetSubmissions() != nil && s.node.voter.GetAdmission().MemoryLoad >= 1 {
		return nil, status.Error(codes.ResourceExhausted, "the node is overloaded")
	}
	if err := s.authorizeCaller(ctx); err != nil {
		return nil, err
	}
	defer s.node.orderer.requestAdvance()
	switch err := s.node.submitItem(item); {
	case err == nil:
		return &wire.SubmitResponse{}, nil
	case errors.Is(err, replica.ErrUnavailable):
		return nil, status.Error(codes.Unavailable, err.Error())
	case errors.Is(err, replica.ErrQueueFull):
		return nil, status.Error(codes.ResourceExhausted, err.Error())
	default:
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
}

func (s *clientService) Lookup(ctx context.Context, request *wire.LookupRequest) (*wire.LookupResponse, error) {
	if err := checkCount("claim_ids", len(request.ClaimIds), maxLookupCount); err != nil {
		return nil, err
	}
	if err := s.readStore(ctx, func(state *ledger.Ledger) error { return state.PrefetchRows(request.ClaimIds) }); err != nil {
		return nil, err
	}
	response := &wire.LookupResponse{States: make([]*wire.ClaimState, len(request.ClaimIds))}
	return response, s.queryLedger(ctx, func(state *ledger.Ledger) (err error) {
		for index, claimID := range request.ClaimIds {
			if response.States[index], err = state.Lookup(claimID); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *clientService) ListHistory(ctx context.Context, request *wire.HistoryRequest) (*wire.HistoryResponse, error) {
	response := &wire.HistoryResponse{}
	return response, s.queryLedger(ctx, func(state *ledger.Ledger) (err error) {
		response.RecordIndexes, err = state.ListHistory(request.OriginalId, request.FirstSequence, int(min(request.MaxCount, maxHistoryCount)))
		return err
	})
}

func (s *clientService) GetStatus(ctx context.Context, _ *wire.StatusRequest) (*wire.StatusResponse, error) {
	response := &wire.StatusResponse{}
	return response, s.queryLedger(ctx, func(*ledger.Ledger) (err error) {
		response.Status, err = json.Marshal(s.node.replica.GetStatus(), jsontext.AllowInvalidUTF8(true))
		return err
	})
}

func (s *clientService) GetPolicy(ctx context.Context, _ *wire.PolicyRequest) (*wire.PolicyResponse, error) {
	response := &wire.PolicyResponse{}
	return response, s.queryLedger(ctx, func(state *ledger.Ledger) error {
		response.Document = state.GetPolicy().GetDocument()
		return nil
	})
}

func (s *clientService) GetAudit(ctx context.Context, request *wire.AuditRequest) (*wire.AuditResponse, error) {
	response := &wire.AuditResponse{}
	return response, s.queryLedger(ctx, func(state *ledger.Ledger) error {
		bundle, err := buildAudit(state, request.RecordIndex)
		switch {
		case errors.Is(err, ledger.ErrDropped):
			return status.Error(codes.OutOfRange, err.Error())
		case errors.Is(err, ledger.ErrNoDecision) || errors.Is(err, ledger.ErrNotArchived):
			return status.Error(codes.NotFound, err.Error())
		case err != nil:
			return err
		}
		response.Bundle, err = json.Marshal(bundle, jsontext.AllowInvalidUTF8(true))
		return err
	})
}

func buildAudit(state *ledger.Ledger, recordIndex uint64) (*verify.AuditBundle, error) {
	if err := state.CheckRetention(recordIndex); err != nil {
		return nil, err
	}
	audit, err := state.ReadAudit(recordIndex)
	if errors.Is(err, ledger.ErrNoDecision) {
		if carried, err := state.ReadOverturnClaim(recordIndex); carried != nil || err != nil {
			return &verify.AuditBundle{Claim: carried}, err
		}
	}
	if err != nil {
		return nil, err
	}
	return verify.NewAuditBundle(audit), nil
}

func (s *clientService) GetRationale(ctx context.Context, request *wire.RationaleRequest) (*wire.RationaleResponse, error) {
	if err := s.authorizeCaller(ctx); err != nil {
		return nil, err
	}
	locator := rationale.Locator{Segment: request.Segment}
	if len(request.Digest) != len(locator.Digest) || int(request.Author) >= s.node.view.Load().membership.GetSize() {
		return nil, status.Errorf(codes.InvalidArgument, "author is %d and digest has %d bytes", request.Author, len(request.Digest))
	}
	copy(locator.Digest[:], request.Digest)
	text, err := s.node.rationales.Retrieve(ctx, int(request.Author), locator)
	switch {
	case err == nil:
		return &wire.RationaleResponse{Text: text}, nil
	case errors.Is(err, rationale.ErrDropped):
		return nil, status.Error(codes.OutOfRange, err.Error())
	case errors.Is(err, rationale.ErrHoldersUnreachable):
		return nil, status.Error(codes.Aborted, err.Error())
	case errors.Is(err, rationale.ErrUnavailable) && !errors.Is(err, rationale.ErrNoQuorum):
		return nil, status.Error(codes.NotFound, err.Error())
	default:
		return nil, status.Error(codes.Unavailable, err.Error())
	}
}
