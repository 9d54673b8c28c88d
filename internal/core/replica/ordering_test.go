package replica

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/memstore"
	"github.com/lorvane/quorate/internal/testutil/replicatest"
)

const peerSet = replicatest.Peers

// orderingFixture is replica 0 with a started DAG, and the keys to play its connected peers.
type orderingFixture struct {
	*Replica
	t         *testing.T
	disk      *memstore.Store
	committee *replicatest.Committee
}

func newOrderingFixture(t *testing.T) orderingFixture {
	disk := memstore.New()
	r, committee := openReplicaOnDisk(t, disk)
	addHistoryReports(r, true)
	runExecutor(t, r)
	for peer := range peerSet.All() {
		r.orderer.SetConnected(peer, true)
	}
	r.orderer.output.Messages = nil
	return orderingFixture{Replica: r, t: t, disk: disk, committee: committee}
}

func addHistoryReports(r *Replica, isStarting bool) {
	for peer := range peerSet.All() {
		r.forkDetector.RecordReport(peer, &wire.HistoryReport{IsStarting: isStarting, LogRoot: make([]byte, 32)}, nil, true)
	}
}

// completeRounds lets the peers complete all rounds up to lastRound without replica 0.
func (f orderingFixture) completeRounds(lastRound uint64) {
	f.receiveRounds(lastRound)
	f.executeAllCommits()
}

func (f orderingFixture) executeAllCommits() {
	for f.takeCommits(); len(f.unexecuted) > 0; f.takeCommits() {
		f.orderer.toExecutor.addWork(f.orderer.buildState(), f.orderer.work, false)
		f.orderer.work = nil
		runExecutor(f.t, f.Replica)
	}
}

// skipRecovery lets the replica sign and vote.
func (f orderingFixture) skipRecovery() {
	addHistoryReports(f.Replica, false)
	f.forkDetector.AdvanceState(f.orderer.now, 0, peerSet)
	require.True(f.t, f.forkDetector.HasCompletedColdStart())
	f.settleRecovery()
	f.recovery.TryBecomeReady(nil)
	runExecutor(f.t, f.Replica)
}

// settleRecovery lets the replica sign.
func (f orderingFixture) settleRecovery() {
	for peer := range peerSet.All() {
		f.recovery.AddReport(0, peer, &wire.RecoveryReport{})
	}
	f.recovery.AdvanceCollection(0, block.EpochRound{})
	f.recovery.RecordCommit(block.EpochRound{Round: math.MaxUint64})
	require.True(f.t, f.recovery.HasRecovered())
}

func (f orderingFixture) receiveRounds(lastRound uint64) {
	f.committee.SendRounds(f.dag.Core, f.orderer.now, lastRound)
}

func (f orderingFixture) serveSyncRequest(request *wire.SyncRequest) []peering.Message {
	return f.syncServer.ServeRequest(0, faultyPeer, &wire.PeerMessage{Kind: &wire.PeerMessage_SyncRequest{SyncRequest: request}})
}

// takeSyncRequests returns the sync requests of the next step by peer.
func (f orderingFixture) takeSyncRequests() map[int]*wire.SyncRequest {
	f.orderer.output.Messages = nil
	f.advanceCatchUp()
	f.orderer.sendMessages(f.catchUp.ProbeChannels(f.orderer.now))
	requests := map[int]*wire.SyncRequest{}
	for _, message := range f.orderer.output.Messages {
		if request := message.Content.GetSyncRequest(); request != nil {
			requests[message.Peer] = request
		}
	}
	return requests
}

func TestItemsOfACollectedBlockAreProposedAgain(t *testing.T) {
	f := newOrderingFixture(t)
	item := wire.Encode(&wire.Item{Kind: &wire.Item_Submissions{Submissions: &wire.SubmissionBatch{Session: 7}}})
	f.proposer.undelivered = []*block.Block{{Reference: block.Reference{Round: 1}, Items: [][]byte{item}}}
	f.completeRounds(f.orderer.config.Consensus.GarbageDepth + 1)
	require.Equal(t, consensus.NoDeadline, f.mempool.GetReleaseTime())
	f.completeRounds(f.orderer.config.Consensus.GarbageDepth + 2)
	require.Equal(t, [][]byte{item}, f.mempool.TakePayload(0, f.orderer.config.Consensus, f.orderer.config.Consensus.BurstCost))
}

func TestProbeResponseCountsWhileTheDAGIsStopped(t *testing.T) {
	const roundTrip = 2 * time.Second
	f := newOrderingFixture(t)
	probes := f.catchUp.ProbeRoundTrips(0)
	core := f.dag.Core
	f.dag.Core = nil
	for _, probe := range append(probes, probes...) {
		f.orderer.Receive(roundTrip, probe.Peer, Inbound{Content: &wire.PeerMessage{Kind: &wire.PeerMessage_SyncResponse{SyncResponse: &wire.SyncResponse{}}}})
	}
	f.dag.Core = core
	require.Len(t, f.catchUp.ProbeRoundTrips(roundTrip), peerSet.Count(), "only a long round trip is measured again")
	for peer := range peerSet.All() {
		f.catchUp.AddResponse(roundTrip+time.Millisecond, peer, &wire.SyncResponse{})
	}
	require.Empty(t, f.catchUp.ProbeRoundTrips(roundTrip+time.Millisecond))
}

