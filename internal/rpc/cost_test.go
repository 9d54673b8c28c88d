package rpc

import (
	"testing"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/costfuzz"
)

// The same test in packages replica, ledger and client covers the types that hold a further encoding.
func TestCostliestMessages(t *testing.T) {
	for _, message := range []wire.Message{
		&wire.Notification{}, &wire.LookupResponse{}, &wire.HistoryResponse{}, &wire.QueueResponse{}, &wire.PolicyResponse{}, &wire.RationaleResponse{},
		&wire.ShardBatch{}, &wire.FetchShardsRequest{}, &wire.ListShardsResponse{}, &wire.MigrationStatus{}, &wire.RelayFrame{},
	} {
		costfuzz.CheckCorpus(t, message, func(encoded []byte) costfuzz.Processing {
			decoded := message.ProtoReflect().New().Interface().(wire.Message)
			return costfuzz.Processing{RunPrivately: func() { _, _ = wire.Decode(encoded, decoded) }}
		})
	}
}
