package replica

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/memstore"
	"github.com/lorvane/quorate/internal/sim/simkeys"
)

const peerSet replicaset.Set = 0b1110

// orderingFixture is replica 0 with a started DAG, and the keys to play its connected peers.
type orderingFixture struct {
	*Replica
	t         *testing.T
	disk      *memstore.Store
	committee *simkeys.Committee
	// peerItems is the payload of the blocks that signBlock returns.
	peerItems [][]byte
}

func newOrderingFixture(t *testing.T) orderingFixture {
	disk := memstore.New()
	r, committee := openReplicaOnDisk(t, disk)
	r.forkDetector.coldStart.reportedPeers = peerSet
	runExecutor(t, r)
	for peer := range peerSet.All() {
		r.orderer.SetConnected(peer, true)
	}
	r.orderer.output.Messages = nil
	return orderingFixture{Replica: r, t: t, disk: disk, committee: committee}
}

func (f orderingFixture) signBlock(round uint64, author int) *block.Block {
	draft := block.Draft{Round: round, Author: author, Parents: []replicaset.Set{peerSet}[:min(round-1, 1)], Items: f.peerItems}
	return block.Sign(draft, f.GetMembership(), f.committee.Keys[author])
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
	f.forkDetector.coldStart.state = coldStartComplete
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
	for round := f.dag.Core.GetQuorumRound() + 1; round <= lastRound; round++ {
		var digests []byte
		for author := range peerSet.All() {
			signed := f.signBlock(round, author)
			digests = append(digests, signed.Digest[:]...)
			f.dag.Core.AddBlock(f.orderer.now, author, signed)
		}
		for signer := range peerSet.All() {
			acknowledgement := &block.Acknowledgement{Round: round, Signer: signer, Authors: peerSet, Digests: digests}
			acknowledgement.Sign(f.GetMembership(), f.committee.Keys[signer])
			f.dag.Core.AddAcknowledgement(f.orderer.now, acknowledgement)
		}
	}
}

