package transport

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/sim/simkeys"
)

const largeResponseBytes = 15 << 18

// GetAudit returns a response that exceeds the caller's stream window.
func (echoService) GetAudit(context.Context, *wire.AuditRequest) (*wire.AuditResponse, error) {
	return &wire.AuditResponse{Bundle: make([]byte, largeResponseBytes)}, nil
}

func TestUnreadResponsesAreBoundedForEachKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := startEchoServer(t, acceptAnyKey)
		requestAudit := func(connection *grpc.ClientConn) error {
			_, err := rpc.NewClientServiceClient(connection).GetAudit(t.Context(), &wire.AuditRequest{})
			return err
		}
		reader, stalled := network.dialServer(simkeys.DeriveReplicaKey(1)), network.dialServer(simkeys.DeriveReplicaKey(1))
		callCount := maxUnreadResponseBytes/largeResponseBytes + 1
		for range callCount {
			require.NoError(t, requestAudit(reader), "a response that was read no longer counts")
		}
		for range callCount {
			stream, err := stalled.NewStream(t.Context(), &grpc.StreamDesc{}, rpc.ClientService_GetAudit_FullMethodName)
			require.NoError(t, err)
			require.NoError(t, stream.SendMsg(&wire.AuditRequest{}))
			_, err = stream.Header()
			require.NoError(t, err)
		}
		require.Equal(t, codes.ResourceExhausted, status.Code(requestAudit(reader)))
		require.NoError(t, requestAudit(network.dialServer(simkeys.DeriveReplicaKey(2))))

		require.NoError(t, stalled.Close())
		require.Eventually(t, func() bool {
			runtime.GC()
			return requestAudit(reader) == nil
		}, time.Minute, 10*time.Millisecond)
	})
}
