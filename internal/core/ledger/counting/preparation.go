package counting

import (
	"crypto/sha256"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/core/ledger/tasks"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// CheckedVote is a first ballot whose form has passed the checker of its tally, or the zero value.
type CheckedVote struct {
	Tally *tally.Tally
	vote  tally.Vote
	usage decision.Usage
}

// checkVotes fills results for the items of delivered from firstIndex.
func (c *Counter) checkVotes(delivered *block.Block, firstIndex int, results []CheckedVote) {
	decoder, authorBit := &wire.ItemDecoder{}, uint64(1)<<delivered.Author
	c.prefetchVotedTallies(delivered.Items[firstIndex:][:len(results)])
	for offset := range results {
		encoded := delivered.Items[firstIndex+offset]
		if number, _, _ := protowire.ConsumeTag(encoded); number != wire.VoteFieldNumber || !c.state.IsItemDecodable(encoded) ||
			c.state.GetRules().Voting.ExceedsUnprovenBytes(len(encoded)) {
			continue
		}
		vote := decoder.DecodeItem(encoded).GetVote()
		open := c.tallies.FindVotedTally(vote)
		// CheckedMask keeps an author that repeats a vote from running the checker more than once here.
		if open == nil || vote.Ordinal != decision.FirstOrdinal || open.CheckedMask.Or(authorBit)&authorBit != 0 || !open.IsValidForm(decision.ParseForm(vote)) {
			continue
		}
		results[offset] = CheckedVote{open, c.tallies.NewVote(delivered, firstIndex+offset, vote, sha256.Sum256(encoded)), decision.ParseUsage(vote)}
	}
}

// PlanChecks returns tasks that check the votes of blocks in advance, and the number of their items. The tasks
// only read the state, and must finish before the commit executes.
func (c *Counter) PlanChecks(blocks []*block.Block) (planned []func(), itemCount int) {
	c.checkedVotes = make(map[*block.Block][]CheckedVote, len(blocks))
	for _, delivered := range blocks {
		results := make([]CheckedVote, len(delivered.Items))
		c.checkedVotes[delivered] = results
		itemCount += len(results)
		for first := 0; first < len(results) && !c.state.IsExcluded(delivered.Author); first += tasks.ElementsPerTask {
			planned = append(planned, func() { c.checkVotes(delivered, first, results[first:min(first+tasks.ElementsPerTask, len(results))]) })
		}
	}
	return planned, itemCount
}

// LoadCheckedVotes returns the result of PlanChecks for each item of delivered, and loads their tallies into the CPU cache.
func (c *Counter) LoadCheckedVotes(delivered *block.Block) []CheckedVote {
	checked := c.checkedVotes[delivered]
	prefetchTallies(checked)
	return checked
}
