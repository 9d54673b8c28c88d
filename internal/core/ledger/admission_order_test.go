package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/record"
)

// newFixtureWithRules returns a committee whose log starts with rules version.
func newFixtureWithRules(t testing.TB, version uint32) *fixture {
	f := newFixture(t, Options{})
	f.state.Config.RulesVersion = version
	f.restartLedger()
	return f
}

func TestWaitingClaimPinsThePolicyRulesAndHistoryOfItsAdmission(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		f := newFixtureWithRules(t, 3)
		original := f.admitClaim("A", 1)
		f.reportCapacity(replicaCount, 0, 0)
		earlierPolicy := f.GetPolicy()
		f.executeSubmissions(f.newSubmission(newClaim("A~1", 1)))
		f.castBallots(original, allApprove)
		f.executeCommand(record.AdminCommand{Action: record.ActionSetPolicy, Policy: editDefaultPolicy(`"max_attempts":3`, `"max_attempts":2`)})
		f.activateLatestRules()
		if isRestarted {
			f.restartFromSnapshot()
		}

		effects := f.reportCapacity(replicaCount, 1, 0)
		admitted := effects.Admitted[0]
		require.NotEqual(t, earlierPolicy.GetDigest(), admitted.Policy.GetDigest())
		require.EqualValues(t, 400_000, admitted.Claim.History.OwedCents)
		f.castBallots(admitted.Subject, allApprove)
		decided := f.verifyAudit(f.GetLogSize() - 1).Result.Decision
		require.Equal(t, f.GetPolicy().GetDigest(), decided.PolicyDigest)
		require.EqualValues(t, rules.LatestVersion, decided.RulesVersion)
	}
}

func TestWaitingClaimIsRejectedIfItIsNoLongerAdmissible(t *testing.T) {
	for name, command := range map[string]record.AdminCommand{
		"revoked key":   {Action: record.ActionRevokeClientKey, Name: "gateway"},
		"required fact": {Action: record.ActionSetPolicy, Policy: editDefaultPolicy(`"tiers":`, `"facts":[{"name":"currency","type":"string","required":true}],"tiers":`)},
		"attempt limit": {Action: record.ActionSetPolicy, Policy: editDefaultPolicy(`"max_attempts":3`, `"max_attempts":1`)},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, Options{})
			f.addSecondClient()
			f.decidePattern("A", evenSplit)
			f.reportCapacity(replicaCount, 0, 0)
			f.executeSubmissions(f.newSubmission(newClaim("A", 2)))
			f.executeCommand(command)
			require.True(t, f.getLastEntry().Admin.Applied)

			effects := f.reportCapacity(replicaCount, 1, 0)
			require.Equal(t, []string{"REJECTED"}, listReceiptStatuses(effects))
			require.Len(t, f.getState("A").Attempts, 1)
			require.Zero(t, f.state.OpenClaimBytes)
		})
	}
}
