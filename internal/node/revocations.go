package node

import (
	"context"

	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func (s *clientService) ListRevocations(ctx context.Context, request *wire.RevocationsRequest) (*wire.RevocationsResponse, error) {
	response := &wire.RevocationsResponse{}
	return response, s.queryLedger(ctx, func(state *ledger.Ledger) error {
		response.RecordIndexes = state.GetRevokedTokens().ListRecordIndexes(request.KnownCount, wire.MaxRevocationPageCount)
		return nil
	})
}
