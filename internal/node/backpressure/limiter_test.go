package backpressure

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
)

const (
	step                    = 10 * time.Millisecond
	defaultConsensusLatency = 100 * time.Millisecond
)

// workload describes a node in simulated time: a model with a log-normal latency, followed by one
// queue that executes capacity votes per second.
type workload struct {
	capacity, arrivalRate   func(now time.Duration) float64
	medianLatency, duration time.Duration
	// Zero selects defaultConsensusLatency, and replies of 20 KB.
	consensusLatency time.Duration
	replyBytes       int
	// Votes are counted from measureFrom.
	measureFrom   time.Duration
	isAfterOutage bool
}

type outcome struct {
	refusedCount   int
	votesPerSecond float64
	// admittedCounts has an element for each second.
	admittedCounts []int
	// maxDelay covers the whole run, and finalDelay is the vote delay at its end.
	maxDelay, finalDelay time.Duration
	isSaturated          bool
}

func newConstant(value float64) func(time.Duration) float64 {
	return func(time.Duration) float64 { return value }
}

func (w workload) simulateLoad() (result outcome) {
	var (
		limiter                   Limiter
		random                    = rand.New(rand.NewPCG(1, 2))
		latenciesByReplyTime      = map[time.Duration][]time.Duration{}
		replyTimes                []time.Duration
		executedCount, unadmitted int
		arrivals, budget          float64
	)
	result.admittedCounts = make([]int, w.duration/time.Second)
	if w.isAfterOutage {
		limiter.SuspendColdStartLimit(0)
	}
	for now := step; now < w.duration; now += step {
		headroom := min(limiter.GetHeadroom(), limiter.GetProvenHeadroom())
		for arrivals += w.arrivalRate(now) * step.Seconds(); arrivals >= 1; arrivals-- {
			if unadmitted < headroom {
				unadmitted++
			} else {
				result.refusedCount++
			}
		}
		for ; unadmitted > 0 && w.capacity(now) > 0; unadmitted-- {
			latency := time.Duration(float64(w.medianLatency)*math.Exp(0.6*random.NormFloat64())).Truncate(step) + step
			latenciesByReplyTime[now+latency] = append(latenciesByReplyTime[now+latency], latency)
			limiter.StartCall()
			result.admittedCounts[now/time.Second]++
		}
		for _, latency := range latenciesByReplyTime[now] {
			var subject claim.Digest
			binary.BigEndian.PutUint64(subject[:], uint64(len(replyTimes)))
			limiter.FinishCall(now, latency, cmp.Or(w.replyBytes, 20_000), subject)
			replyTimes = append(replyTimes, now)
		}
		delete(latenciesByReplyTime, now)
		readyCount, _ := slices.BinarySearch(replyTimes, now-cmp.Or(w.consensusLatency, defaultConsensusLatency))
		budget = math.Mod(budget, 1) + w.capacity(now)*step.Seconds()
		count := min(int(budget), readyCount-executedCount)
		executedCount += count
		if now >= w.measureFrom {
			result.votesPerSecond += float64(count) / (w.duration - w.measureFrom).Seconds()
		}
		limiter.Update(now, func(subject claim.Digest) bool { return int(binary.BigEndian.Uint64(subject[:])) >= executedCount })
		result.finalDelay = limiter.GetVoteDelay()
		result.maxDelay = max(result.maxDelay, result.finalDelay)
	}
	_, result.isSaturated = limiter.GetCongestion()
	return result
}

// At these capacities, minLimit alone would admit 30 s to 100 s of work.
func TestSlowNodeAdmitsOnlyWhatItCanFinish(t *testing.T) {
	for _, capacity := range []float64{30, 100} {
		load := workload{
			capacity: newConstant(capacity), arrivalRate: newConstant(3 * capacity),
			medianLatency: 2 * time.Second, measureFrom: 5 * time.Second, duration: time.Minute,
		}
		result := load.simulateLoad()
		require.Greater(t, result.votesPerSecond, 0.95*capacity)
		require.Less(t, result.maxDelay, 15*time.Second)
		require.True(t, result.isSaturated)
		load.arrivalRate = newConstant(capacity / 2)
		require.False(t, load.simulateLoad().isSaturated)
	}
}

func TestBurstOnAVerySlowNodeDisplacesOnlyLaterClaims(t *testing.T) {
	result := workload{
		arrivalRate: func(now time.Duration) float64 {
			if now == 20*time.Second {
				return 2000 / step.Seconds()
			}
			return 11
		},
		capacity: newConstant(100), medianLatency: 2 * time.Second, duration: 70 * time.Second,
	}.simulateLoad()
	require.GreaterOrEqual(t, result.admittedCounts[20], 2000)
	require.InDelta(t, 80, result.refusedCount, 20, "claims are refused while they would queue for over maxQueueingTime")
}

