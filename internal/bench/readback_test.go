package bench

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/bench/history"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

func TestCanceledReadBackDoesNotCompleteTheFeed(t *testing.T) {
	selection.SkipUnlessSelected(t)
	cluster := testcluster.Start(t, testcluster.Options{})
	recorder, err := history.NewRecorder(cluster.Config, history.Assumptions{})
	require.NoError(t, err)
	r := &run{target: &target{client: cluster.NewClient()}, recorder: recorder, loadStart: time.Now()}
	_, err = r.target.client.Submit(t.Context(), testcluster.NewClaim(0))
	require.NoError(t, err)
	// The client then serves the feed from its cache, without reading the context.
	require.NoError(t, r.readFeed(t.Context(), new(""), new(0)))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, r.readFeed(ctx, new(""), new(0)), context.Canceled)
}
