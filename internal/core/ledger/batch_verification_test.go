package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/ledger/tasks"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/record"
)

func TestConcurrentVerificationKeepsOrderAndRejectsForgeries(t *testing.T) {
	f := newFixture(t, Options{})
	var items [][]byte
	var expectedIDs, admittedIDs []string
	for index := range tasks.ElementsPerTask {
		claimID := fmt.Sprint("A", index)
		batch := f.signBatch(clientKey, f.newSubmission(newClaim(claimID, 1)))
		if index%3 == 0 {
			batch.Signature[0] ^= 1
		} else {
			expectedIDs = append(expectedIDs, claimID)
		}
		items = append(items, encodeBatch(batch))
	}
	for _, attempt := range f.executeCommit(f.signBlock(0, items[:50]...), f.signBlock(1, items[50:]...)).Admitted {
		admittedIDs = append(admittedIDs, attempt.Claim.ID)
	}
	require.Equal(t, expectedIDs, admittedIDs)
}

func TestOnlyExecutedBatchesAreVerifiedInAdvance(t *testing.T) {
	f := newFixture(t, Options{})
	replayed := encodeBatch(f.signBatch(clientKey, f.newSubmission(newClaim("A", 1))))
	f.executeCommit(f.signBlock(0, replayed))
	const batchCount = 500
	flood := f.signBlock(1, slices.Repeat([][]byte{replayed}, batchCount)...)
	verifications, _ := f.newExecution().batches.PlanVerifications([]*block.Block{flood})
	verificationCount := len(verifications)
	require.Positive(t, verificationCount)
	require.Less(t, verificationCount, batchCount)
	require.Len(t, f.executeCommit(flood).Receipts, verificationCount)
	verifications, _ = f.newExecution().batches.PlanVerifications([]*block.Block{flood})
	require.Empty(t, verifications)
}

func TestBatchIsJudgedByTheClientsAtItsPositionInTheCommit(t *testing.T) {
	f := newFixture(t, Options{})
	batch := encodeBatch(f.signBatch(clientKey, f.newSubmission(newClaim("A", 1))))
	executeAfter := func(command record.AdminCommand) string {
		return getStatusName(t, f.executeCommit(f.signBlock(0, f.encodeCommand(adminKey, command)), f.signBlock(1, batch)))
	}
	require.Equal(t, "UNAUTHORIZED", executeAfter(record.AdminCommand{Sequence: 1, Action: record.ActionRevokeClientKey, Name: "gateway"}))
	nextKey := simkeys.DeriveKey("next client")
	batch = encodeBatch(f.signBatch(nextKey, f.newSubmission(newClaim("A", 1))))
	require.Equal(t, "ADMITTED",
		executeAfter(record.AdminCommand{Sequence: 2, Action: record.ActionAddClientKey, Name: "next", PublicKey: signing.GetPublicKey(nextKey)}))
}
