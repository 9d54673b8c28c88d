package node

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func (s *clientService) GetSnapshot(ctx context.Context, request *wire.SnapshotRequest) (*wire.SnapshotPart, error) {
	response := &wire.SnapshotPart{}
	return response, s.queryLedger(ctx, func(current *view) (err error) {
		if request.CommitIndex == 0 {
			response.Checkpoint, err = replica.ReadSnapshotNote(s.node.store)
		} else if response.Data, err = current.ledger.ReadSnapshot(request.CommitIndex, request.Offset); response.Data == nil && err == nil {
			return status.Errorf(codes.NotFound, "the node has no chunk at offset %d of the snapshot of commit %d", request.Offset, request.CommitIndex)
		}
		return err
	})
}
