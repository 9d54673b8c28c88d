package clustersim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// TestWorkQueueUnderFaults runs a fifth as many seeds as TestSeeds, with faults of the model endpoints beside the others.
func TestWorkQueueUnderFaults(t *testing.T) {
	counts := map[CoveragePoint]int{}
	for seed := *firstSeed; seed <= *firstSeed+*seedCount/5; seed++ {
		options := buildOptions(seed, 4)
		options.HasModelEndpoints = true
		report, err := Run(options)
		require.NoError(t, err, "seed %d", seed)
		for point, count := range report.Counts {
			counts[point] += count
		}
	}
	requireReached(t, counts, CoverageRetriedCall, CoverageOpenCircuit)
}

// The oracle of runTimed assumes that no call fails, so this test reads the log instead.
func TestDenialsThatAnEndpointFaultDelaysForMinutesPreventThePayment(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	const faultDuration, claimCount = 2 * time.Minute, 5
	for fault := range endpointFaultCount {
		options := buildTestOptions(t)
		options.HasModelEndpoints = true
		_, err := runTimed(options, 2*time.Millisecond, 0, func(r *timedRun) {
			for index := range firstFour.All() {
				r.machines[index].endpoint = endpoint{fault, 1, r.now + faultDuration}
			}
			r.runLoad(time.Second, claimCount*time.Second, func(index int) ballotReplies {
				if firstFour.Contains(index) {
					return ballotReplies{{claim.Deny, time.Second}}
				}
				return approveQuickly(index)
			})
			r.runFor(faultDuration + time.Minute)
			require.Len(t, r.claims, claimCount)
			for _, c := range r.claims {
				require.Equal(t, []claim.Hold{claim.AwaitingBallots, claim.LateDissent}, []claim.Hold{c.decision.Hold, c.effective.Hold}, fault)
			}
		})
		require.NoError(t, err, fault)
	}
}

func TestClaimsAwaitTheNextMinuteOfAnExhaustedQuota(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	options := buildTestOptions(t)
	options.HasModelEndpoints = true
	result, err := runTimed(options, 2*time.Millisecond, 0, func(r *timedRun) {
		for _, m := range r.machines {
			m.endpoint = endpoint{failWithRateLimit, 1, r.now + 50*time.Second}
		}
		for range 20 {
			r.submitClaim(approveQuickly)
		}
		r.runFor(50 * time.Second)
	})
	require.NoError(t, err)
	require.Equal(t, map[claim.Outcome]int{claim.SemanticCommit: 20}, result.Outcomes)
}
