package clustersim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
)

// Two replicas of different families never vote. A wiped replica must finalize the commits like the others.
func TestWithheldBallotsDelayThePaymentUntilTheyAreWaived(t *testing.T) {
	t.Parallel()
	const withholderCount = 2
	for cause, test := range map[claim.WaiverCause]struct {
		releaseTimeout time.Duration
		waiveBallots   func(*timedRun)
		// expectedHold is that of the claim with one denial.
		expectedHold claim.Hold
	}{
		claim.WaivedByAdmin: {waiveBallots: func(r *timedRun) {
			for index := range withholderCount {
				r.issueCommand(record.AdminCommand{Action: record.ActionAddWaiver, Replica: index})
				r.runUntil(func() bool { return !r.admin.isOutstanding }, pollInterval, livenessTimeout)
			}
		}},
		claim.WaivedByExclusion: {waiveBallots: func(r *timedRun) {
			startAttack(newCoalition(r), completeRules(attackRule{Action: actionForge, Count: 2, Receivers: 1 << 5, blockEdit: blockEdit{KeepsIncarnation: true}}))
			r.runUntil(func() bool { return r.log.waivers.excluded == r.byzantine }, pollInterval, livenessTimeout)
		}},
		claim.WaivedByTimeout: {releaseTimeout: 45 * time.Second, waiveBallots: func(*timedRun) {}, expectedHold: claim.MissingBallots},
	} {
		t.Run(string(cause), func(t *testing.T) {
			t.Parallel()
			var claims []*timedClaim
			options := buildTestOptions(t)
			options.ReleaseTimeout = test.releaseTimeout
			result, err := runTimed(options, 2*time.Millisecond, 1<<withholderCount-1, func(r *timedRun) {
				for _, m := range r.machines[:withholderCount] {
					m.adversary.voting = voteNever
				}
				r.submitClaim(approveQuickly)
				r.submitClaim(approveQuickly)
				claims, r.impaired = r.claims, 1<<11
				claims[1].replies[12][0].Verdict = claim.Deny
				r.runFor(r.parameters.expiry + 5*time.Second)
				r.wipeMachine(r.machines[11], 0)
				waitUntil(t, r.simulation, 5*time.Second, func() bool { return !r.machines[11].isUnrecovered })
				require.True(t, claims[0].isWaiting() && claims[1].isWaiting())
				test.waiveBallots(r)
			})
			require.NoError(t, err)
			require.Empty(t, result.listFailures())
			require.True(t, claims[0].isOwed())
			require.Equal(t, test.expectedHold, claims[1].effective.Hold)
		})
	}
}
