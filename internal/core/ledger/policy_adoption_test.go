package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/record"
)

func TestRulesVersionSelectsTheChecksOfANewPolicy(t *testing.T) {
	blockingTier := editDefaultPolicy(`"tiers":[]`, `"tiers":[{"above_cents":1,"supporters":14}]`)
	messageLiteral := editDefaultPolicy("payout_cents > 0", "google.protobuf.Int64Value{value: 1} > 0")
	for _, test := range []struct {
		version       uint32
		document      []byte
		expectedError string
	}{
		{3, blockingTier, "policy.tiers[0].supporters is 14; the committee has 13 replicas"}, {4, blockingTier, ""},
		{3, messageLiteral, ""}, {4, messageLiteral, "policy is not a valid policy document"},
	} {
		f := newFixtureWithRules(t, test.version)
		previousDigest := f.GetPolicy().GetDigest()
		f.executeCommand(record.AdminCommand{Action: record.ActionSetPolicy, Policy: test.document})
		require.Equal(t, test.expectedError, f.getLastEntry().Admin.Error)
		require.Equal(t, test.expectedError != "", previousDigest == f.GetPolicy().GetDigest())
	}
}

// A state transfer after an accepted loss replaces the unreplayed records of a node, but not its policy rows.
func TestVoidAdoptionDoesNotHideAPolicyThatIsAdoptedAgain(t *testing.T) {
	kept, void := newFixture(t, Options{SnapshotInterval: 1}), newFixture(t, Options{})
	for range 10 {
		void.executeCommand(record.AdminCommand{Action: "reboot"})
	}
	void.setTier(1, 10)
	void.options = kept.options
	void.restartLedger()

	kept.setTier(1, 10)
	kept.decideClaim("A", 1, abstention)
	kept.setTier(1, 11)
	void.transferState(kept, kept.GetCommitIndex())
	kept.resolveClaim("A", approval)
	require.Equal(t, "ADMITTED", getStatusName(t, void.executeCommit(kept.commits[len(kept.commits)-1]...)))
	require.Equal(t, kept.GetLogRoot(), void.GetLogRoot())
}