func TestOverloadKeepsGoodputAndBoundsDelay(t *testing.T) {
	for _, capacity := range []float64{300, 1000, 2500, 5000} {
		t.Run(fmt.Sprint(capacity), func(t *testing.T) {
			result := workload{
				capacity: newConstant(capacity), arrivalRate: newConstant(5 * capacity),
				medianLatency: 2 * time.Second, measureFrom: 5 * time.Second, duration: time.Minute,
			}.simulateLoad()
			require.Positive(t, result.refusedCount)
			require.Greater(t, result.votesPerSecond, 0.95*capacity)
			require.Less(t, result.maxDelay, 12*time.Second)
			// On a slow machine the floor sets the delay: its work, less the time inside the model.
			floorDelay := time.Duration(minLimit/capacity*float64(time.Second)) - 2*time.Second
			require.Less(t, result.finalDelay, max(queueingAllowance+time.Second, floorDelay))
		})
	}
}

// A busy node executes votes in bursts, at twice its mean rate while a queue drains.
func TestAdmissionRateDoesNotOscillateInOverload(t *testing.T) {
	const meanCapacity = 3000
	result := workload{
		capacity:    func(now time.Duration) float64 { return float64(2 * meanCapacity * (now / time.Second % 2)) },
		arrivalRate: newConstant(5 * meanCapacity), consensusLatency: time.Second,
		medianLatency: 2 * time.Second, measureFrom: 10 * time.Second, duration: 40 * time.Second,
	}.simulateLoad()
	require.Greater(t, result.votesPerSecond, 0.8*meanCapacity)
	require.Less(t, slices.Max(result.admittedCounts[2:]), 5*meanCapacity/2, "admissions per second: %v", result.admittedCounts)
}

func TestBacklogAfterAnOutageIsAdmittedAtTheVoteRate(t *testing.T) {
	simulateBacklog := func(claimCount float64, isAfterOutage bool) outcome {
		return workload{
			arrivalRate: func(now time.Duration) float64 {
				if now <= time.Second {
					return claimCount
				}
				return 11
			},
			capacity: newConstant(600), medianLatency: 2 * time.Second, duration: 40 * time.Second, isAfterOutage: isAfterOutage,
		}.simulateLoad()
	}
	require.Greater(t, simulateBacklog(20_000, false).maxDelay, 10*time.Second)
	require.Less(t, simulateBacklog(20_000, true).maxDelay, queueingAllowance)
	require.Zero(t, simulateBacklog(2000, true).refusedCount)
}

func TestLimitFollowsAChangeOfCapacity(t *testing.T) {
	for _, capacities := range [][2]float64{{500, 4000}, {4000, 500}} {
		result := workload{
			capacity:      func(now time.Duration) float64 { return capacities[min(1, now/(30*time.Second))] },
			arrivalRate:   newConstant(6000),
			medianLatency: 2 * time.Second, measureFrom: time.Minute, duration: 90 * time.Second,
		}.simulateLoad()
		require.Greater(t, result.votesPerSecond, 0.95*capacities[1])
		require.Less(t, result.finalDelay, 4*time.Second)
	}
}

func TestLoadWithinCapacityIsNeverRefused(t *testing.T) {
	newBurst := func(now time.Duration) float64 {
		if now == 20*time.Second {
			return 2000 / step.Seconds()
		}
		return 11
	}
	newPartition := func(now time.Duration) float64 {
		if now > 10*time.Second && now < 50*time.Second {
			return 0
		}
		return 300
	}
	// The queue of each stall drains before the next one.
	newStalls := func(now time.Duration) float64 {
		if now%(10*time.Second) > 8500*time.Millisecond {
			return 0
		}
		return 5200
	}
	for name, load := range map[string]workload{
		"cold start near capacity":      {capacity: newConstant(5000), arrivalRate: newConstant(4800), medianLatency: 2 * time.Second},
		"cold start with short replies": {capacity: newConstant(10_500), arrivalRate: newConstant(10_000), medianLatency: 2 * time.Second, replyBytes: 200, consensusLatency: 800 * time.Millisecond},
		"cold start with slow rounds":   {capacity: newConstant(4200), arrivalRate: newConstant(4000), medianLatency: 2 * time.Second, consensusLatency: 800 * time.Millisecond},
		"stalls near capacity":          {capacity: newStalls, arrivalRate: newConstant(4000), medianLatency: 2 * time.Second, consensusLatency: 500 * time.Millisecond},
		"slow models":                   {capacity: newConstant(5000), arrivalRate: newConstant(1500), medianLatency: 8 * time.Second},
		"burst on a slow machine":       {capacity: newConstant(200), arrivalRate: newBurst, medianLatency: 2 * time.Second},
		"partition":                     {capacity: newPartition, arrivalRate: newConstant(50), medianLatency: 2 * time.Second},
	} {
		load.duration = 70 * time.Second
		t.Run(name, func(t *testing.T) { require.Zero(t, load.simulateLoad().refusedCount) })
	}
}
