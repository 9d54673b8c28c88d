package ledger

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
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
	f := newFixtureWithRules(t, 4)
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
