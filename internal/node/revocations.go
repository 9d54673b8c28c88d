package node

import (
	"context"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

func (s *clientService) ListRevocations(ctx context.Context, request *wire.RevocationsRequest) (*wire.RevocationsResponse, error) {
	response := &wire.RevocationsResponse{}
	return response, s.queryLedger(ctx, func(current *view) error {
		response.RecordIndexes = current.ledger.GetRevokedTokens().ListRecordIndexes(request.KnownCount, wire.MaxRevocationPageCount)
		response.MembershipEpoch = current.ledgerMembershipEpoch
		return nil
	})
}
