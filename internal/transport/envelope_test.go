package transport

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/sim/simkeys"
)

func TestInboundBudgetSlowsOnlyAFlood(t *testing.T) {
	wrapItems := func(itemCount, itemBytes int) *wire.Envelope {
		items := make([][]byte, itemCount)
		for index := range items {
			items[index] = make([]byte, itemBytes)
		}
		return &wire.Envelope{Messages: []*wire.PeerMessage{{Kind: &wire.PeerMessage_Block{Block: wire.Encode(&wire.Block{Items: items})}}}}
	}
	for name, test := range map[string]struct {
		envelope *wire.Envelope
		count    int
		isSlowed bool
	}{
		"catch-up of 128 full rounds": {wrapItems(100, 250), 128 * 13, false},
		"empty envelopes":             {&wire.Envelope{}, 20_000, true},
		"one envelope of many":        {&wire.Envelope{Messages: make([]*wire.PeerMessage, 20_000)}, 1, true},
		"large blocks":                {wrapItems(1, 1<<20), 300, true},
		"blocks of empty items":       {wrapItems(16384, 0), 300, true},
		"blocks of tiny items":        {wrapItems(16384, 32), 50, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			budget, start := newCostBudget(PeerCostPerSecond, PeerCostPerSecond), time.Now()
			encoded := wire.Encode(test.envelope)
			for range test.count {
				require.NoError(t, decodeEnvelope(t.Context(), budget, encoded, func() {}, func(*wire.Envelope) error { return nil }))
			}
			require.Equal(t, test.isSlowed, time.Since(start) > 0, name)
		})
	}
}

func TestMessageBeyondItsBoundsIsDroppedAlone(t *testing.T) {
	oversized := &wire.PeerMessage{Kind: &wire.PeerMessage_CertifiedCheckpoint{CertifiedCheckpoint: make([]byte, 1<<20)}}
	encoded := wire.Encode(&wire.Envelope{Messages: slices.Repeat([]*wire.PeerMessage{oversized, newSignatureMessage(1)}, 10)})
	var messageCounts []int
	invalidCount := 0
	require.NoError(t, decodeEnvelope(t.Context(), newCostBudget(PeerCostPerSecond, PeerCostPerSecond), encoded, func() { invalidCount++ }, func(part *wire.Envelope) error {
		messageCounts = append(messageCounts, len(part.Messages))
		return nil
	}))
	require.Equal(t, []int{3, 4, 3}, messageCounts, "the dropped messages count toward maxPartCost")
	require.Equal(t, 10, invalidCount)
}

func TestRepliesAreChargedToTheirServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, start := rpc.NewClientServiceClient(startEchoServer(t, acceptAnyKey).dialServer(simkeys.DeriveReplicaKey(1))), time.Now()
		for range (connectionBurstCost+replyCostPerSecond)/largeResponseBytes + 1 {
			_, err := service.GetAudit(t.Context(), &wire.AuditRequest{})
			require.NoError(t, err)
		}
		require.Greater(t, time.Since(start), documentByteCost*time.Second)
	})
}
