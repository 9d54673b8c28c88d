package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/record"
)

// newFixtureWithLostPolicy returns a committee whose abort of claim A pins a policy that is neither in
// cluster.json nor in the log, and the command that adopts that policy again.
func newFixtureWithLostPolicy(t *testing.T, rulesVersion uint32) (*fixture, record.AdminCommand) {
	f := newFixtureWithRules(t, rulesVersion)
	adoption := record.AdminCommand{Action: record.ActionSetPolicy, Policy: f.state.Config.Policy}
	f.decidePattern("A", evenSplit)
	f.state.Config.Policy = editDefaultPolicy(`"max_attempts":3`, `"max_attempts":2`)
	f.executeCommand(record.AdminCommand{Action: record.ActionSetPolicy, Policy: f.state.Config.Policy})
	f.restartFromSnapshot()
	return f, adoption
}

func TestAnswerIsNotCheckedUnderAnotherPolicyThanThePinnedOne(t *testing.T) {
	f, adoption := newFixtureWithLostPolicy(t, 4)
	f.requireResolution("FAILED_CHECK", newAnswer("A", approval))
	f.executeCommand(adoption)
	f.executeCommand(record.AdminCommand{Action: record.ActionSetPolicy, Policy: f.state.Config.Policy})
	f.requireResolution("ADMITTED", newAnswer("A", approval))

	f, _ = newFixtureWithLostPolicy(t, 4)
	f.requireResolution("ADMITTED", record.ResolutionRequest{ClaimID: "A", Action: record.KeepTotal})
}

func TestReplayDoesNotSeeAPolicyThatIsAdoptedLater(t *testing.T) {
	for _, rulesVersion := range []uint32{3, 4} {
		f, adoption := newFixtureWithLostPolicy(t, rulesVersion)
		f.commits = nil
		f.executeSubmissions(f.newResolution("A", 1, approval, nil))
		f.executeCommand(adoption)
		expectedRoot := f.GetLogRoot()
		f.restartLedger()
		for _, blocks := range f.commits {
			f.executeCommit(blocks...)
		}
		require.Equal(t, expectedRoot, f.GetLogRoot(), rulesVersion)
	}
}

func TestOpenAttemptKeepsItsAnswerWindow(t *testing.T) {
	f := newFixture(t, Options{})
	expected := f.GetPolicy().GetAnswerWindow()
	f.admitClaim("A", 1)
	f.executeCommand(record.AdminCommand{Action: record.ActionSetPolicy, Policy: editDefaultPolicy(`"tiers":`, `"answer_window_ms":1000,"tiers":`)})
	f.restartFromSnapshot()
	require.Less(t, f.GetPolicy().GetAnswerWindow(), expected)
	require.Equal(t, expected, f.FindLongestOpenWindow())
}
