package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/costfuzz"
)

// The replica orders, recovers and awaits a snapshot at once, so that it looks at every kind of message.
func TestCostliestMessages(t *testing.T) {
	costfuzz.CheckCorpus(t, &wire.PeerMessage{}, func(encoded []byte) costfuzz.Processing {
		r, committee := openReplica(t)
		for range 2 {
			for _, stage := range r.GetStages() {
				stage.SetConnected(faultyPeer, true)
				advanceStage(t, stage, 0)
			}
		}
		require.True(t, r.dag.IsRunning())
		r.startTransfer()
		var (
			unsigned wire.PeerMessage
			payload  wire.Block
			inbound  Inbound
			isValid  bool
		)
		if _, err := wire.Decode(encoded, &unsigned); err == nil && unsigned.GetBlock() != nil {
			if _, err := wire.Decode(unsigned.GetBlock(), &payload); err == nil {
				draft := block.Draft{Round: 1, Author: faultyPeer, Items: payload.Items}
				encoded = wire.Encode(peering.WrapBlock(block.Sign(draft, r.GetMembership(), committee.Keys[faultyPeer]).Encoded))
			}
		}
		return costfuzz.Processing{
			RunPrivately: func() {
				var message wire.PeerMessage
				if _, err := wire.Decode(encoded, &message); err == nil {
					inbound, isValid = r.Decode(&message)
				}
			},
			RunShared: func() {
				for _, stage := range r.GetStages() {
					if isValid && stage.AcceptsMessage(inbound) {
						stage.Receive(time.Millisecond, faultyPeer, inbound)
						advanceStage(t, stage, time.Millisecond)
					}
				}
			},
		}
	})
}
