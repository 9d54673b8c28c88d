package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

func TestWastedTimeIsBoundedPerAuthor(t *testing.T) {
	f := newFixture(t, Options{})
	limits := f.GetRules()
	replayMicroseconds := limits.Ledger.SignatureMicroseconds + limits.Ledger.SubmissionMicroseconds
	replayed := encodeBatch(f.signBatch(clientKey, f.newSubmission(newClaim("A", 1))))
	subject := f.executeCommit(f.signBlock(0, replayed)).Admitted[0].Subject

	var blocks []*block.Block
	for range 64 {
		f.round++
		blocks = append(blocks, f.signBlock(1, slices.Repeat([][]byte{replayed}, 50)...))
	}
	effects := f.executeCommit(append(blocks, f.signBlock(1, encodeVote(subject, approval)))...)
	require.NotEmpty(t, effects.Receipts)
	require.LessOrEqual(t, uint64(len(effects.Receipts)), limits.Voting.MaxWastedMicroseconds/replayMicroseconds+1)
	require.False(t, f.NeedsVote(subject, 1), "the votes of the author still count")

	effects = f.executeCommit(blocks...)
	require.NotEmpty(t, effects.Receipts)
	require.LessOrEqual(t, uint64(len(effects.Receipts)), limits.Voting.WastedMicrosecondsPerCommit/replayMicroseconds+1)
	require.Len(t, f.executeRound([]int{2}, slices.Repeat([][]byte{replayed}, 100)...).Receipts, 100, "another author has its own budget")
}

func TestAdmissionsAreNotWaste(t *testing.T) {
	f := newFixture(t, Options{})
	var submissions []*wire.Submission
	for index := range 100 {
		submissions = append(submissions, f.newSubmission(newClaim(fmt.Sprint("A", index), 1)))
	}
	require.Len(t, f.executeSubmissions(submissions...).Admitted, 100)
	require.Zero(t, f.state.Replicas[0].WastedMicroseconds)
}

func TestPaddingAndUncountedItemsAreNotRefundable(t *testing.T) {
	f := newFixture(t, Options{})
	ordering := &f.GetRules().Ordering
	batch, padded := encodeBatch(f.signBatch(clientKey, f.newSubmission(newClaim("A", 1)))), f.signBatch(clientKey, f.newSubmission(newClaim("B", 1)))
	padded.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, 100_000)))
	effects := f.executeCommit(f.signBlock(0, batch), f.signBlock(1, encodeBatch(f.signBatch(adminKey, padded.Submissions...))), f.signBlock(2, encodeBatch(padded)))
	require.Len(t, effects.Admitted, 2)
	require.Equal(t, ordering.ComputeItemCost(batch), effects.Receipts[0].Cost)
	require.Zero(t, effects.Receipts[1].Cost)
	require.InDelta(t, effects.Receipts[0].Cost, effects.Receipts[2].Cost, 1024)

	f.round++
	vote := encodeVote(effects.Admitted[0].Subject, approval)
	require.Equal(t, ordering.ComputeItemCost(vote), f.executeCommit(f.signBlock(0, vote, vote)).VoteCosts[0])
}

func TestClientCannotBlockItsOwnRevocation(t *testing.T) {
	f := newFixture(t, Options{})
	duplicates := slices.Repeat([]*wire.Submission{f.newSubmission(newClaim("A", 1))}, 1500)
	f.executeRound([]int{0}, encodeBatch(f.signBatch(clientKey, duplicates...)))
	require.Empty(t, f.executeSubmissions(duplicates[0]).Receipts, "the batches of replica 0 must have exceeded their budget")
	f.executeRound([]int{0}, f.encodeCommand(adminKey, record.AdminCommand{
		Sequence: 1, Action: record.ActionRevokeClientKey, PublicKey: signing.GetPublicKey(clientKey),
	}))
	require.False(t, f.GetClients().ContainsKey(signing.GetPublicKey(clientKey)))
}
