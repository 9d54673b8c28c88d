package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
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
				require.NoError(t, decodeEnvelope(t.Context(), budget, encoded, func(*wire.Envelope) error { return nil }))
			}
			require.Equal(t, test.isSlowed, time.Since(start) > 0, name)
		})
	}
}
