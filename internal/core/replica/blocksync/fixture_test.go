package blocksync

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/core/replica/blockstore"
	"github.com/lorvane/quorate/internal/core/replica/dag"
	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/core/replica/replicastore"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/memstore"
	"github.com/lorvane/quorate/internal/testutil/replicatest"
)

const faultyPeer = 1

// fixture is the DAG of replica 0, whose peers are connected.
type fixture struct {
	t         *testing.T
	committee *replicatest.Committee
	config    consensus.Config
	peers     peering.Table
	blocks    *blockstore.Store
	dag       *dag.DAG
	fetcher   *Fetcher
	server    *Server

	now          time.Duration
	hasRecovered bool
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, committee: replicatest.NewCommittee(t), config: consensus.NewConfig(replicatest.ReplicaCount, 0)}
	store := &replicastore.FailStop{Store: memstore.New()}
	f.peers = peering.NewTable(0, replicatest.Peers.With(0), 0)
	var err error
	f.blocks, err = blockstore.Open(store, len(f.peers), 0)
	require.NoError(t, err)
	f.dag = dag.New(f.config, f.committee, f.blocks)
	require.NoError(t, f.dag.StartCore(0, &wire.ConsensusPosition{}))
	f.fetcher, f.server = NewFetcher(0, 0, f.committee, f.dag, f.peers), NewServer(0, store, f.committee, f.blocks, f.dag, f.peers)
	for peer := range replicatest.Peers.All() {
		f.peers.SetConnected(peer, true)
		f.fetcher.CancelRequest(peer)
		f.dag.Core.SetConnected(peer, true)
	}
	return f
}

// completeRounds lets the peers complete all rounds up to lastRound without replica 0, which stores and commits them.
func (f *fixture) completeRounds(lastRound uint64) {
	f.committee.SendRounds(f.dag.Core, f.now, lastRound)
	for hasCommit := true; hasCommit; {
		_, hasCommit = f.dag.Core.NextCommit(f.now)
		effects := f.dag.Core.TakeEffects()
		require.NoError(f.t, f.blocks.AddBlocks(effects.Certificates, effects.Blocks))
	}
}

// takeSyncRequests returns the sync requests that are due after elapsed, by peer.
func (f *fixture) takeSyncRequests(elapsed time.Duration) map[int]*wire.SyncRequest {
	f.now += elapsed
	requests := map[int]*wire.SyncRequest{}
	for _, message := range slices.Concat(f.fetcher.ProbeRoundTrips(f.now), f.fetcher.AdvanceState(f.now, f.hasRecovered, true), f.fetcher.ProbeChannels(f.now)) {
		requests[message.Peer] = message.Content.GetSyncRequest()
	}
	return requests
}

// answerProbes sends the probes that are due, answers them after roundTrip, and returns their count.
func (f *fixture) answerProbes(roundTrip time.Duration) int {
	probes := f.fetcher.ProbeRoundTrips(f.now)
	f.now += roundTrip
	for _, probe := range probes {
		f.fetcher.AddResponse(f.now, probe.Peer, &wire.SyncResponse{})
	}
	return len(probes)
}
