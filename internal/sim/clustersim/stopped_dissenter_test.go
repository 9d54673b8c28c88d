package clustersim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// decideDisputedClaim calls applyFault 7 s into a claim that firstFour deny after 8 s.
func decideDisputedClaim(t *testing.T, applyFault func(*timedRun)) map[claim.Outcome]int {
	result, err := runTimed(buildTestOptions(t), 2*time.Millisecond, 0, func(r *timedRun) {
		r.submitClaim(func(index int) ballotReplies {
			if firstFour.Contains(index) {
				return ballotReplies{{claim.Deny, 8 * time.Second}}
			}
			return approveQuickly(index)
		})
		r.runFor(7 * time.Second)
		r.impaired = firstFour
		applyFault(r)
	})
	require.NoError(t, err)
	return result.Outcomes
}

func TestDissentOfStoppedReplicasPreventsTheCommit(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	for name, test := range map[string]struct {
		toleratedDuration, excessiveDuration time.Duration
		stopDissenters                       func(*timedRun, time.Duration)
	}{
		"restart": {2 * time.Second, 6 * time.Second, func(r *timedRun, duration time.Duration) {
			for index := range firstFour.All() {
				r.restartMachine(r.machines[index], duration)
			}
		}},
		"pause": {5 * time.Second, 20 * time.Second, func(r *timedRun, duration time.Duration) { r.pauseReplicas(firstFour, duration) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expected := map[claim.Outcome]int{claim.Abort: 1}
			require.Equal(t, expected, decideDisputedClaim(t, func(r *timedRun) { test.stopDissenters(r, test.toleratedDuration) }))
			outcomes := decideDisputedClaim(t, func(r *timedRun) { test.stopDissenters(r, test.excessiveDuration) })
			knownissue.ExpectFailure(t, "bug-stopped-dissenter-misses-expiry.md", func(t testing.TB) { require.Equal(t, expected, outcomes) })
		})
	}
}

// The timers run for 2 s into a partition that stops ordering. After it, the denials still need the acknowledgements
// of their shards, and the reports of the expiry do not.
func TestPartitionJustBeforeTheExpiryKeepsTheDissent(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	const partitionDuration, dispersalDelay = 6 * time.Second, time.Second
	decideClaim := func(hasPartition bool) map[claim.Outcome]int {
		result, err := runTimed(buildTestOptions(t), 2*time.Millisecond, 0, func(r *timedRun) {
			r.submitClaim(func(index int) ballotReplies {
				if firstFour.Contains(index) {
					return ballotReplies{{claim.Deny, 19 * time.Second}}
				}
				return approveQuickly(index)
			})
			r.runFor(18900 * time.Millisecond)
			if hasPartition {
				r.cutLinks(firstSite, secondSite|thirdSite)
				r.scheduleAfter(partitionDuration, r.healPartition)
				for index := range firstFour.All() {
					r.machines[index].dispersalOutage = dispersalOutage{r.now, r.now + partitionDuration + dispersalDelay}
				}
			}
		})
		require.NoError(t, err)
		return result.Outcomes
	}
	expected := map[claim.Outcome]int{claim.Abort: 1}
	require.Equal(t, expected, decideClaim(false))
	outcomes := decideClaim(true)
	knownissue.ExpectFailure(t, "bug-stopped-dissenter-misses-expiry.md", func(t testing.TB) { require.Equal(t, expected, outcomes) })
}

func TestDissentWithUnacknowledgedShardsPreventsTheCommit(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	decideClaim := func(outageDuration time.Duration) map[claim.Outcome]int {
		return decideDisputedClaim(t, func(r *timedRun) {
			for index := range firstFour.All() {
				r.machines[index].dispersalOutage = dispersalOutage{r.now, r.now + outageDuration}
			}
		})
	}
	expected := map[claim.Outcome]int{claim.Abort: 1}
	require.Equal(t, expected, decideClaim(5*time.Second))
	outcomes := decideClaim(20 * time.Second)
	knownissue.ExpectFailure(t, "bug-stopped-dissenter-misses-expiry.md", func(t testing.TB) { require.Equal(t, expected, outcomes) })
}