// The source has collected the first rounds, and serves them from its store.
func TestSyncSendsEachMissingBlockOnce(t *testing.T) {
	const initialRound, lastRound = 10, 90
	source, f := newOrderingFixture(t), newOrderingFixture(t)
	source.completeRounds(lastRound)
	f.completeRounds(initialRound)
	f.orderer.peers.ReplaceStatus(0, faultyPeer, source.buildStatus().GetStatus())
	blockCount, requestCount := 0, 0
	for request := f.takeSyncRequests()[faultyPeer]; request != nil; request = f.takeSyncRequests()[faultyPeer] {
		requestCount++
		request.MaxBytes = 16 << 10
		for _, response := range source.serveSyncRequest(request) {
			if receiveMessage(f.Replica, response.Content); response.Content.GetBlock() != nil {
				blockCount++
			}
		}
		f.executeAllCommits()
	}
	require.EqualValues(t, lastRound-1, f.dag.Core.GetCommittedRound())
	require.Equal(t, (lastRound-initialRound)*peerSet.Count(), blockCount)
	require.Greater(t, requestCount, 2)
}

// Replica 0 holds the certified block of replica 2, and another version of the block of replica 3.
func TestOneResponseReplacesASubstitutedBlock(t *testing.T) {
	source, f := newOrderingFixture(t), newOrderingFixture(t)
	source.completeRounds(1)
	f.dag.Core.AddBlock(f.orderer.now, 2, f.committee.SignBlock(1, 2))
	f.dag.Core.AddBlock(f.orderer.now, 3, block.Sign(block.Draft{Round: 1, Author: 3, Incarnation: 1}, f.GetMembership(), f.committee.Keys[3]))
	f.orderer.peers.ReplaceStatus(0, faultyPeer, source.buildStatus().GetStatus())
	for _, response := range source.serveSyncRequest(f.takeSyncRequests()[faultyPeer]) {
		require.NotEqual(t, f.committee.SignBlock(1, 2).Encoded, response.Content.GetBlock())
		receiveMessage(f.Replica, response.Content)
	}
	require.Equal(t, peerSet, f.dag.Core.GetAcceptedAuthors(1))
}

// The stored rounds of a restarted replica await execution, and its peers are further ahead.
func TestMissedRoundsAreFetchedDuringAReplay(t *testing.T) {
	f := newOrderingFixture(t)
	f.receiveRounds(10)
	f.orderer.peers.ReplaceStatus(0, faultyPeer, &wire.PeerStatus{HighestRound: 50})
	require.True(t, f.dag.Core.HasCommit())
	require.Positive(t, f.takeSyncRequests()[faultyPeer].GetMaxBytes())
}

func TestRepeatedRequestsStayWithinThePeerBudget(t *testing.T) {
	const minBytesPerRound = 8 << 10
	f := newOrderingFixture(t)
	f.completeRounds(30)
	info, err := f.ledger.SaveSnapshot(f.dag.Core.GetPosition())
	require.NoError(t, err)
	f.orderer.output.Messages = nil
	request := &wire.SyncRequest{FirstRound: 1, LastRound: math.MaxUint64, MaxBytes: math.MaxUint64}
	for range peering.RequestsPerSecond / 2 {
		receiveMessage(f.Replica, &wire.PeerMessage{Kind: &wire.PeerMessage_SyncRequest{SyncRequest: request}})
	}
	roundCount := 0
	for _, message := range f.orderer.output.Messages {
		if message.Content.GetRoundCertificate() != nil {
			roundCount++
		}
	}
	require.LessOrEqual(t, roundCount, peering.ServedBurstBytes/minBytesPerRound)
	require.True(t, f.orderer.output.Messages[len(f.orderer.output.Messages)-1].Content.GetSyncResponse().GetIsTruncated(), "the refusal needs no timeout")

	f.orderer.output.Messages = nil
	chunkRequest := &wire.SnapshotChunkRequest{CommitIndex: info.CommitIndex}
	receiveMessage(f.Replica, &wire.PeerMessage{Kind: &wire.PeerMessage_SnapshotChunkRequest{SnapshotChunkRequest: chunkRequest}})
	require.Empty(t, advanceStage(t, f.server, 0))
	require.True(t, slices.ContainsFunc(advanceStage(t, f.server, peering.TickInterval), func(m peering.Message) bool { return len(m.Content.GetSnapshotChunk().GetData()) > 0 }))
}

func TestQueuedStatusesDoNotEndTheLag(t *testing.T) {
	f := newOrderingFixture(t)
	for peer := range peerSet.All() {
		f.handleStatus(peer, &wire.PeerStatus{HighestRound: 1000})
	}
	for _, now := range []time.Duration{0, 2 * peering.StatusLifetime, 10 * time.Second} {
		f.catchUp.AdvanceState(now, false, true)
	}
	require.True(t, f.buildStatus().GetStatus().NeedsThrottling)
	f.forkDetector.HaltOnCheckpoint(checkpoint.Checkpoint{}, checkpoint.Certified{})
	f.execution.needsOperator = f.executor.buildState().needsOperator
	require.False(t, f.buildStatus().GetStatus().NeedsThrottling, "a halted replica never catches up")
}

func TestRestartedReplicaRequestsNoStoredRound(t *testing.T) {
	const highestRound = 100
	f := newOrderingFixture(t)
	f.completeRounds(highestRound)
	reopened, err := Open(f.orderer.config, f.disk, 0)
	require.NoError(t, err)
	runExecutor(t, reopened)
	request, expected := reopened.dag.Core.BuildSyncRequest(highestRound), slices.Repeat([]uint64{uint64(peerSet)}, highestRound)
	require.Equal(t, expected, request.CertifiedAuthors)
	require.Equal(t, expected, request.HeldAuthors)
}
