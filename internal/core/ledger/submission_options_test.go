package ledger

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

func buildBulkChain(claimIDs ...string) []*wire.Submission {
	submissions := buildChain(claimIDs...)
	for _, submission := range submissions {
		submission.TokenName = wire.SubmissionOptions{IsBulk: true}.AppendToToken("importer")
	}
	return submissions
}

func (f *fixture) reportBulkCapacity(attemptCount, bulkAttemptCount uint64) Effects {
	return f.executeRound(listRange(0, replicaCount), encodeReportItem(&wire.Report{
		AdmissionLimit: new(f.GetAdmissionCount() + attemptCount), BulkAdmissionLimit: f.GetAdmissionCount() + bulkAttemptCount,
	}))
}

// signSuccessor returns a batch that has the current head of the history and names predecessorID.
func (f *fixture) signSuccessor(claimID, predecessorID string) *wire.SubmissionBatch {
	return f.signBatch(clientKey, &wire.Submission{
		Claim: newClaim(claimID, 1).Encode(), Predecessor: f.getState(claimID).HeadDigest,
		TokenName: wire.SubmissionOptions{PredecessorID: predecessorID}.AppendToToken(""),
	})
}

func TestBulkClaimsUseOnlyTheCapacityThatLiveClaimsLeave(t *testing.T) {
	f := newFixtureWithoutCapacity(t, Options{})
	f.reportBulkCapacity(2, 1)
	effects := f.executeSubmissions(buildBulkChain("B1", "B2", "B3", "B4")...)
	require.Equal(t, []string{"ADMITTED", "WAITING", "WAITING", "WAITING"}, listReceiptStatuses(effects))
	require.True(t, effects.Admitted[0].IsBulk)
	require.Empty(t, f.CountWaitingClaims())
	require.Equal(t, []string{"ADMITTED", "WAITING"}, listReceiptStatuses(f.executeSubmissions(buildChain("L1", "L2")...)))

	_, err := f.SaveSnapshot(nil)
	require.NoError(t, err)
	f.restartLedger()
	require.Equal(t, []string{"L2", "B2"}, listAdmittedIDs(f.reportBulkCapacity(100, 2)))
	require.Equal(t, []string{"B3"}, listAdmittedIDs(f.reportBulkCapacity(1, 100)), "the bulk limit cannot exceed the live limit")

	f.executeRound(listRange(0, replicaCount), encodeVote(effects.Admitted[0].Subject, approval))
	require.Equal(t, "importer", f.getLastEntry().Decision.Submitter.TokenName)
}

func TestClientKeysAlternateAtTheBulkCapacity(t *testing.T) {
	f := newFixtureWithoutCapacity(t, Options{})
	secondKey := f.addSecondClient()
	f.executeSubmissions(buildBulkChain("A1", "A2", "A3")...)
	f.executeBatch(f.signBatch(secondKey, buildBulkChain("B1")...))
	require.ElementsMatch(t, []string{"A1", "B1"}, listAdmittedIDs(f.reportBulkCapacity(100, 2)))
}

func TestLiveAmendmentPromotesItsBulkPredecessors(t *testing.T) {
	f := newFixtureWithoutCapacity(t, Options{})
	f.reportBulkCapacity(100, 0)
	f.executeSubmissions(buildBulkChain("B", "A", "A~1")...)
	effects := f.executeSubmissions(buildChain("A", "A~1", "A~2")[2])
	require.Equal(t, []string{"A", "A~1", "A~2"}, listAdmittedIDs(effects))
	require.False(t, effects.Admitted[0].IsBulk)
}

func TestBulkClaimsLeaveMemoryForLiveClaims(t *testing.T) {
	f := newFixtureWithoutCapacity(t, Options{MaxOpenTallies: 8})
	require.Equal(t, []string{"WAITING", "LEDGER_FULL"}, listReceiptStatuses(f.executeSubmissions(buildBulkChain("B1", "B2")...)))
	require.Equal(t, []string{"WAITING", "WAITING"}, listReceiptStatuses(f.executeSubmissions(buildChain("L1", "L2")...)))
	f.reportBulkCapacity(100, 100)
	require.Equal(t, []string{"ADMITTED", "LEDGER_FULL"}, listReceiptStatuses(f.executeSubmissions(buildBulkChain("B2", "B3")...)))
	require.Len(t, f.executeSubmissions(buildChain("L3", "L4", "L5", "L6")...).Admitted, 4)
}

func TestClaimIsAdmittedOnlyAfterItsNamedPredecessor(t *testing.T) {
	f := newFixture(t, Options{})
	f.executeSubmissions(buildChain("A", "B")...)
	early := f.signSuccessor("A~2", "A~1")
	require.Equal(t, []string{"UNKNOWN_PREDECESSOR"}, f.executeBatch(early))
	require.Equal(t, []string{"UNKNOWN_PREDECESSOR"}, f.executeBatch(f.signSuccessor("A~1", "B")))
	require.Equal(t, []string{"ADMITTED"}, f.executeBatch(f.signSuccessor("A~1", "A")))
	require.Equal(t, []string{"PREDECESSOR_MISMATCH"}, f.executeBatch(early), "no node can replay a refused submission")
	require.Equal(t, []string{"ADMITTED"}, f.executeBatch(f.signSuccessor("A~2", "A~1")))
	require.Equal(t, []string{"DUPLICATE"}, f.executeBatch(f.signSuccessor("A~1", "A~9")))
	require.Equal(t, []string{"ADMITTED"}, f.executeBatch(f.signSuccessor("A~3", "A")), "other claims may follow the predecessor")
}

func TestRejectionOfANamedPredecessorRejectsItsSuccessor(t *testing.T) {
	f := newFixtureWithoutCapacity(t, Options{})
	chain := buildChain("A", "A~1")
	chain[1].TokenName = wire.SubmissionOptions{PredecessorID: "A", IsBulk: true}.AppendToToken("")
	require.Equal(t, []string{"WAITING", "WAITING"}, listReceiptStatuses(f.executeSubmissions(chain...)))
	require.Equal(t, []string{"REJECTED", "REJECTED"}, listReceiptStatuses(f.reportCapacity(replicaCount, 0, 1)))
}

func TestRulesVersion4HasNoSubmissionOptions(t *testing.T) {
	f := newFixtureWithRules(t, 4)
	require.Equal(t, []string{"INVALID_CLAIM"}, listReceiptStatuses(f.executeSubmissions(buildBulkChain("A")...)))

	// The release skips the unknown field bulk_admission_limit, whatever its wire type.
	report := protowire.AppendBytes(protowire.AppendTag(wire.Encode(&wire.Report{AdmissionLimit: new(uint64(math.MaxUint32))}), 22, protowire.BytesType), nil)
	f.executeRound(listRange(0, replicaCount), protowire.AppendBytes(protowire.AppendTag(nil, wire.ReportFieldNumber, protowire.BytesType), report))
	require.EqualValues(t, math.MaxUint32, f.newExecution().admitter.ComputeLimits().Live)
}
