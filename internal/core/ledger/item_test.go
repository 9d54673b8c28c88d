package ledger

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

func TestItemsOfTinyElementsAreNotDecoded(t *testing.T) {
	const elementCount = 100_000
	f := newFixture(t, Options{})
	batch := f.signBatch(clientKey, slices.Repeat([]*wire.Submission{{}}, elementCount)...)
	smallBatch := encodeBatch(&wire.SubmissionBatch{Submissions: []*wire.Submission{{}}})
	for name, item := range map[string][]byte{
		"one batch":      encodeBatch(batch),
		"merged batches": slices.Repeat(smallBatch, elementCount),
	} {
		delivered := f.signBlock(0, item)
		require.Less(t, testing.AllocsPerRun(1, func() { require.Empty(t, f.executeCommit(delivered).Receipts, name) }), 1000.0, name)
	}
}

func TestExcludedReplicaCannotForceSnapshots(t *testing.T) {
	f := newFixture(t, Options{})
	f.executeRound([]int{3}, encodeVote(f.admitClaim("A", 1), overpayment))
	require.True(t, f.IsExcluded(3))
	items := make([][]byte, 16_000)
	for range 20 {
		require.False(t, f.executeRound([]int{3}, items...).SnapshotDue)
	}
}

// A gateway batches the requests of all its callers, so an ignored batch would fail them all.
func TestBatchOfTheSmallestValidRequestsIsDecoded(t *testing.T) {
	f := newFixture(t, Options{})
	request := record.ResolutionRequest{ClaimID: "A", ExpectedSequence: 1, Verdict: claim.Deny, ReasonCodes: []string{"X"}}
	require.NoError(t, request.Validate())
	for _, count := range []int{1, 2, 500} {
		require.Len(t, f.executeSubmissions(slices.Repeat([]*wire.Submission{{Resolution: request.Encode()}}, count)...).Receipts, 1, count)
	}
}
