package voter

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
)

// newLogNormalFixture has the brief's latencies, times scale.
func newLogNormalFixture(seed uint64, scale float64) *queueFixture {
	f := newQueueFixture(model.CallSettings{}, convertSeconds(8*scale))
	f.random = rand.New(rand.NewPCG(seed, 0))
	f.serveCall = func(Call) (time.Duration, error) {
		return convertSeconds(scale * min(max(0.5, 2*math.Exp(0.6*f.random.NormFloat64())), 8)), nil
	}
	return f
}

func TestFivefoldOverloadOfAServerThatQueuesKeepsItsBallotsInTime(t *testing.T) {
	const meanSeconds, duration = 2.4, 2 * minute
	for _, slotCount := range []int{16, 64} {
		for _, earlierShare := range []float64{0.01, 0.2, 0.7} {
			for seed := range uint64(2) {
				f, capacity := newLogNormalFixture(seed, 1), float64(slotCount)/meanSeconds
				f.queueInSlots(slotCount)
				f.offerLiveLoad(earlierShare*capacity, minute)
				f.runFor(minute)
				earlierCount, name := len(f.ballots), fmt.Sprint(slotCount, " slots, share ", earlierShare, ", seed ", seed)
				require.Zero(t, f.refusedCount, name)
				f.offerLiveLoad(5*capacity, duration)
				f.runFor(duration + 2*minute)
				lateCount := f.countBallots(func(b *ballot) bool { return !b.isCast || b.endTime-b.addTime > 28*second })
				admittedCount := len(f.ballots) - earlierCount
				require.LessOrEqual(t, lateCount, admittedCount/100, name)
				require.Greater(t, float64(admittedCount), 0.9*capacity*duration.Seconds(), name)
			}
		}
	}
}

func TestRiseOfTheLoadOnAnUnlimitedEndpointCausesNoRefusal(t *testing.T) {
	for _, scale := range []float64{1, 3, 7} {
		for _, claimsPerSecond := range []float64{10, 100} {
			for _, earlierRate := range []float64{0.01, 1} {
				for seed := range uint64(3) {
					f, name := newLogNormalFixture(seed, scale), fmt.Sprint("scale ", scale, ", rates ", earlierRate, " and ", claimsPerSecond, ", seed ", seed)
					f.offerLiveLoad(earlierRate, minute)
					f.runFor(minute)
					duration := convertSeconds(8*scale) + 10*second
					f.offerLiveLoad(claimsPerSecond, duration)
					f.runFor(duration)
					require.Zero(t, f.refusedCount+f.countBallots(isDelayed), name)
				}
			}
		}
	}
}

func TestSilenceIsAHangUnlessARiseOfTheLoadExplainsIt(t *testing.T) {
	for name, test := range map[string]struct {
		settings   model.CallSettings
		burstCount int
		// hangDuration is 0 if the silence is no hang.
		hangDuration time.Duration
	}{
		"steady load":    {hangDuration: 16 * second},
		"declared slots": {settings: model.CallSettings{MaxConcurrency: 32}, hangDuration: 29 * second},
		"burst":          {burstCount: 200},
	} {
		f := newLogNormalFixture(1, 1)
		f.SetSettings(test.settings)
		f.offerLiveLoad(8, 2*minute)
		f.runFor(minute)
		require.False(t, f.GetState(f.now).IsHanging, name)
		f.failCalls(never, nil, func(Call) bool { return true })
		for range test.burstCount {
			f.addBallot(Attempt{})
		}
		f.runFor(cmp.Or(test.hangDuration, 29*second))
		require.Equal(t, test.hangDuration > 0, f.GetState(f.now).IsHanging, name)
	}
}

// offerLongerClaims follows a low load of 1 to 2 s with a rise in which only the first shortCount calls stay that short.
func (f *queueFixture) offerLongerClaims(claimsPerSecond float64, shortCount int, minSeconds float64) {
	drawLatency := func(minSeconds, maxSeconds float64) time.Duration {
		return convertSeconds(minSeconds + (maxSeconds-minSeconds)*f.random.Float64())
	}
	f.serveCall = func(Call) (time.Duration, error) { return drawLatency(1, 2), nil }
	f.offerLiveLoad(2, 15*second)
	f.runFor(15 * second)
	lastShortCall := f.callCount + shortCount
	f.addFault(func(Call) (time.Duration, error) {
		if f.callCount <= lastShortCall {
			return 0, nil
		}
		return drawLatency(minSeconds, 8), nil
	})
	f.offerLiveLoad(claimsPerSecond, 18*second)
	f.runFor(30 * second)
}

func TestRiseOfTheLoadWithLongerClaimsCausesNoRefusal(t *testing.T) {
	for _, claimsPerSecond := range []float64{30, 100} {
		for _, minSeconds := range []float64{3, 5, 7} {
			for _, shortCount := range []int{0, 10, 40} {
				for seed := range uint64(3) {
					f := newLogNormalFixture(seed, 1)
					f.offerLongerClaims(claimsPerSecond, shortCount, minSeconds)
					require.Zero(t, f.refusedCount+f.countBallots(isDelayed), "rate %v, minSeconds %v, shortCount %d, seed %d", claimsPerSecond, minSeconds, shortCount, seed)
				}
			}
		}
	}
}

func TestGradualRiseOfTheLagWithoutAQueueCausesNoRefusal(t *testing.T) {
	f := newLogNormalFixture(7, 1)
	f.offerLongerClaims(30, 10, 5)
	knownissue.ExpectFailure(t, "undeclared-limit-delays-claims.md", func(t testing.TB) { require.Zero(t, f.refusedCount) })
}
