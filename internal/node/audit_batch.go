package node

import (
	"context"
	"errors"

	"github.com/lorvane/quorate/internal/core/ledger/claimindex"
	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/auditbatch"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/verify"
)

func (s *clientService) GetCompactAudits(ctx context.Context, request *wire.CompactAuditsRequest) (batch *wire.CompactAudits, err error) {
	err = s.queryLedger(ctx, func(current *view) error {
		batch, err = auditbatch.Build(request, func(recordIndex uint64) (*verify.AuditBundle, error) {
			bundle, err := buildAudit(current.ledger, recordIndex, &wire.AuditResponse{})
			if errors.Is(err, storage.ErrCorrupt) || errors.Is(err, claimindex.ErrStaleReader) {
				return nil, err
			}
			if err != nil {
				return nil, nil //nolint:nilerr // GetAudit reports the cause.
			}
			return bundle, nil
		})
		return err
	})
	return batch, err
}
