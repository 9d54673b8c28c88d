package voter

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
)

func TestHedgeDefersToThePrimaryCallOnlyOnADisputedClaim(t *testing.T) {
	const hedgeTime = 1020 * time.Millisecond
	deferralAge := hedgeSchedule(3.5).computeDeferralAge(2*time.Second, 8*time.Second)
	for name, test := range map[string]struct {
		isDisputed                              bool
		primaryLatency, voteDelay, expectedWait time.Duration
		expectedVerdict                         claim.Verdict
	}{
		"undisputed":   {primaryLatency: 2 * time.Second, expectedWait: hedgeTime, expectedVerdict: claim.Deny},
		"disputed":     {isDisputed: true, primaryLatency: 2 * time.Second, expectedWait: 2 * time.Second, expectedVerdict: claim.Approve},
		"slow primary": {isDisputed: true, primaryLatency: time.Hour, expectedWait: deferralAge, expectedVerdict: claim.Deny},
		"slow votes":   {isDisputed: true, primaryLatency: 2 * time.Second, voteDelay: 2 * time.Second, expectedWait: hedgeTime, expectedVerdict: claim.Deny},
	} {
		synctest.Test(t, func(t *testing.T) {
			progress := Progress{VoteDelay: test.voteDelay}
			progress.IsDisputed = test.isDisputed
			f, start := newDissentFixture(t, test.primaryLatency, progress), time.Now()
			require.Equal(t, test.expectedVerdict, f.evaluator.EvaluateAttempt(t.Context(), f.first).Form.Verdict, name)
			require.WithinRange(t, time.Now(), start.Add(test.expectedWait), start.Add(test.expectedWait+time.Duration(checkInterval*float64(2*time.Second))), name)
		})
	}
}

func TestDeferralOfASlowModelEndsWithinTheAnswerWindow(t *testing.T) {
	require.Equal(t, 5200*time.Millisecond, hedgeSchedule(1).computeDeferralAge(6*time.Second, 8*time.Second))
}

// The race has made its last check for hedges when the models slow down.
func TestDeferralEndsAlthoughTheMedianLatencyRises(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var progress Progress
		progress.IsDisputed = true
		f, start := newDissentFixture(t, time.Hour, progress), time.Now()
		setMedianLatency := func(latency time.Duration) {
			f.evaluator.lockState()
			defer f.evaluator.mutex.Unlock()
			f.evaluator.hedging.latency.median = latency
		}
		setMedianLatency(150 * time.Millisecond)
		time.AfterFunc(950*time.Millisecond, func() { setMedianLatency(time.Second) })
		require.Equal(t, claim.Deny, f.evaluator.EvaluateAttempt(t.Context(), f.first).Form.Verdict)
		require.Less(t, time.Since(start), 2*time.Second)
	})
}
