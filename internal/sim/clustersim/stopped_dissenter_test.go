package clustersim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// submitClaimPair submits a claim that firstFour deny after latency, and one that they approve after it. The others approve both.
func (r *timedRun) submitClaimPair(latency time.Duration) {
	for _, verdict := range []claim.Verdict{claim.Deny, claim.Approve} {
		r.submitClaim(func(index int) ballotReplies {
			if firstFour.Contains(index) {
				return ballotReplies{{verdict, latency}}
			}
			return approveQuickly(index)
		})
	}
}

// requireOnlyUndisputedOwed runs script, which submits claim pairs. In the end no disputed claim may be owed or
// waiting, and every other one must be owed.
func requireOnlyUndisputedOwed(t *testing.T, script func(*timedRun)) measurement {
	t.Helper()
	var claims []*timedClaim
	result, err := runTimed(buildTestOptions(t), 2*time.Millisecond, 0, func(r *timedRun) {
		r.impaired = firstFour
		script(r)
		claims = r.claims
	})
	require.NoError(t, err)
	require.NotEmpty(t, claims)
	require.Empty(t, result.listCountingFailures())
	require.Zero(t, result.WaitingCount)
	for index, c := range claims {
		require.True(t, c.isCertified, c.claim.ID)
		require.Equal(t, index%2 == 1, c.isOwed(), "%+v", c.effective)
	}
	return result
}

// silencingFaults keep firstFour from voting for a duration.
var silencingFaults = map[string]func(*timedRun, time.Duration){
	"restart": func(r *timedRun, duration time.Duration) {
		for index := range firstFour.All() {
			r.restartMachine(r.machines[index], duration)
		}
	},
	"wipe": func(r *timedRun, duration time.Duration) {
		for index := range firstFour.All() {
			r.wipeMachine(r.machines[index], duration)
		}
	},
	"pause": func(r *timedRun, duration time.Duration) { r.pauseReplicas(firstFour, duration) },
	"partition": func(r *timedRun, duration time.Duration) {
		r.cutLinks(firstFour, allHonest)
		r.scheduleAfter(duration, r.healPartition)
	},
	"unacknowledged shards": func(r *timedRun, duration time.Duration) {
		for index := range firstFour.All() {
			r.machines[index].dispersalOutage = dispersalOutage{r.now, r.now + duration}
		}
	},
}

// The fault begins 1 s before the first denials, and further claims arrive until it ends.
func TestDissentOfSilencedReplicasPreventsThePayment(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	for name, applyFault := range silencingFaults {
		for _, duration := range []time.Duration{6 * time.Second, 2 * time.Minute} {
			t.Run(fmt.Sprintf("%s, %v", name, duration), func(t *testing.T) {
				t.Parallel()
				result := requireOnlyUndisputedOwed(t, func(r *timedRun) {
					r.submitClaimPair(maxModelLatency)
					r.runFor(maxModelLatency - time.Second)
					applyFault(r, duration)
					for range 6 {
						r.submitClaimPair(maxModelLatency)
						r.runFor(duration / 6)
					}
				})
				require.Positive(t, result.DisputedCommitCount)
				require.Less(t, result.MaxWait, answerWindow+500*time.Millisecond)
			})
		}
	}
}

// The timers run for 2 s into a partition that stops ordering. After it, the denials still need the acknowledgements
// of their shards, and the reports of the expiry do not.
func TestPartitionJustBeforeTheExpiryKeepsTheDissent(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	const partitionDuration, dispersalDelay = 6 * time.Second, time.Second
	requireOnlyUndisputedOwed(t, func(r *timedRun) {
		r.submitClaimPair(19 * time.Second)
		r.runFor(18900 * time.Millisecond)
		r.cutLinks(firstSite, secondSite|thirdSite)
		r.scheduleAfter(partitionDuration, r.healPartition)
		silencingFaults["unacknowledged shards"](r, partitionDuration+dispersalDelay)
	})
}
