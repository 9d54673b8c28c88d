package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

const nextRulesVersion = rules.LatestVersion + 1

var startTime = time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC)

func encodeClockReport(clock time.Time, maxRulesVersion uint32) []byte {
	return encodeReportItem(&wire.Report{UnixMilliseconds: clock.UnixMilli(), MaxRulesVersion: maxRulesVersion})
}

func (f *fixture) reportClocks(authors []int, clock time.Time) {
	f.executeRound(authors, encodeClockReport(clock, rules.LatestVersion))
}

func TestTimeFollowsTheHonestClocksAndNeverDecreases(t *testing.T) {
	f := newFixture(t, Options{})
	f.reportClocks(listRange(0, 4), startTime.AddDate(9000, 0, 0))
	f.reportClocks(listRange(4, 8), startTime)
	require.Zero(t, f.GetTime(), "8 replicas are no quorum")
	f.reportClocks(listRange(8, 13), startTime)
	require.Equal(t, startTime, f.GetTime())

	later := startTime.Add(time.Minute)
	f.reportClocks(listRange(0, 4), startTime.AddDate(-50, 0, 0))
	f.reportClocks(listRange(4, 9), later)
	f.reportClocks(listRange(0, 13), startTime)
	f.decideClaim("A", 1, approval)
	f.executeCommand(record.AdminCommand{Action: "reboot"})
	require.Len(t, f.listEntries(), 2)
	for _, entry := range f.listEntries() {
		require.Equal(t, later, entry.GetTime())
	}
}

// requireStop executes a commit that must activate a version that this release lacks.
func (f *fixture) requireStop(blocks ...*block.Block) {
	_, err := f.Execute(blocks)
	require.ErrorIs(f.t, err, ErrUnsupportedRules)
	require.NoError(f.t, f.rows.CommitBatch())
	require.Equal(f.t, &record.RulesActivation{Version: nextRulesVersion}, f.getLastEntry().Rules)
	records, err := f.log.GetReader().ReadRecords(0, f.GetLogSize())
	require.NoError(f.t, err)
	require.ErrorIs(f.t, newFixture(f.t, Options{}).ImportRecords(records), ErrUnsupportedRules)
}

func TestRulesDoNotActivateWithoutTheAdmin(t *testing.T) {
	f := newFixture(t, Options{})
	f.state.Config.RulesVersion = 0
	f.restartLedger()
	f.reportClocks(listRange(0, replicaCount), startTime)
	require.Empty(t, f.listEntries())
	status := f.GetStatus()
	require.EqualValues(t, rules.InitialVersion, status.RulesVersion)
	require.EqualValues(t, rules.LatestVersion, status.FindPendingRulesVersion())

	f.executeCommand(record.AdminCommand{Action: record.ActionActivateRules, RulesVersion: rules.LatestVersion})
	status = f.GetStatus()
	require.EqualValues(t, rules.LatestVersion, status.RulesVersion)
	require.Zero(t, status.FindPendingRulesVersion())
}

func TestClusterOfANewerRulesVersionIsRefused(t *testing.T) {
	f := newFixture(t, Options{})
	f.state.Config.RulesVersion = nextRulesVersion
	_, err := Open(f.state.Config, 0, f.store)
	require.ErrorIs(t, err, ErrUnsupportedRules)
}

func TestAdminActivatesRulesThatAQuorumSupports(t *testing.T) {
	f := newFixture(t, Options{})
	f.executeRound(listRange(0, 8), encodeClockReport(startTime, nextRulesVersion))
	f.executeCommand(record.AdminCommand{Action: record.ActionActivateRules, RulesVersion: rules.InitialVersion})
	require.Contains(t, f.getLastEntry().Admin.Error, "not above the active version")
	command := record.AdminCommand{Sequence: 3, Action: record.ActionActivateRules, RulesVersion: nextRulesVersion}
	f.executeCommand(command)
	require.Contains(t, f.getLastEntry().Admin.Error, "supported by 8 replicas; 9 are required")
	f.executeRound([]int{8}, encodeClockReport(startTime, nextRulesVersion))
	f.requireStop(f.signBlock(0, f.encodeCommand(adminKey, command)))
}

func TestMigratedLogRecordsItsRulesVersionOnce(t *testing.T) {
	f := newFixture(t, Options{})
	f.state.RulesVersion = 1
	f.executeRound([]int{0})
	f.executeRound([]int{0})
	require.Equal(t, []record.Entry{{Kind: record.KindRules, Rules: &record.RulesActivation{Version: 2}}}, f.listEntries())
}

func TestAttemptThatIsPendingAtAnActivationKeepsItsRules(t *testing.T) {
	f := newFixtureWithRules(t, 3)
	earlier := f.admitClaim("A", 1)
	f.activateLatestRules()
	later := f.admitClaim("B", 1)
	f.restartFromSnapshot()
	f.castBallots(earlier, nineApprove)
	f.castBallots(later, nineApprove)
	f.executeReports(nineReplicas, &wire.Report{WindowWatermark: 2})
	f.castBallots(earlier, fourDeny)
	f.castBallots(later, fourDeny)
	f.requireHistory("A", 400_000, "late_dissent")
	f.requireHistory("B", 0, "late_dissent")
}

// An abstention and a denial of two families hold a commit under version 6, whatever its missing ballot will be.
func TestActivationQueuesTheCommitsThatNoBallotCanRelease(t *testing.T) {
	const hopelessPattern = "-AAADAAA.AAAA"
	f := newFixtureWithRules(t, 5)
	f.advanceOrderingTime(0)
	f.decideWithoutTally("decided", hopelessPattern)
	f.decideWithoutTally("releasable", "AAAA.AA.AAAAA")
	subject := f.admitClaim("in-flight", 1)
	f.requireWaitingCount(2)

	f.activateLatestRules()
	f.requireHistory("decided", 0, "abstentions")
	f.executeRound(nineReplicas)
	require.False(t, f.HasPendingReviews())

	f.castBallots(subject, hopelessPattern)
	f.executeWatermarks(listRange(0, replicaCount), f.GetAdmissionCount())
	f.restartFromSnapshot()
	f.executeRound(nineReplicas)
	f.requireHistory("in-flight", 0, "abstentions")
	f.requireWaitingCount(1)
	f.verifyDecisionAudits()
}
