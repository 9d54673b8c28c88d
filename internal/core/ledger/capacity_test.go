package ledger

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/admission"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func TestCapacityOfAnUnreachableReplicaDoesNotCount(t *testing.T) {
	const stoppedMask = 0b1111 << 9
	f := newFixtureWithoutCapacity(t, Options{})
	f.reportCapacity(replicaCount, 1000, 0)
	f.executeRound(listRange(0, 8), encodeReportItem(&wire.Report{AdmissionLimit: new(uint64(1000)), UnreachableMask: stoppedMask}))
	f.executeRound([]int{8}, encodeReportItem(&wire.Report{AdmissionLimit: new(uint64(1)), UnreachableMask: stoppedMask}))
	require.Equal(t, []string{"ADMITTED", "WAITING"}, listReceiptStatuses(f.executeSubmissions(buildChain("A", "B")...)))
}

func TestLiarsKeepTheLimitsWithinThoseOfHonestReplicas(t *testing.T) {
	for falseLimit, expected := range map[uint64]admission.Limits{0: {Live: 100, Bulk: 10}, math.MaxUint64: {Live: 104, Bulk: 14}} {
		f := newFixtureWithoutCapacity(t, Options{})
		for replica := range 9 {
			f.executeRound([]int{replica}, encodeReportItem(&wire.Report{AdmissionLimit: new(uint64(100 + replica)), BulkAdmissionLimit: uint64(10 + replica)}))
		}
		f.executeRound(listRange(9, replicaCount), encodeReportItem(&wire.Report{AdmissionLimit: &falseLimit, BulkAdmissionLimit: falseLimit}))
		require.Equal(t, expected, f.newExecution().admitter.ComputeLimits())
	}
}

// From rules version 6, only a dissent from three consecutive agreements does.
func TestDissentDoesNotReduceTheCapacityOfAReplica(t *testing.T) {
	for rulesVersion, forms := range map[uint32][]claim.Form{
		5: {denial, denial, denial, denial}, rules.LatestVersion: {denial, denial, approval, denial, denial},
	} {
		f := newFixtureWithRules(t, rulesVersion)
		f.reportCapacity(replicaCount, 0, 0)
		f.reportCapacity(9, 1000, 0)
		for index, form := range forms {
			subject := f.admitClaim(fmt.Sprint("C", index), 1)
			f.executeRound([]int{0}, f.encodePinnedVote(subject, form))
			f.executeRound(listRange(1, replicaCount), f.encodePinnedVote(subject, approval))
			require.EqualValues(t, 1000, f.newExecution().admitter.ComputeLimits().Live)
		}
	}
}
