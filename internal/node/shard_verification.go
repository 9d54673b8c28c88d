package node

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/transport"
)

func (s *clientService) VerifyShards(ctx context.Context, request *wire.ShardVerificationRequest) (*wire.ShardVerification, error) {
	if !s.node.view.Load().membership.Admins.ContainsKey(transport.GetCallerKey(ctx)) {
		return nil, status.Error(codes.PermissionDenied, "a verification of the shards needs an admin key as the TLS key")
	}
	if err := s.waitUntilCertified(ctx, max(request.LogSize, 1)-1); err != nil {
		return nil, err
	}
	if current := s.node.view.Load(); !current.ready || current.certifiedSize < request.LogSize {
		return nil, errNotReady
	}
	pending, err := s.node.erasures.listPending(s.node.store, true)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	// While holders have different versions of a segment, a change of the voters could leave no version with enough of them.
	stalled, areAllStalled := mergeStalledErasures(pending)
	if !areAllStalled {
		return &wire.ShardVerification{State: wire.ShardVerification_STATE_ERASING}, nil
	}
	verification, err := s.node.rationales.VerifyShards(ctx, stalled)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return verification, nil
}
