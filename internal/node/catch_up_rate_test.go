package node_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/voter"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/internal/transport"
)

// delayedDisperser adds a latency of 4 s to each vote, and uses no bandwidth for that.
type delayedDisperser struct{ voter.Disperser }

func (d delayedDisperser) Disperse(ctx context.Context, text []byte) (codec.Locator, error) {
	delay.Sleep(ctx, 4*time.Second)
	return d.Disperser.Disperse(ctx, text)
}

func TestLateVotesWithoutAShardBacklogDoNotLimitCatchUpResponses(t *testing.T) {
	selection.SkipUnlessSelected(t)
	// A congested node needs over twice responseTimeout for expectedBytes.
	const claimCount, expectedBytes, responseTimeout = 100, 8 << 20, 30 * time.Second
	var requester atomic.Value
	var receivedBytes atomic.Int64
	cluster := testcluster.Start(t, testcluster.Options{Expiry: overloadTimeout, ConfigureNode: func(index int, options *node.Options) {
		options.Hooks.WrapDisperser = func(inner voter.Disperser) voter.Disperser { return delayedDisperser{inner} }
		if index != 3 {
			return
		}
		options.Hooks.WrapSender = func(inner transport.Sender) transport.Sender {
			requester.Store(inner)
			return inner
		}
		options.Hooks.WrapReceiver = func(inner node.Receiver) node.Receiver {
			return func(peer int, messages []*wire.PeerMessage) {
				for _, message := range messages {
					receivedBytes.Add(int64(message.GetLogResponse().SizeVT()))
				}
				inner(peer, messages)
			}
		}
	}})
	pendings, err := enqueueClaims(t.Context(), cluster.NewClient(), 0, claimCount)
	require.NoError(t, err)
	for _, pending := range pendings {
		_, err := pending.Wait(t.Context())
		require.NoError(t, err)
	}
	// The vote delay is the age of the oldest pending vote, so it needs a continuing load.
	submitter := cluster.NewClient()
	go func() {
		for index := claimCount; delay.Sleep(t.Context(), 200*time.Millisecond); index++ {
			_, _ = submitter.Enqueue(t.Context(), testcluster.NewClaim(index)) // waitUntilVotesQueue fails without this load.
		}
	}()
	waitUntilVotesQueue(t, cluster)
	request := &wire.PeerMessage{Kind: &wire.PeerMessage_LogRequest{LogRequest: &wire.LogRequest{TreeSize: claimCount}}}
	knownissue.ExpectFailure(t, "latency-limits-catch-up.md", func(t testing.TB) {
		require.Eventually(t, func() bool {
			for range 10 {
				requester.Load().(transport.Sender).Send(0, request)
			}
			return receivedBytes.Load() >= expectedBytes
		}, responseTimeout, 50*time.Millisecond)
	})
}