// takeSyncRequests returns the sync requests of the next step by peer.
func (f orderingFixture) takeSyncRequests(elapsed time.Duration) map[int]*wire.SyncRequest {
	f.orderer.now, f.orderer.output.Messages = f.orderer.now+elapsed, nil
	f.advanceCatchUp()
	f.orderer.sendMessages(f.catchUp.probeChannels(f.orderer.now))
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

func TestUnansweredRequestDelaysNoOtherAndIsNotRepeated(t *testing.T) {
	f := newOrderingFixture(t)
	f.settleRecovery()
	f.dag.Core.AddBlock(f.orderer.now, faultyPeer, f.signBlock(2, faultyPeer))
	first := f.takeSyncRequests(timing.FetchDelay)[faultyPeer]
	require.Positive(t, first.GetMaxBytes())

	f.dag.Core.AddBlock(f.orderer.now, 2, f.signBlock(2, 2))
	requests := f.takeSyncRequests(timing.FetchDelay)
	require.Len(t, requests, 1)
	require.Positive(t, requests[2].GetMaxBytes())

	require.Zero(t, f.takeSyncRequests(syncTimeout)[faultyPeer].MaxBytes, "an overdue response causes only a probe")
	f.catchUp.channels[faultyPeer].recordResponse(f.orderer.now, &wire.SyncResponse{RequestNumber: first.RequestNumber}, 0, 0, syncTimeout)
	require.Positive(t, f.takeSyncRequests(0)[faultyPeer].GetMaxBytes(), "the answer to the probe shows a loss")
}

func TestResponseSizeAllowsOnlyForTheInitialRoundTripOfAnHonestPeer(t *testing.T) {
	const roundTrip = 3 * time.Second
	for name, test := range map[string]struct {
		distantPeers  replicaset.Set
		responseTime  time.Duration
		expectedBytes uint64
	}{
		"long round trip":         {peerSet, roundTrip, 4 * initialSyncBytes},
		"long and slow link":      {peerSet, roundTrip + time.Second, initialSyncBytes / 2},
		"queue after the probe":   {0, roundTrip, initialSyncBytes / 2},
		"one peer delays a probe": {1 << faultyPeer, roundTrip, initialSyncBytes / 2},
	} {
		f := newOrderingFixture(t)
		require.Len(t, f.catchUp.probeRoundTrips(0), peerSet.Count(), name)
		for peer := range (peerSet &^ test.distantPeers).All() {
			f.catchUp.addResponse(time.Millisecond, peer, &wire.SyncResponse{})
		}
		for peer := range peerSet.All() {
			f.catchUp.addResponse(roundTrip, peer, &wire.SyncResponse{})
		}
		request := f.catchUp.requestSync(roundTrip, faultyPeer, math.MaxUint64).Content.GetSyncRequest()
		f.catchUp.countReceivedBytes(faultyPeer, initialSyncBytes)
		f.catchUp.addResponse(roundTrip+test.responseTime, faultyPeer, &wire.SyncResponse{RequestNumber: request.RequestNumber})
		require.Equal(t, test.expectedBytes, f.catchUp.channels[faultyPeer].maxBytes, name)
	}
}

// answerProbes sends the probes that are due, answers them after roundTrip, and returns their count.
func (f orderingFixture) answerProbes(roundTrip time.Duration) int {
	probes := f.catchUp.probeRoundTrips(f.orderer.now)
	f.orderer.now += roundTrip
	for _, probe := range probes {
		f.catchUp.addResponse(f.orderer.now, probe.Peer, &wire.SyncResponse{})
	}
	return len(probes)
}

// A queue has delayed the probes. Duplicates of the larger responses would keep the link congested.
func TestResponseThatKeepsItsSizeCausesNoDuplicateRequest(t *testing.T) {
	const queueDelay = time.Second
	for responseTime := syncTimeout / 4; responseTime < 4*queueDelay; responseTime += syncTimeout / 2 {
		f := newOrderingFixture(t)
		f.answerProbes(queueDelay)
		requestRounds := func() []peering.Message {
			for peer := range peerSet.All() {
				f.orderer.peers.ReplaceStatus(f.orderer.now, peer, &wire.PeerStatus{HighestRound: 100})
			}
			return f.catchUp.requestFromNextPeer(f.orderer.now, true)
		}
		first := requestRounds()[0]
		f.orderer.now += responseTime
		hasDuplicate := len(requestRounds()) > 0
		f.catchUp.addResponse(f.orderer.now, first.Peer, &wire.SyncResponse{RequestNumber: first.Content.GetSyncRequest().RequestNumber})
		require.Equal(t, f.catchUp.channels[first.Peer].maxBytes < initialSyncBytes, hasDuplicate, responseTime)
		require.Equal(t, responseTime > queueDelay+syncTimeout, hasDuplicate, responseTime)
	}
}

func TestProbesDistinguishAQueueFromALongRoundTrip(t *testing.T) {
	const second = time.Second
	f := newOrderingFixture(t)
	for index, step := range []struct{ roundTrip, expectedLong, expectedStable time.Duration }{
		{2 * second, 2 * second, 0},
		{3 * second, 2 * second, 0},
		{2 * second, 2 * second, 0},
		{2*second + time.Millisecond, 2 * second, 2 * second},
		{3 * second, 2 * second, 2 * second},
		{second, second, 0},
		{second, second, 0},
		{time.Millisecond, 0, 0},
	} {
		require.Equal(t, peerSet.Count(), f.answerProbes(step.roundTrip), index)
		require.Equal(t, step.expectedLong, f.catchUp.longRoundTrip, index)
		require.Equal(t, syncTimeout+step.expectedLong-step.expectedStable, f.catchUp.getResponseTimeout(), index)
	}
	require.Zero(t, f.answerProbes(0))
}

func TestProbeResponseCountsWhileTheDAGIsStopped(t *testing.T) {
	const roundTrip = 2 * time.Second
	f := newOrderingFixture(t)
	probes := f.catchUp.probeRoundTrips(0)
	core := f.dag.Core
	f.dag.Core = nil
	for _, probe := range append(probes, probes...) {
		f.orderer.Receive(roundTrip, probe.Peer, Inbound{Content: &wire.PeerMessage{Kind: &wire.PeerMessage_SyncResponse{SyncResponse: &wire.SyncResponse{}}}})
	}
	f.dag.Core = core
	require.Equal(t, roundTrip, f.catchUp.longRoundTrip)
	require.Equal(t, peerSet.Count(), f.answerProbes(time.Millisecond))
	require.Zero(t, f.catchUp.longRoundTrip)
}

// The source has collected the first rounds, and serves them from its store.
func TestSyncSendsEachMissingBlockOnce(t *testing.T) {
	const initialRound, lastRound = 10, 90
	source, f := newOrderingFixture(t), newOrderingFixture(t)
	source.completeRounds(lastRound)
	f.completeRounds(initialRound)
	f.orderer.peers.ReplaceStatus(0, faultyPeer, source.buildStatus().GetStatus())
	blockCount, requestCount := 0, 0
	for request := f.takeSyncRequests(0)[faultyPeer]; request != nil; request = f.takeSyncRequests(0)[faultyPeer] {
		requestCount++
		request.MaxBytes = minSyncBytes
		w := source.orderer.peers.NewResponseWriter(0, faultyPeer)
		source.syncServer.serveSync(w, request)
		for _, response := range w.Messages {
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
	f.dag.Core.AddBlock(f.orderer.now, 2, f.signBlock(1, 2))
	f.dag.Core.AddBlock(f.orderer.now, 3, block.Sign(block.Draft{Round: 1, Author: 3, Incarnation: 1}, f.GetMembership(), f.committee.Keys[3]))
	f.orderer.peers.ReplaceStatus(0, faultyPeer, source.buildStatus().GetStatus())
	w := source.orderer.peers.NewResponseWriter(0, faultyPeer)
	source.syncServer.serveSync(w, f.takeSyncRequests(0)[faultyPeer])
	for _, response := range w.Messages {
		require.NotEqual(t, f.signBlock(1, 2).Encoded, response.Content.GetBlock())
		receiveMessage(f.Replica, response.Content)
	}
	require.Equal(t, peerSet, f.dag.Core.GetAcceptedAuthors(1))
}

func TestOnlyNewRoundsAreServedBeyondTheBudgetForRepetitions(t *testing.T) {
	f := newOrderingFixture(t)
	countServedBlocks := func(firstRound uint64) int {
		w := f.orderer.peers.NewResponseWriter(f.orderer.now, faultyPeer)
		f.syncServer.serveSync(w, &wire.SyncRequest{FirstRound: firstRound, LastRound: math.MaxUint64, MaxBytes: math.MaxUint64})
		return len(slices.DeleteFunc(w.Messages, func(m peering.Message) bool { return m.Content.GetBlock() == nil }))
	}
	f.completeRounds(10)
	require.True(t, f.syncServer.served[faultyPeer].repeatBudget.AllowN(peering.ToLimiterTime(f.orderer.now), repeatedBurstBytes))
	require.Equal(t, 30, countServedBlocks(1))
	require.Zero(t, countServedBlocks(1))
	f.completeRounds(12)
	require.Equal(t, 6, countServedBlocks(11))
	f.orderer.now += time.Second
	require.Equal(t, 36, countServedBlocks(1))
}

// The stored rounds of a restarted replica await execution, and its peers are further ahead.
func TestMissedRoundsAreFetchedDuringAReplay(t *testing.T) {
	f := newOrderingFixture(t)
	f.receiveRounds(10)
	f.orderer.peers.ReplaceStatus(0, faultyPeer, &wire.PeerStatus{HighestRound: 50})
	require.True(t, f.dag.Core.HasCommit())
	require.Positive(t, f.takeSyncRequests(0)[faultyPeer].GetMaxBytes())
}

func TestOnlyAFullAndFastResponseRaisesTheLimitOfEveryPeer(t *testing.T) {
	for _, test := range []struct {
		byteCount     int
		elapsed       time.Duration
		expectedLimit uint64
	}{{initialSyncBytes, timing.MaxRoundTrip, maxSyncBytes}, {100, 0, initialSyncBytes}, {initialSyncBytes, syncTimeout, initialSyncBytes}} {
		c := newOrderingFixture(t).catchUp
		request := c.requestSync(0, 1, math.MaxUint64).Content.GetSyncRequest()
		c.countReceivedBytes(1, test.byteCount)
		c.addResponse(test.elapsed, 1, &wire.SyncResponse{RequestNumber: request.RequestNumber, IsTruncated: true})
		require.Equal(t, test.expectedLimit, c.requestSync(test.elapsed, 2, math.MaxUint64).Content.GetSyncRequest().MaxBytes)
	}
}

func TestRepeatedRequestsStayWithinThePeerBudget(t *testing.T) {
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
	require.LessOrEqual(t, roundCount, peering.ServedBurstBytes/roundReadBytes)
	require.True(t, f.orderer.output.Messages[len(f.orderer.output.Messages)-1].Content.GetSyncResponse().GetIsTruncated(), "the refusal needs no timeout")

	f.orderer.output.Messages = nil
	chunkRequest := &wire.SnapshotChunkRequest{CommitIndex: info.CommitIndex}
	receiveMessage(f.Replica, &wire.PeerMessage{Kind: &wire.PeerMessage_SnapshotChunkRequest{SnapshotChunkRequest: chunkRequest}})
	require.Empty(t, advanceStage(t, f.server, 0))
	require.True(t, slices.ContainsFunc(advanceStage(t, f.server, peering.TickInterval), func(m peering.Message) bool { return len(m.Content.GetSnapshotChunk().GetData()) > 0 }))
}

func TestOwnBlockIsRepeatedOnlyAfterItMustHaveArrived(t *testing.T) {
	f := newOrderingFixture(t)
	f.dag.Core.AddBlock(f.orderer.now, f.orderer.self, f.signBlock(1, f.orderer.self))
	isRepeated := func() bool {
		w := f.orderer.peers.NewResponseWriter(0, faultyPeer)
		f.syncServer.serveSync(w, &wire.SyncRequest{FirstRound: 1, LastRound: 1, MaxBytes: minSyncBytes})
		return w.Messages[0].Content.GetBlock() != nil
	}
	require.False(t, isRepeated(), "the request may have crossed the broadcast")
	require.True(t, isRepeated())
}

// Replica 3 withholds its blocks. The second block of replica 1 arrives before the response for its first.
func TestPipelinedRequestBringsWithheldBlocksOnce(t *testing.T) {
	source, f := newOrderingFixture(t), newOrderingFixture(t)
	f.settleRecovery()
	source.peerItems = [][]byte{make([]byte, initialSyncBytes)}
	f.peerItems = source.peerItems
	source.completeRounds(2)
	w := source.orderer.peers.NewResponseWriter(0, f.syncServer.self)
	for round := uint64(1); round <= 3; round++ {
		for _, author := range []int{1, 2} {
			f.dag.Core.AddBlock(f.orderer.now, author, f.signBlock(round, author))
		}
		if request := f.takeSyncRequests(timing.FetchDelay)[1]; round > 1 {
			require.Equal(t, round == 3, request.IsPipelined)
			source.syncServer.serveSync(w, request)
		}
		require.Empty(t, f.takeSyncRequests(timing.FetchDelay))
	}
	require.Len(t, slices.DeleteFunc(w.Messages, func(m peering.Message) bool { return m.Content.GetBlock() == nil }), 2)
}

// timing.MaxPropagation needs a replica to keep following, and one response to suffice.
func TestFetchLimitsCoverOnePropagation(t *testing.T) {
	config := newOrderingFixture(t).orderer.config.Consensus
	lagRounds := uint64(timing.MaxPropagation/(config.MinRoundInterval/2)) + 1
	require.Less(t, lagRounds, min(maxLagRounds, config.GarbageDepth/4))
	require.Less(t, int(time.Second/timing.FetchDelay), peering.RequestsPerSecond)
	// A certificate needs five of the nine honest replicas, so four authors can each use 9/5 of a ceiling.
	ceilingBytes := float64(config.CeilingBurstCost)*5/4 + float64(config.CeilingCostPerSecond)*timing.MaxPropagation.Seconds()
	require.Less(t, 4*ceilingBytes*9/5, float64(maxSyncResponseBytes))
}

func TestOnlyArrivalsOnACongestedLinkDeferAStall(t *testing.T) {
	for name, test := range map[string]struct {
		isCongested                      bool
		arrivalDuration, expectedTimeout time.Duration
	}{
		"timely link":       {false, time.Minute, syncTimeout},
		"no arrivals":       {true, 0, syncTimeout},
		"arrivals end":      {true, time.Second, time.Second + syncTimeout},
		"arrivals continue": {true, time.Minute, maxStallTimeout},
	} {
		c := newOrderingFixture(t).catchUp
		startTime := c.dag.Core.GetRoundStartTime()
		for peer := range peerSet.All() {
			if test.isCongested {
				c.channels[peer].lateUntil = startTime + time.Second
			}
		}
		for elapsed := time.Duration(0); elapsed <= test.expectedTimeout; elapsed += timing.FetchDelay {
			if elapsed <= test.arrivalDuration {
				c.countReceivedBytes(faultyPeer, 1)
			}
			c.advanceState(startTime+elapsed, true, true)
			require.Equal(t, elapsed == test.expectedTimeout, c.state == catchUpStalled, "%s after %v", name, elapsed)
		}
	}
}

// Byzantine authors can make every peer send megabytes, which must not slow the next fetches.
func TestOnlySlowResponsesOfFewBytesShowCongestion(t *testing.T) {
	const elapsed = 300 * time.Millisecond
	for byteCount, expectsCongestion := range map[int]bool{30 << 10: true, 3 << 20: false} {
		c := newOrderingFixture(t).catchUp
		for peer := range peerSet.All() {
			c.requestSync(0, peer, 1)
			c.countReceivedBytes(peer, byteCount)
			c.addResponse(elapsed, peer, &wire.SyncResponse{RequestNumber: 1})
		}
		require.Equal(t, expectsCongestion, c.isCongested(elapsed))
	}
}

func TestResponseGrowsThroughASlowStart(t *testing.T) {
	const roundTrip = 3 * time.Second
	for roundTripCount, expectedBytes := range map[time.Duration]uint64{2: 9 * initialSyncBytes / 4, 5: initialSyncBytes, 6: initialSyncBytes / 2} {
		f := newOrderingFixture(t)
		for range 1 + stableProbeCount {
			f.answerProbes(roundTrip)
		}
		request := f.catchUp.requestSync(f.orderer.now, faultyPeer, math.MaxUint64).Content.GetSyncRequest()
		f.catchUp.countReceivedBytes(faultyPeer, initialSyncBytes)
		f.catchUp.addResponse(f.orderer.now+roundTripCount*roundTrip, faultyPeer, &wire.SyncResponse{RequestNumber: request.RequestNumber})
		require.InEpsilon(t, expectedBytes, f.catchUp.channels[faultyPeer].maxBytes, 0.1, "%d round trips", roundTripCount)
	}
}

func TestQueuedStatusesDoNotEndTheLag(t *testing.T) {
	f := newOrderingFixture(t)
	for peer := range peerSet.All() {
		f.handleStatus(peer, &wire.PeerStatus{HighestRound: 1000})
	}
	for _, now := range []time.Duration{0, 2 * peering.StatusLifetime, lagPeriod} {
		f.catchUp.advanceState(now, false, true)
	}
	require.True(t, f.buildStatus().GetStatus().NeedsThrottling)
	f.forkDetector.haltOnConflict(&Conflict{})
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
