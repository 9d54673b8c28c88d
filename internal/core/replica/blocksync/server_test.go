package blocksync

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/replicatest"
)

// The requester describes the rounds below its last commit too. Reading those must not use up each refill of the budget.
func TestAnyRemainingBudgetServesNewRounds(t *testing.T) {
	const describedCount = 66
	f := newFixture(t)
	for round := uint64(50); round <= 150; round += 50 {
		f.completeRounds(round)
	}
	f.peers.ChargeBytes(0, faultyPeer, peering.ServedBurstBytes-1)
	described := slices.Repeat([]uint64{uint64(replicatest.Peers)}, describedCount)
	request := &wire.PeerMessage{Kind: &wire.PeerMessage_SyncRequest{SyncRequest: &wire.SyncRequest{
		FirstRound: 1, LastRound: math.MaxUint64, MaxBytes: initialSyncBytes, CertifiedAuthors: described, HeldAuthors: described,
	}}}
	require.Len(t, f.server.ServeRequest(0, faultyPeer, request), (150-describedCount)*(1+replicatest.Peers.Count())+1)
	require.Len(t, f.server.ServeRequest(0, faultyPeer, request), 1, "a budget in debt serves nothing")
}

func TestAcknowledgedBlocksAreSentOnlyIfTheRequesterHasLostThem(t *testing.T) {
	defer func(previous int) { maxRepeatedBlockBytes = previous }(maxRepeatedBlockBytes)
	maxRepeatedBlockBytes = 0
	f := newFixture(t)
	f.completeRounds(1)
	countServedBlocks := func(certifiedAuthors, heldAuthors uint64) int {
		w := f.peers.NewResponseWriter(0, faultyPeer)
		f.server.serveSync(w, &wire.SyncRequest{
			FirstRound: 1, LastRound: math.MaxUint64, MaxBytes: initialSyncBytes, CertifiedAuthors: []uint64{certifiedAuthors}, HeldAuthors: []uint64{heldAuthors},
		})
		return len(slices.DeleteFunc(w.Messages, func(m peering.Message) bool { return m.Content.GetBlock() == nil }))
	}
	require.Zero(t, countServedBlocks(0, 1<<faultyPeer), "the request precedes the acknowledgement")
	require.Equal(t, replicatest.Peers.Count()-1, countServedBlocks(uint64(replicatest.Peers), 1<<faultyPeer), "the request lists the certificate")
	require.Equal(t, replicatest.Peers.Count(), countServedBlocks(0, 0), "the requester has an empty disk")
}

func TestOnlyNewRoundsAreServedBeyondTheBudgetForRepetitions(t *testing.T) {
	f := newFixture(t)
	countServedBlocks := func(firstRound uint64) int {
		w := f.peers.NewResponseWriter(f.now, faultyPeer)
		f.server.serveSync(w, &wire.SyncRequest{FirstRound: firstRound, LastRound: math.MaxUint64, MaxBytes: math.MaxUint64})
		return len(slices.DeleteFunc(w.Messages, func(m peering.Message) bool { return m.Content.GetBlock() == nil }))
	}
	f.completeRounds(10)
	require.True(t, f.server.served[faultyPeer].repeatBudget.AllowN(peering.ToLimiterTime(f.now), repeatedBurstBytes))
	require.Equal(t, 30, countServedBlocks(1))
	require.Zero(t, countServedBlocks(1))
	f.completeRounds(12)
	require.Equal(t, 6, countServedBlocks(11))
	f.now += time.Second
	require.Equal(t, 36, countServedBlocks(1))
}

func TestOwnBlockIsRepeatedOnlyAfterItMustHaveArrived(t *testing.T) {
	f := newFixture(t)
	f.dag.Core.AddBlock(f.now, f.server.self, f.committee.SignBlock(1, f.server.self))
	isRepeated := func() bool {
		w := f.peers.NewResponseWriter(0, faultyPeer)
		f.server.serveSync(w, &wire.SyncRequest{FirstRound: 1, LastRound: 1, MaxBytes: minSyncBytes})
		return w.Messages[0].Content.GetBlock() != nil
	}
	require.False(t, isRepeated(), "the request may have crossed the broadcast")
	require.True(t, isRepeated())
}
