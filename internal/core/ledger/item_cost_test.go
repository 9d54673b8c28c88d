package ledger

import (
	"cmp"
	"slices"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/jsonbound"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/costfuzz"
	"github.com/lorvane/quorate/verify"
)

// Each block repeats the item until it has used the largest ordering budget that peers grant its author.
func TestCostliestMessages(t *testing.T) {
	f := newFixture(t, Options{})
	costfuzz.CheckCorpus(t, &wire.Item{}, func(item []byte) costfuzz.Processing {
		ordering, author := f.GetRules().Ordering, f.state.Replicas[0]
		if ordering.ComputeItemCost(item) > ordering.MaxBlockCost {
			return costfuzz.Processing{}
		}
		author.WastedMicroseconds, author.WastedDocumentMicroseconds = 0, 0
		f.round, f.commits = f.round+1, nil // The fixture would otherwise retain every block of the search.
		signed := f.signBlock(0, slices.Repeat([][]byte{item}, min(block.MaxItemCount, max(1, ordering.CeilingBurstCost*5/4/ordering.ComputeItemCost(item))))...)
		return costfuzz.Processing{ByteCount: len(signed.Encoded), RunShared: func() { f.executeCommit(signed) }}
	})
}

func TestPaddedAbstentionsKeepTheAuditWithinItsBounds(t *testing.T) {
	checkPaddedAbstentions(t, newFixtureWithRules(t, 5))
	checkPaddedAbstentions(t, newFixture(t, Options{}))
}

func checkPaddedAbstentions(t *testing.T, f *fixture) {
	vote, limits := newVote(f.admitClaim("A", 1), abstention), f.GetRules().Voting
	vote.RulesVersion = f.GetRules().Version
	vote.ReasonCodes = make([]string, (cmp.Or(limits.MaxUnprovenVoteBytes, limits.MaxVoteBytes)-len(encodeVoteItem(vote))-1)/2)
	var blocks []*block.Block
	f.round++
	for author := range f.GetMembership().GetSize() {
		blocks = append(blocks, f.signBlock(author, encodeVoteItem(vote)))
	}
	f.executeCommit(blocks...)
	document, err := json.Marshal(f.verifyAudit(f.getState("A").Attempts[0].GetRecordIndex()))
	require.NoError(t, err)
	_, err = wire.CheckBounds(wire.Encode(&wire.AuditResponse{Bundle: document}), &wire.AuditResponse{})
	require.NoError(t, err)
	var bundle verify.AuditBundle
	require.NoError(t, jsonbound.Unmarshal(document, &bundle))
	require.Len(t, bundle.Votes[0].Answer.ReasonCodes, len(vote.ReasonCodes))
}
