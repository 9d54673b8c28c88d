package replica

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// The requester describes the rounds below its last commit too. Reading those must not use up each refill of the budget.
func TestAnyRemainingBudgetServesNewRounds(t *testing.T) {
	const describedCount = 66
	f := newOrderingFixture(t)
	for round := uint64(50); round <= 150; round += 50 {
		f.completeRounds(round)
	}
	f.orderer.peers.ChargeBytes(0, faultyPeer, peering.ServedBurstBytes-1)
	described := slices.Repeat([]uint64{uint64(peerSet)}, describedCount)
	request := &wire.PeerMessage{Kind: &wire.PeerMessage_SyncRequest{SyncRequest: &wire.SyncRequest{
		FirstRound: 1, LastRound: math.MaxUint64, MaxBytes: initialSyncBytes, CertifiedAuthors: described, HeldAuthors: described,
	}}}
	require.Len(t, f.syncServer.serveRequest(0, faultyPeer, request), (150-describedCount)*(1+peerSet.Count())+1)
	require.Len(t, f.syncServer.serveRequest(0, faultyPeer, request), 1, "a budget in debt serves nothing")
}

func TestAcknowledgedBlocksAreSentOnlyIfTheRequesterHasLostThem(t *testing.T) {
	defer func(previous int) { maxRepeatedBlockBytes = previous }(maxRepeatedBlockBytes)
	maxRepeatedBlockBytes = 0
	f := newOrderingFixture(t)
	f.completeRounds(1)
	countServedBlocks := func(certifiedAuthors, heldAuthors uint64) int {
		w := f.orderer.peers.NewResponseWriter(0, faultyPeer)
		f.syncServer.serveSync(w, &wire.SyncRequest{
			FirstRound: 1, LastRound: math.MaxUint64, MaxBytes: initialSyncBytes, CertifiedAuthors: []uint64{certifiedAuthors}, HeldAuthors: []uint64{heldAuthors},
		})
		return len(slices.DeleteFunc(w.Messages, func(m peering.Message) bool { return m.Content.GetBlock() == nil }))
	}
	require.Zero(t, countServedBlocks(0, 1<<faultyPeer), "the request precedes the acknowledgement")
	require.Equal(t, peerSet.Count()-1, countServedBlocks(uint64(peerSet), 1<<faultyPeer), "the request lists the certificate")
	require.Equal(t, peerSet.Count(), countServedBlocks(0, 0), "the requester has an empty disk")
}
