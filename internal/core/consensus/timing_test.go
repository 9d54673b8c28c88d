package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/block"
)

// All times in this file are virtual.

func newLoadedNetwork() *testNetwork {
	network := newTestNetwork(13)
	network.hasLoad = true
	network.runFor(time.Second)
	return network
}

func TestHealthyClusterWithStallsHasNoTimeout(t *testing.T) {
	for _, hasLoad := range []bool{true, false} {
		network := newTestNetwork(13)
		network.hasLoad = hasLoad
		for range 600 {
			if node := network.nodes[network.random.IntN(13)]; node.resumeTime < network.now {
				node.resumeTime = network.now + network.drawDuration(100*time.Millisecond, 300*time.Millisecond)
			}
			network.runFor(100 * time.Millisecond)
		}
		require.Zero(t, network.countTimeouts())
		commitCount := len(network.nodes[0].commitTimes)
		t.Logf("load %v: %d commits in 60 s", hasLoad, commitCount)
		require.Greater(t, commitCount, 30)
	}
}

func TestSimultaneousFailuresCostNoTimeout(t *testing.T) {
	for offset := range 13 {
		network := newLoadedNetwork()
		network.runFor(time.Duration(offset) * 20 * time.Millisecond)
		for _, node := range network.nodes[:4] {
			node.resumeTime = time.Hour
		}
		commitCount, longestPause := network.measureCommits(4 * time.Second)
		require.Less(t, longestPause, 100*time.Millisecond)
		require.Greater(t, commitCount, 190)
		require.Zero(t, network.countTimeouts())
	}
}

func TestStallingLeadersAreNotAwaited(t *testing.T) {
	for _, test := range []struct {
		name       string
		delay      time.Duration
		isLate     func(round uint64, author int) bool
		minCommits int
	}{
		{"every block", 950 * time.Millisecond, func(uint64, int) bool { return true }, 950},
		{"leader blocks", 950 * time.Millisecond, func(round uint64, author int) bool { return int(round%13) == author }, 950},
		{"every fifth leader block", 950 * time.Millisecond, func(round uint64, author int) bool { return int(round%65) == author }, 950},
		{"within the grace period", minGracePeriod, func(uint64, int) bool { return true }, 950},
		{"short delay", 100 * time.Millisecond, func(round uint64, author int) bool { return int(round%13) == author }, 900},
	} {
		t.Run(test.name, func(t *testing.T) {
			network := newLoadedNetwork()
			getHonestDelay := network.getDelay
			network.getDelay = func(sender, receiver int, sent *block.Block) time.Duration {
				if sender%3 == 0 && sender < 12 && test.isLate(sent.Round, sent.Author) {
					return test.delay
				}
				return getHonestDelay(sender, receiver, sent)
			}
			initialCount, initialPause := network.measureCommits(10 * time.Second)
			commitCount, longestPause := network.measureCommits(30 * time.Second)
			t.Logf("first 10 s: %d commits, pause %v; next 30 s: %d commits, pause %v", initialCount, initialPause, commitCount, longestPause)
			require.Greater(t, commitCount, test.minCommits)
			require.Less(t, max(initialPause, longestPause), 100*time.Millisecond)
		})
	}
}

func TestBlocksAreDeliveredAfterTwoFurtherRounds(t *testing.T) {
	for _, silentCount := range []int{0, 4} {
		network := newLoadedNetwork()
		for _, node := range network.nodes[:silentCount] {
			node.resumeTime = time.Hour
		}
		network.runFor(200 * time.Millisecond)
		deliveredCount := 0
		network.onDeliver = func(node int, delivered *block.Block) {
			require.Equal(t, delivered.Round+2, network.nodes[node].core.GetHighestRound())
			deliveredCount++
		}
		network.runFor(time.Second)
		require.Greater(t, deliveredCount, 45*9*9)
		require.InDelta(t, 60*silentCount, network.nodes[12].core.GetSkippedSlotCount(), float64(3*silentCount))
	}
}

// Four replicas reach only half of their peers in time, which leaves their slots undecided in every
// round. Their leader slots are 3 rounds apart, so each is the anchor of the one before.
func TestUndecidedSlotsCauseNoBackoff(t *testing.T) {
	network := newLoadedNetwork()
	getHonestDelay := network.getDelay
	const maxLatency = 360 * time.Millisecond
	undeliveredSendTimes := map[block.Reference]time.Duration{}
	network.onDeliver = func(node int, delivered *block.Block) {
		if sendTime, found := undeliveredSendTimes[delivered.Reference]; found && node == 12 {
			require.Less(t, network.now-sendTime, maxLatency)
			delete(undeliveredSendTimes, delivered.Reference)
		}
	}
	network.getDelay = func(sender, receiver int, sent *block.Block) time.Duration {
		if sender == sent.Author && receiver == 12 {
			undeliveredSendTimes[sent.Reference] = network.now
		}
		if sender%3 == 0 && sender < 12 && receiver%2 == 0 {
			return 30 * time.Millisecond
		}
		return getHonestDelay(sender, receiver, sent)
	}
	_, longestPause := network.measureCommits(10 * time.Second)
	for _, sendTime := range undeliveredSendTimes {
		require.Less(t, network.now-sendTime, maxLatency)
	}
	require.Less(t, longestPause, 400*time.Millisecond)
	require.Zero(t, network.countTimeouts())
}

