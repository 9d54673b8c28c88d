package clustersim

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// burstWaitLimit leaves 2 s of the promised 30 s.
const burstWaitLimit = unansweredWaitLimit - 2*time.Second

// submitBurstThroughAdmissionQueue submits 2,000 claims that arrive at once, and removes those that the admission queue rejects.
// The hosts have capacity for admissionsPerSecond, so that every wait in the queue up to its timeout occurs.
func (r *timedRun) submitBurstThroughAdmissionQueue(getReplies func(index int) ballotReplies) {
	const admissionsPerSecond, sendQueueTimeout = 150, 2 * time.Second
	arrivalTime, firstIndex := r.now, len(r.claims)
	r.getAdmissionLimit = func() int { return firstIndex + int((r.now-arrivalTime)*admissionsPerSecond/time.Second) }
	r.client.narrative = strings.Repeat("x", 1000)
	isOrdered := func() bool { return !slices.ContainsFunc(r.claims, func(c *timedClaim) bool { return !c.isOrdered }) }
	// A gateway's send window grows with each ordered part. This one refuses nothing at sendQueueTimeout, and sends the rest.
	for _, claimCount := range []int{200, 600, 1200} {
		r.runUntil(func() bool { return len(r.claims) == firstIndex || isOrdered() }, pollInterval, arrivalTime+sendQueueTimeout-r.now)
		for range claimCount {
			r.submitClaim(getReplies)
			r.claims[len(r.claims)-1].submitTime = arrivalTime
		}
	}
	r.runFor(r.parameters.expiry)
	isRejected := map[*submission]bool{}
	for _, b := range r.client.batches {
		isRejected[b.submission] = b.rejectionCommitIndex != 0
	}
	r.claims = slices.DeleteFunc(r.claims, func(c *timedClaim) bool { return isRejected[c.submission] })
}

// requireBoundedBurstWait runs the network and the rules of plan against a burst on which no Byzantine replica votes.
// Each semantic commit then needs all nine honest ballots, of which one takes maxModelLatency.
func requireBoundedBurstWait(t *testing.T, plan attackPlan) {
	honest, admittedCount := slices.Collect((allReplicas &^ plan.Byzantine).All()), 0
	result, err := runTimed(Options{Seed: buildTestOptions(t).Seed}, plan.MaxNetworkDelay, plan.Byzantine, func(r *timedRun) {
		for index := range plan.Distant.All() {
			r.machines[index].siteDelay = plan.DistantDelay
		}
		for index := range plan.Byzantine.All() {
			r.machines[index].adversary.voting = voteNever
		}
		getReplies := func(index int) ballotReplies {
			if index == honest[len(r.claims)%len(honest)] {
				return ballotReplies{{claim.Approve, maxModelLatency}}
			}
			return approveQuickly(index)
		}
		r.getAdmissionLimit = func() int { return 100 }
		startAttack(newCoalition(r), plan.Rules)
		r.runLoad(lightClaimInterval, 11*time.Second, getReplies)
		r.submitBurstThroughAdmissionQueue(getReplies)
		admittedCount = len(r.claims)
	})
	require.NoError(t, err)
	maxWait := max(result.MaxWait, result.MaxUnansweredWait)
	t.Logf("%d claims admitted, ordered within %v, longest wait %v", admittedCount, result.MaxAdmissionDelay, maxWait)
	require.Greater(t, admittedCount, 900)
	require.Equal(t, map[claim.Outcome]int{claim.SemanticCommit: admittedCount}, result.Outcomes)
	require.Less(t, maxWait, burstWaitLimit)
}

// delayOwnBlocks makes one of chainedLeaders throttle the rounds.
var delayOwnBlocks = attackRule{Action: actionDelay, Senders: 1 << 6, Receivers: allReplicas, Kinds: kindOwnBlock, Delay: 10 * time.Second}

func TestBurstBesideWithholdersKeepsTheWaitBounded(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	for name, rules := range map[string][]attackRule{
		"no other attack":     nil,
		"lag":                 {delayOwnBlocks},
		"split slots":         buildSplitSlotRules(chainedLeaders, lastFiveReplicas),
		"lag and split slots": append(buildSplitSlotRules(chainedLeaders, lastFiveReplicas), delayOwnBlocks),
	} {
		for _, maxNetworkDelay := range []time.Duration{2 * time.Millisecond, 60 * time.Millisecond} {
			plan := attackPlan{MaxNetworkDelay: maxNetworkDelay, Byzantine: chainedLeaders, Rules: completeRules(slices.Clone(rules)...)}
			t.Run(fmt.Sprintf("%s, %v", name, maxNetworkDelay), func(t *testing.T) {
				t.Parallel()
				requireBoundedBurstWait(t, plan)
			})
		}
	}
}

// The first late block arrives, and the slots split, just as the last claims reach the timeout of the admission queue.
func TestBurstBesideASuddenAttackKeepsTheWaitBounded(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	const onsetTime = 19500 * time.Millisecond
	rules := append(buildSplitSlotRules(chainedLeaders, lastFiveReplicas), delayOwnBlocks)
	for index := range rules {
		rules[index].Start = onsetTime - rules[index].Delay
	}
	requireBoundedBurstWait(t, attackPlan{MaxNetworkDelay: 60 * time.Millisecond, Byzantine: chainedLeaders, Rules: completeRules(rules...)})
}

// With -plan, the test takes the files that match that pattern instead of those in testdata.
func TestBurstBesideSearchedPlansKeepsTheWaitBounded(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	paths, err := filepath.Glob(cmp.Or(*planPath, filepath.Join("testdata", "*.json")))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			plan, err := readPlan(path)
			require.NoError(t, err)
			requireBoundedBurstWait(t, plan)
		})
	}
}
