package clustersim

import (
	"math/rand/v2"
	"time"

	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/core/timing"
)

// familyCount gives families of 4, 3, 3 and 3 replicas in a committee of 13.
const familyCount = 4

// parameters is the configuration of one run. Snapshot intervals and garbage depths are far
// below production values, so that an outage of seconds needs a state transfer.
type parameters struct {
	replicaCount     int
	byzantineCount   int
	garbageDepth     uint64
	snapshotInterval uint64
	minRoundInterval time.Duration
	leaderTimeout    time.Duration
	expiry           time.Duration
	coldStartWait    time.Duration
	// releaseTimeout is that of every policy; 0 selects the default, which no run reaches.
	releaseTimeout time.Duration

	maxNetworkDelay time.Duration
	maxSyncDelay    time.Duration
	// maxInputDelay is the longest that a stage takes to wake up for an input.
	maxInputDelay time.Duration
	// stallsExecutors lets an executor fall behind its orderer at random.
	stallsExecutors bool
	// releases selects when new items are proposed.
	releases releaseMode
	// bitsPerSecond is the bandwidth of each machine in each direction; 0 is unlimited.
	bitsPerSecond int
	// hasDivergentModel makes the model of replica 0 wrong on every claim.
	hasDivergentModel bool
	// historyCount is the number of claim histories that the client extends concurrently.
	historyCount int

	faultDuration     time.Duration
	meanFaultInterval time.Duration
	// faultMask selects entries of faultKinds. A run with few kinds reaches their rare sequences.
	faultMask uint64
}

type releaseMode int

const (
	immediateReleases releaseMode = iota
	// sharedReleases is the mode of a busy committee, and skewedReleases that of one whose clocks disagree.
	sharedReleases
	skewedReleases
)

// getNextRelease implements replica.Config.GetNextRelease for p.
func (s *simulation) getNextRelease(p *process) timing.Release {
	const interval = timing.ReleaseInterval
	switch s.parameters.releases {
	case sharedReleases:
		return timing.Release{Delay: interval - s.now%interval, Interval: interval}
	case skewedReleases:
		return timing.Release{Delay: interval - (s.now+p.clockOffset)%interval, Interval: interval}
	case immediateReleases:
	}
	return timing.Release{}
}

func drawParameters(random *rand.Rand, replicaCount int) parameters {
	drawMilliseconds := func(choices ...time.Duration) time.Duration {
		return drawElement(random, choices) * time.Millisecond
	}
	if drawn := drawElement(random, []int{4, 4, 4, 4, 4, 7, 7, 7, 13, 13}); replicaCount == 0 {
		replicaCount = drawn
	}
	return parameters{
		replicaCount:      replicaCount,
		byzantineCount:    random.IntN((replicaCount-1)/3 + 1),
		garbageDepth:      drawElement(random, []uint64{4, 6, 10, 20}),
		snapshotInterval:  drawElement(random, []uint64{2, 3, 5, 12}),
		minRoundInterval:  drawMilliseconds(10, 20, 20) * time.Duration(replicaCount),
		leaderTimeout:     drawMilliseconds(20, 60, 300),
		expiry:            drawMilliseconds(2000, 5000),
		coldStartWait:     drawMilliseconds(0, 1000, 3000),
		releaseTimeout:    drawMilliseconds(0, 0, 0, 1000, 6000),
		maxNetworkDelay:   drawMilliseconds(2, 20, 60),
		maxSyncDelay:      drawMilliseconds(1, 10, 40),
		maxInputDelay:     drawMilliseconds(1, 5, 15),
		stallsExecutors:   true,
		bitsPerSecond:     drawElement(random, []int{0, 100e6, 1e9}),
		hasDivergentModel: random.IntN(8) == 0,
		historyCount:      1 + random.IntN(4),
		faultDuration:     drawMilliseconds(8000, 15000, 25000),
		meanFaultInterval: drawMilliseconds(300, 800, 2000),
		faultMask:         random.Uint64() | random.Uint64()&random.Uint64(),
	}
}

// buildProductionParameters returns the parameters of a timed run, which has no faults or clients of its own.
func buildProductionParameters(maxNetworkDelay time.Duration) parameters {
	config := consensus.NewConfig(productionReplicaCount, 0)
	return parameters{
		replicaCount: productionReplicaCount, garbageDepth: config.GarbageDepth, minRoundInterval: config.MinRoundInterval,
		leaderTimeout: config.MinLeaderTimeout, expiry: 20 * time.Second, coldStartWait: 15 * time.Second,
		maxNetworkDelay: maxNetworkDelay, maxSyncDelay: 2 * time.Millisecond, maxInputDelay: time.Millisecond, bitsPerSecond: 1e9,
	}
}

func drawElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

func (s *simulation) drawDuration(lowest, highest time.Duration) time.Duration {
	return lowest + time.Duration(s.random.Int64N(int64(highest-lowest)+1))
}

func (s *simulation) drawChance(probability float64) bool { return s.random.Float64() < probability }
