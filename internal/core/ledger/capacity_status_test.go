package ledger

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
)

func TestCapacityOfAnExcludedReplicaDoesNotCount(t *testing.T) {
	f := newFixtureWithoutCapacity(t, Options{})
	f.executeRound([]int{12}, encodeReportItem(&wire.Report{AdmissionLimit: new(uint64(math.MaxUint64))}))
	f.executeAccusation(f.newBlockEquivocation(12, 1, 0))
	require.True(t, f.IsExcluded(12))
	f.reportCapacity(8, 100, 0)
	require.Equal(t, []string{"WAITING"}, listReceiptStatuses(f.executeSubmissions(buildChain("A")...)))
}

func TestCapacityOfAReplicaThatSupportsNoCommitCoversOnlyTrialAttempts(t *testing.T) {
	for _, rulesVersion := range []uint32{4, rules.LatestVersion} {
		t.Run(fmt.Sprint("rules version ", rulesVersion), func(t *testing.T) { requireTrialAfterThreeDissents(t, newFixtureWithRules(t, rulesVersion)) })
	}
}

// Replica 8 has no capacity, and the last four replicas report some and cast no ballot.
func TestCapacityOfReplicasThatDoNotVoteDoesNotCount(t *testing.T) {
	liars := listRange(9, replicaCount)
	submitAfterExpiries := func(attemptCount, voterCount int) []string {
		f := newFixtureWithoutCapacity(t, Options{})
		f.executeRound(append(listRange(0, 8), liars...), encodeReportItem(&wire.Report{AdmissionLimit: new(uint64(1000))}))
		for index := range attemptCount {
			f.executeRound(listRange(0, voterCount), f.encodePinnedVote(f.admitClaim(fmt.Sprint("A", index), 1), approval))
		}
		f.executeWatermarks(listRange(0, replicaCount), uint64(attemptCount))
		return listReceiptStatuses(f.executeSubmissions(buildChain("B", "C", "D", "E", "F")...))
	}
	require.Equal(t, []string{"ADMITTED", "ADMITTED", "ADMITTED", "ADMITTED", "WAITING"}, submitAfterExpiries(3, 9))
	statuses := submitAfterExpiries(1, 8)
	knownissue.ExpectFailure(t, "false-report-of-room.md", func(t testing.TB) { require.Contains(t, statuses, "WAITING") })
}

func requireTrialAfterThreeDissents(t *testing.T, f *fixture) {
	f.reportCapacity(replicaCount, 0, 0)
	f.reportCapacity(9, 1000, 0)
	decideClaim := func(dissenterCount int) {
		subject := f.executeSubmissions(buildChain(fmt.Sprint("C", f.GetAdmissionCount()))...).Admitted[0].Subject
		if dissenterCount > 0 {
			f.executeRound(listRange(0, dissenterCount), f.encodePinnedVote(subject, denial))
		}
		f.executeRound(listRange(dissenterCount, replicaCount), f.encodePinnedVote(subject, approval))
	}
	for range 3 {
		require.EqualValues(t, 1000, f.newExecution().admitter.ComputeLimits().Live)
		decideClaim(1)
	}
	f.reportCapacity(9, 1000, 0)
	_, err := f.SaveSnapshot(nil)
	require.NoError(t, err)
	f.restartLedger()
	require.EqualValues(t, 3+4, f.newExecution().admitter.ComputeLimits().Live)
	decideClaim(0)
	require.EqualValues(t, 1003, f.newExecution().admitter.ComputeLimits().Live)
}

func TestAmendmentGivesAnotherKeysHistoryNoReservedCapacity(t *testing.T) {
	const admissionLimit = 4
	f := newFixtureWithoutCapacity(t, Options{})
	secondKey, chain := f.addSecondClient(), buildChain("A", "A~1", "A~2", "A~3", "A~4", "A~5", "A~6", "A~7")
	f.reportCapacity(replicaCount, admissionLimit, 0)
	f.executeSubmissions(chain[:7]...)
	f.executeBatch(f.signBatch(secondKey, chain[7:]...))
	require.EqualValues(t, admissionLimit, f.GetAdmissionCount())
	require.Equal(t, []string{"A~4", "A~5", "A~6", "A~7"}, listAdmittedIDs(f.reportCapacity(replicaCount, 8, 0)))
}
