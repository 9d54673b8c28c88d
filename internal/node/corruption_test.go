package node_test

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/localcluster/launch"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

// corruptStore fails each Get of a key that starts with the byte in prefix.
type corruptStore struct {
	kv.LoggedStore
	prefix *atomic.Int32
}

func (s corruptStore) Get(key []byte) ([]byte, error) {
	if int32(key[0]) == s.prefix.Load() {
		return nil, fmt.Errorf("read key %x: %w", key, storage.ErrCorrupt)
	}
	return s.LoggedStore.Get(key)
}

// Only clients read old rows, so nothing else would report their corruption.
func TestClientReadOfCorruptRowStopsTheNode(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	result, err := c.NewClient().Decide(t.Context(), testcluster.NewClaim(0))
	require.NoError(t, err)
	c.StopNode(0)
	for prefix, readRow := range map[int32]func(context.Context, rpc.ClientServiceClient) error{
		'a': func(ctx context.Context, service rpc.ClientServiceClient) error {
			_, err := service.GetAudit(ctx, &wire.AuditRequest{RecordIndex: result.Certificate.Index})
			return err
		},
		'c': func(ctx context.Context, service rpc.ClientServiceClient) error {
			_, err := service.Lookup(ctx, &wire.LookupRequest{ClaimIds: []string{"A"}})
			return err
		},
	} {
		t.Run(string(prefix), func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			options, err := launch.NewNodeOptions(c.Nodes[0], c.Scenario, launch.NewClock(ctx, ""))
			require.NoError(t, err)
			var corruptPrefix atomic.Int32
			options.Logger = slog.New(slog.DiscardHandler)
			options.OpenReplica = func(config replica.Config, store kv.LoggedStore) (node.Replica, error) {
				return replica.Open(config, corruptStore{store, &corruptPrefix}, 0)
			}
			runErrors := make(chan error, 1)
			go func() { runErrors <- node.Run(ctx, options) }()
			service := dialFirstNode(t, c, c.Gateway.Key)
			// An audit would cache its blocks, and the next one of an open tally would then read no archive row.
			require.Eventually(t, func() bool {
				lookup, err := service.Lookup(ctx, &wire.LookupRequest{ClaimIds: []string{result.Decision.ClaimID}}, grpc.WaitForReady(true))
				return err == nil && lookup.States[0].LatestRecordIndex != nil
			}, time.Minute, 10*time.Millisecond)
			corruptPrefix.Store(prefix)
			require.Error(t, readRow(ctx, service))
			require.ErrorIs(t, <-runErrors, storage.ErrCorrupt)
		})
	}
}