func TestLoadAtMostDoublesTheRoundInterval(t *testing.T) {
	network := newLoadedNetwork()
	for _, test := range []struct{ extraItemCount, expectedCommitCount int }{{busyRoundItemCount / 26, 33}, {busyRoundItemCount, 25}, {0, 49}} {
		network.extraItemCount = test.extraItemCount
		network.runFor(200 * time.Millisecond)
		commitCount, _ := network.measureCommits(time.Second)
		require.InDelta(t, test.expectedCommitCount, commitCount, 1)
	}
}

func TestEquivocatorsDoNotSlowRounds(t *testing.T) {
	for _, isExcluded := range []bool{true, false} {
		for _, maxDelay := range []time.Duration{3 * time.Millisecond, 40 * time.Millisecond} {
			network := newLoadedNetwork()
			network.getDelay = func(int, int, *block.Block) time.Duration { return network.drawDuration(time.Millisecond, maxDelay) }
			healthyCount, _ := network.measureCommits(5 * time.Second)
			for _, equivocator := range []int{0, 3, 6, 9} {
				network.equivocators.Add(equivocator)
				for _, node := range network.nodes {
					node.core.SetExcluded(equivocator, isExcluded)
				}
			}
			commitCount, longestPause := network.measureCommits(5 * time.Second)
			t.Logf("excluded %v, delay up to %v: %d commits, pause %v; healthy %d", isExcluded, maxDelay, commitCount, longestPause, healthyCount)
			require.Greater(t, commitCount, healthyCount*2/5)
			require.Zero(t, network.countTimeouts())
		}
	}
}

func TestBlocksOfEquivocatorAreOrderedUntilItIsExcluded(t *testing.T) {
	network := newTestNetwork(4)
	network.hasLoad = true
	network.equivocators.Add(3)
	network.runFor(10 * time.Second)
	node := network.nodes[0]
	roundCount := int(node.core.GetHighestRound())
	require.Greater(t, roundCount, 300)
	require.Greater(t, node.itemCount, 4*(roundCount-int(node.core.config.GarbageDepth)/2))
}

func TestTimeoutIsMinimalAfterLongOutage(t *testing.T) {
	network := newLoadedNetwork()
	for _, node := range network.nodes[:6] {
		node.resumeTime = network.now + time.Hour
	}
	network.runFor(time.Hour)
	commitCount, longestPause := network.measureCommits(time.Second)
	require.Greater(t, commitCount, 40)
	require.Less(t, longestPause, 100*time.Millisecond)
	for _, node := range network.nodes {
		require.Equal(t, node.core.config.MinQuorumTimeout, node.core.GetLeaderTimeout())
	}
}

func TestTimeoutBacksOffUntilLeadersArrive(t *testing.T) {
	network := newLoadedNetwork()
	getHonestDelay := network.getDelay
	network.getDelay = func(sender, receiver int, sent *block.Block) time.Duration {
		if int(sent.Round%13) == sent.Author {
			return 3 * time.Second
		}
		return getHonestDelay(sender, receiver, sent)
	}
	network.runFor(time.Second)
	commitCount, longestPause := network.measureCommits(2 * time.Minute)
	t.Logf("%d commits, pause %v", commitCount, longestPause)
	require.Positive(t, commitCount)

	network.getDelay = getHonestDelay
	network.runFor(4 * time.Second)
	require.Equal(t, time.Second, network.nodes[0].core.GetLeaderTimeout())
}

func TestTimeoutFollowsNetworkDelay(t *testing.T) {
	network := newLoadedNetwork()
	network.getDelay = func(int, int, *block.Block) time.Duration {
		return network.drawDuration(500*time.Millisecond, 900*time.Millisecond)
	}
	network.runFor(20 * time.Second)
	timeoutCount := network.countTimeouts()
	commitCount, _ := network.measureCommits(time.Minute)
	require.Greater(t, network.nodes[0].core.GetLeaderTimeout(), 2*time.Second)
	require.Equal(t, timeoutCount, network.countTimeouts())
	require.Greater(t, commitCount, 60)
}

func TestIdleClusterWakesForOnePayload(t *testing.T) {
	network := newTestNetwork(13)
	network.runFor(time.Minute)
	require.InDelta(t, 60, network.nodes[0].core.GetHighestRound(), 2)

	var longestLatency time.Duration
	for itemCount := 1; itemCount <= 200; itemCount++ {
		network.runFor(network.drawDuration(0, 1500*time.Millisecond))
		author, startTime := network.random.IntN(13), network.now
		network.nodes[author].hasPayload = true
		network.scheduleEvent(network.now, author, nil)
		for network.nodes[0].itemCount < itemCount {
			network.runFor(time.Millisecond)
		}
		longestLatency = max(longestLatency, network.now-startTime)
	}
	t.Logf("longest latency %v", longestLatency)
	require.Less(t, longestLatency, 70*time.Millisecond)

	round := network.nodes[0].core.GetHighestRound()
	network.runFor(10 * time.Second)
	require.InDelta(t, round+10, network.nodes[0].core.GetHighestRound(), 2)
	require.Zero(t, network.countTimeouts())
}

func BenchmarkRound(b *testing.B) {
	core := New(NewConfig(13, 0), nil)
	core.StartProposing(1, true)
	b.ReportAllocs()
	for now := time.Duration(0); b.Loop(); now += 20 * time.Millisecond {
		proposal, _ := core.NextProposal(now, true)
		for author := range 13 {
			core.AddBlock(now, author, newTestBlock(proposal.Round, author, 0, proposal.Parents))
			core.NextCommit()
			core.NextProposal(now, true)
			core.TakeEffects(now)
		}
	}
}
