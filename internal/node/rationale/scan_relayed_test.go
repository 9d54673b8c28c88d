package rationale

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/lorvane/quorate/internal/bench/faultproxy"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/repair"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/rationaletest"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

const bridgedSegmentCount, bridgedSegmentBytes = 24, 30_000

// startBridgedCommittee returns replicas 0 to 2 and 4 to 6, between which only replica 3 relays, and then stops
// stoppedReplicas. Votes name segments of author 0 that only the quorum 0 to 4 holds. relayedBytes counts the shards that 0 to 2 serve.
func startBridgedCommittee(t *testing.T, stoppedReplicas ...int) (committee *testCommittee, saved []savedText, relayedBytes *atomic.Int64) {
	committee, relayedBytes = newTestCommittee(t, 7), &atomic.Int64{}
	committee.hasRelays = true
	committee.network.Faults.SetConditions(faultproxy.Conditions{Delay: linkDelay})
	for index, replica := range committee.replicas {
		replica.settings.pollInterval, replica.dialOptions = time.Second, []grpc.DialOption{grpc.WithIdleTimeout(0)}
		replica.serverOptions = editResponses(func(response any) {
			if batch, isBatch := response.(*wire.ShardBatch); isBatch && index < 3 {
				relayedBytes.Add(int64(batch.SizeVT()))
			}
		})
	}
	committee.startReplicas(rationaletest.ListRange(0, 7)...)
	time.Sleep(3 * time.Second)
	committee.network.Faults.SetPartition([][]int{{0, 1, 2}, {4, 5, 6}})
	committee.stopReplicas(stoppedReplicas...)
	time.Sleep(3 * time.Second)
	for number := range bridgedSegmentCount {
		shards := codec.NewCoder(7, false).EncodeSegment(codec.SegmentID{Number: uint64(number)}, rationaletest.GenerateText(number, bridgedSegmentBytes))
		for holder, replica := range committee.replicas {
			switch {
			case replica.Service == nil:
			case holder <= 4:
				_, err := replica.store.AppendShards(shards[holder:][:1])
				require.NoError(t, err)
			default:
				require.NoError(t, replica.store.AddMissing([]*wire.ShardSummary{{Segment: uint64(number)}}))
			}
		}
		saved = append(saved, savedText{locator: codec.Locator{Segment: uint64(number)}})
	}
	return committee, saved, relayedBytes
}

func TestSegmentsWithoutASpareShardAreCountedAndRebuiltThroughTheRelay(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	for name, stoppedReplicas := range map[string][]int{"relayed author": {1, 2}, "stopped author": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const elapsedSeconds, holderCount = 12, 2
				committee, saved, relayedBytes := startBridgedCommittee(t, stoppedReplicas...)
				time.Sleep(elapsedSeconds * time.Second)
				// One shard in three of a download is relayed, and the last download can exceed the budget.
				require.Less(t, relayedBytes.Load(), int64(holderCount*((elapsedSeconds+1)*repair.RelayedBytesPerSecond+bridgedSegmentBytes)/3))
				require.Greater(t, committee.replicas[6].GetHealth().AtRiskCount, uint64(bridgedSegmentCount/2))
				committee.waitForShards(saved, 5, 6)
				waitUntil(t, "the end of the risk", func() bool { return committee.replicas[6].GetHealth().Redundancy == repair.Redundancy{} })
			})
		})
	}
}

func TestSegmentsWithASpareShardDoNotCrossTheRelayAfterTheirAuthorStops(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee, saved, relayedBytes := startBridgedCommittee(t, 0)
		time.Sleep(6 * time.Second)
		require.Zero(t, relayedBytes.Load())
		health := committee.replicas[6].GetHealth()
		require.Zero(t, health.Redundancy)
		require.Less(t, health.Progress, float32(1))
		committee.network.Faults.SetPartition(nil)
		committee.waitForShards(saved, 5, 6)
	})
}
