package counting

import (
	"cmp"
	"slices"

	"github.com/lorvane/quorate/internal/core/ledger/replicated"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// addUsage adds the token counts of a counted vote to the sums of the current record.UsageInterval.
func (c *Counter) addUsage(replica int, usage decision.Usage) {
	if usage.PromptTokens == 0 && usage.CompletionTokens == 0 || !c.state.GetRules().Ledger.RecordsUsage {
		return
	}
	index, found := slices.BinarySearchFunc(c.state.Usage, uint32(replica), func(sum *wire.UsageSum, replica uint32) int { return cmp.Compare(sum.Replica, replica) })
	if !found {
		c.state.Usage = slices.Insert(c.state.Usage, index, &wire.UsageSum{Replica: uint32(replica)})
	}
	sum := c.state.Usage[index]
	sum.BallotCount++
	sum.PromptTokens += uint64(usage.PromptTokens)
	sum.CompletionTokens += uint64(usage.CompletionTokens)
	c.state.UsageStartMs = cmp.Or(c.state.UsageStartMs, c.getUsageStart())
}

func (c *Counter) getUsageStart() int64 {
	return c.state.TimeMs - c.state.TimeMs%record.UsageInterval.Milliseconds()
}

// AppendUsage logs the sums once their interval has ended. It must precede the votes of a commit.
func (c *Counter) AppendUsage() {
	if c.state.UsageStartMs == 0 || c.state.UsageStartMs == c.getUsageStart() {
		return
	}
	usage := &record.Usage{Start: replicated.ConvertMilliseconds(c.state.UsageStartMs)}
	for _, sum := range c.state.Usage {
		usage.Replicas = append(usage.Replicas, record.ReplicaUsage{
			Replica: int(sum.Replica), Family: c.state.Membership.Replicas[sum.Replica].Family,
			BallotCount: sum.BallotCount, PromptTokens: sum.PromptTokens, CompletionTokens: sum.CompletionTokens,
		})
	}
	c.records.AppendRecord(record.Entry{Kind: record.KindUsage, Usage: usage})
	c.state.Usage, c.state.UsageStartMs = nil, 0
}
