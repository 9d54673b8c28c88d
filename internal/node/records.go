package node

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/ledger/claimindex"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

const (
	maxLogReadCount = 4096
	maxRecordCount  = 1024
	// maxRecordsBytes keeps a response of large records below the transport's message limit.
	maxRecordsBytes = 12 << 20
)

func (s *clientService) ReadLog(ctx context.Context, request *wire.ReadLogRequest) (*wire.CertifiedRecords, error) {
	return s.readCertified(ctx, request.FirstIndex, request.KnownEpoch, func(state *ledger.View, treeSize uint64) ([]*wire.LogRange, error) {
		count := min(uint64(max(1, min(request.MaxCount, maxLogReadCount))), treeSize-request.FirstIndex)
		logRange, err := state.ReadRange(request.FirstIndex, count, treeSize)
		return []*wire.LogRange{logRange}, err
	})
}

func (s *clientService) GetRecords(ctx context.Context, request *wire.RecordsRequest) (*wire.CertifiedRecords, error) {
	if err := checkCount("indexes", len(request.Indexes), maxRecordCount); err != nil {
		return nil, err
	}
	if len(request.Indexes) == 0 {
		return nil, status.Error(codes.InvalidArgument, "indexes is empty")
	}
	lastIndex := slices.Max(request.Indexes)
	if err := s.authorizeCaller(ctx); err != nil {
		return nil, err
	}
	if logSize := s.node.view.Load().logSize; lastIndex >= logSize {
		return nil, status.Errorf(codes.NotFound, "record %d is not executed; the log has %d", lastIndex, logSize)
	}
	return s.readCertified(ctx, lastIndex, request.KnownEpoch, func(state *ledger.View, treeSize uint64) ([]*wire.LogRange, error) {
		ranges, byteCount := make([]*wire.LogRange, len(request.Indexes)), 0
		for position, index := range request.Indexes {
			var err error
			if ranges[position], err = state.ReadRange(index, 1, treeSize); err != nil {
				return nil, err
			}
			if byteCount += ranges[position].SizeVT(); byteCount > maxRecordsBytes {
				return nil, status.Errorf(codes.InvalidArgument, "the requested records exceed %d bytes", maxRecordsBytes)
			}
		}
		return ranges, nil
	})
}

func (s *clientService) ListQueue(ctx context.Context, request *wire.QueueRequest) (response *wire.QueueResponse, err error) {
	if err := checkCount("causes", len(request.Causes), len(record.ListQueueCauses())); err != nil {
		return nil, err
	}
	if request.LogSize > 0 {
		if err := s.waitUntilCertified(ctx, request.LogSize-1); err != nil {
			return nil, err
		}
	}
	request.MaxCount = min(request.MaxCount, maxLogReadCount)
	err = s.queryLedger(ctx, func(current *view) (err error) {
		if response, err = current.ledger.ListReviewQueue(request); errors.Is(err, claimindex.ErrReviewQueueUnavailable) {
			return status.Error(codes.Unavailable, err.Error())
		}
		if err == nil && request.ChecksLegalHolds {
			response.ExpiredIndex, err = current.ledger.FindHeldBefore(request.HorizonMs)
		} else if err == nil && request.HorizonMs > 0 {
			response.ExpiredIndex, err = current.ledger.FindSubmittedBefore(response.RecordIndexes, request.HorizonMs)
		}
		return err
	})
	return response, err
}

func (s *clientService) ListMissingReplicas(ctx context.Context, request *wire.MissingReplicasRequest) (*wire.MissingReplicasResponse, error) {
	response := &wire.MissingReplicasResponse{Masks: make([]uint64, len(request.RecordIndexes))}
	return response, s.queryLedger(ctx, func(current *view) error {
		var awaited replicaset.Set
		for _, replica := range current.status.Replicas {
			awaited.SetMember(replica.Index, replica.IsAwaited())
		}
		for position, recordIndex := range request.RecordIndexes {
			missing, err := current.ledger.ReadMissingReplicas(recordIndex)
			if err != nil {
				return err
			}
			response.Masks[position] = uint64(missing & awaited)
		}
		return nil
	})
}

// waitUntilCertified returns once the record at index is certified or the node is not ready.
func (s *clientService) waitUntilCertified(ctx context.Context, index uint64) error {
	for current := s.node.view.Load(); current.ready && current.certifiedSize <= index; current = s.node.view.Load() {
		select {
		case <-current.certifiedChanged:
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		}
	}
	return nil
}

// readCertified waits until the record at index is certified, and then reads ranges under the
// newest certified checkpoint.
func (s *clientService) readCertified(
	ctx context.Context, index uint64, knownEpoch uint32, read func(state *ledger.View, treeSize uint64) ([]*wire.LogRange, error),
) (*wire.CertifiedRecords, error) {
	if err := s.waitUntilCertified(ctx, index); err != nil {
		return nil, err
	}
	response := &wire.CertifiedRecords{}
	return response, s.queryLedger(ctx, func(current *view) (err error) {
		if current.certifiedSize <= index {
			return errNotReady
		}
		response.Checkpoint = current.certifiedNote
		response.EpochCertificates = current.chain.ListNextCertificates(knownEpoch)
		response.Ranges, err = read(current.ledger, current.certifiedSize)
		return err
	})
}
