package dispersal

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/rationale/clusterview"
	"github.com/lorvane/quorate/internal/node/rationale/shardstore"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/simkeys"
)

func TestOutboxKeepsAwaitedShardsBeyondLimit(t *testing.T) {
	outbox := newOutbox(4 * deliveryOverheadBytes)
	awaited, abandoned := &pendingSegment{done: make(chan struct{})}, &pendingSegment{done: make(chan struct{})}
	awaited.waiterCount.Store(1)
	for range 10 {
		outbox.addDelivery(delivery{segment: abandoned})
		outbox.addDelivery(delivery{segment: awaited})
	}
	batch, _ := outbox.takeBatch(shardstore.BatchBytes, false)
	require.Len(t, batch, 10)
	require.NotContains(t, batch, delivery{segment: abandoned})
}

func TestOutboxSendsAwaitedShardsBeforeBacklog(t *testing.T) {
	outbox := newOutbox(shardstore.BatchBytes)
	awaited := &pendingSegment{number: 9}
	awaited.waiterCount.Store(1)
	oldest, shard := &pendingSegment{number: 3}, &wire.Shard{Data: []byte("data")}
	for _, segment := range []*pendingSegment{oldest, {number: 4}, {number: 5}, awaited} {
		outbox.addDelivery(delivery{segment, shard, false})
	}
	batch, backlogStart := outbox.takeBatch(2*shard.SizeVT(), false)
	require.Equal(t, []delivery{{awaited, shard, false}, {oldest, shard, false}}, batch)
	require.EqualValues(t, 4, backlogStart)
}

func TestBacklogWaitsForTheDirectPathAndDeferredShardsArePaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outbox, shard := newOutbox(shardstore.BatchBytes), &wire.Shard{Data: make([]byte, deferredBytesPerSecond-100)}
		outbox.addDelivery(delivery{&pendingSegment{}, shard, false})
		for range 10 {
			outbox.addDelivery(delivery{&pendingSegment{}, shard, true})
		}
		countTaken := func(isRelayed bool) int {
			batch, _ := outbox.takeBatch(shardstore.BatchBytes, isRelayed)
			return len(batch)
		}
		require.Zero(t, countTaken(true))
		require.Equal(t, 1+int(IdleTimeout.Seconds()), countTaken(false))
		time.Sleep(time.Second)
		require.Equal(t, 1, countTaken(false))
	})
}

func TestExcludedHolderIsQueuedNoShard(t *testing.T) {
	const excluded = 3
	view := clusterview.New(clusterview.Config{ReadClock: time.Now}, simkeys.NewCommittee("test", 4).Membership)
	view.SwapLedgerState(clusterview.LedgerState{Excluded: 1 << excluded})
	disperser := NewDisperser(t.Context(), view, nil, Config{BacklogBytes: shardstore.BatchBytes})
	disperser.sealSegments([]*pendingSegment{disperser.batcher.addText([]byte("text"), [32]byte{}, nil, false, time.Now())})
	for index, holder := range disperser.holders[:4] {
		require.Equal(t, index == excluded, holder.outbox.isEmpty(), "holder %d", index)
	}
}
