package node

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	maxLogReadCount = 4096
	maxRecordCount  = 1024
	// maxRecordsBytes keeps a response of large records below the transport's message limit.
	maxRecordsBytes = 12 << 20
)

func (s *clientService) ReadLog(ctx context.Context, request *wire.ReadLogRequest) (*wire.CertifiedRecords, error) {
	return s.readCertified(ctx, request.FirstIndex, request.KnownEpoch, func(state *ledger.Ledger, treeSize uint64) ([]*wire.LogRange, error) {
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
	// The view can be one Advance older than the Lookup that reported lastIndex.
	if lastIndex >= s.node.view.Load().logSize {
		err := s.queryLedger(ctx, func(state *ledger.Ledger) error {
			if lastIndex >= state.GetLogSize() {
				return status.Errorf(codes.NotFound, "record %d is not executed; the log has %d", lastIndex, state.GetLogSize())
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return s.readCertified(ctx, lastIndex, request.KnownEpoch, func(state *ledger.Ledger, treeSize uint64) ([]*wire.LogRange, error) {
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

// readCertified waits until the record at index is certified, and then reads ranges under the
// newest certified checkpoint.
func (s *clientService) readCertified(
	ctx context.Context, index uint64, knownEpoch uint32, read func(state *ledger.Ledger, treeSize uint64) ([]*wire.LogRange, error),
) (*wire.CertifiedRecords, error) {
	for current := s.node.view.Load(); current.ready && current.certifiedSize <= index; current = s.node.view.Load() {
		select {
		case <-current.certifiedChanged:
		case <-ctx.Done():
			return nil, status.FromContextError(ctx.Err()).Err()
		}
	}
	response := &wire.CertifiedRecords{}
	return response, s.readStore(ctx, func(state *ledger.Ledger) (err error) {
		current := s.node.view.Load()
		if current.certifiedSize <= index {
			return errNotReady
		}
		response.Checkpoint = current.certifiedNote
		response.EpochCertificates = current.epochCertificates[min(int(knownEpoch), len(current.epochCertificates)):]
		response.Ranges, err = read(state, current.certifiedSize)
		return err
	})
}
