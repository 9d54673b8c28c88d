package node

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

func (s *clientService) ListEvidence(ctx context.Context, request *wire.EvidenceRequest) (*wire.EvidenceList, error) {
	if err := s.waitUntilCertified(ctx, max(request.LogSize, 1)-1); err != nil {
		return nil, err
	}
	response := &wire.EvidenceList{States: make([]*wire.EvidenceState, len(request.RecordIndexes))}
	return response, s.queryLedger(ctx, func(current *view) (err error) {
		if current.certifiedSize < request.LogSize {
			return errNotReady
		}
		for position, index := range request.RecordIndexes {
			if response.States[position], err = current.ledger.DescribeEvidence(index); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *clientService) GetSegments(ctx context.Context, request *wire.SegmentsRequest) (*wire.SegmentBatch, error) {
	if err := s.authorizeCaller(ctx); err != nil {
		return nil, err
	}
	segments, err := s.node.rationales.RetrieveSegments(ctx, request.Segments)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return &wire.SegmentBatch{Segments: segments}, nil
}
