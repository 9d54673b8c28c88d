package clustersim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// Five replicas withhold their ballots, so every claim waits for its expiry.
func TestFaultsOfReplicasInTurnPostponeNoExpiry(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	getReplies := func(index int) ballotReplies {
		switch {
		case index >= productionReplicaCount-5:
			return ballotReplies{{claim.Approve, infiniteLatency}}
		case index%3 == 0:
			return ballotReplies{{claim.Deny, time.Second}}
		}
		return approveQuickly(index)
	}
	for name, applyFault := range map[string]func(*timedRun, replicaset.Set){
		"restarts": func(r *timedRun, group replicaset.Set) {
			for index := range group.All() {
				r.restartMachine(r.machines[index], 200*time.Millisecond)
				r.runFor(time.Second)
			}
		},
		"pauses": func(r *timedRun, group replicaset.Set) {
			r.pauseReplicas(group, 8*time.Second)
			r.runFor(9 * time.Second)
		},
		"partitions": func(r *timedRun, group replicaset.Set) {
			r.cutLinks(group, allReplicas&^group)
			r.runFor(8 * time.Second)
			r.healPartition()
			r.runFor(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result, err := runTimed(buildTestOptions(t), 2*time.Millisecond, 0, func(r *timedRun) {
				r.runLoad(lightClaimInterval, 2*time.Second, getReplies)
				r.impaired = allReplicas
				for turn, endTime := 0, r.now+unansweredWaitLimit; r.now < endTime && !r.isEveryClaimCertified(); turn++ {
					applyFault(r, 0b111<<(turn%4*3))
				}
			})
			require.NoError(t, err)
			require.Equal(t, map[claim.Outcome]int{claim.Abort: 4}, result.Outcomes)
			longestWait := max(result.MaxWait, result.MaxUnansweredWait)
			t.Logf("the longest wait is %v", longestWait)
			require.Greater(t, longestWait, buildProductionParameters(0).expiry)
			require.Less(t, longestWait, 23*time.Second)
		})
	}
}

func TestRestartOfAllReplicasKeepsTheDissentOfSlowModels(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	requireOnlyUndisputedOwed(t, func(r *timedRun) {
		r.submitClaimPair(13 * time.Second)
		r.runFor(12 * time.Second)
		r.impaired = allReplicas
		for _, m := range r.machines {
			r.restartMachine(m, time.Second)
		}
		r.runFor(2 * time.Second)
	})
}
