package ledger

import (
	"cmp"
	"slices"

	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// addUsage adds the token counts of a counted vote to the sums of the current record.UsageInterval.
func (e *execution) addUsage(replica int, usage decision.Usage) {
	if usage.PromptTokens == 0 && usage.CompletionTokens == 0 || !e.GetRules().Ledger.RecordsUsage {
		return
	}
	index, found := slices.BinarySearchFunc(e.state.Usage, uint32(replica), func(sum *wire.UsageSum, replica uint32) int { return cmp.Compare(sum.Replica, replica) })
	if !found {
		e.state.Usage = slices.Insert(e.state.Usage, index, &wire.UsageSum{Replica: uint32(replica)})
	}
	sum := e.state.Usage[index]
	sum.BallotCount++
	sum.PromptTokens += uint64(usage.PromptTokens)
	sum.CompletionTokens += uint64(usage.CompletionTokens)
	e.state.UsageStartMs = cmp.Or(e.state.UsageStartMs, e.getUsageStart())
}

func (l *Ledger) getUsageStart() int64 {
	return l.state.TimeMs - l.state.TimeMs%record.UsageInterval.Milliseconds()
}

// appendUsage logs the sums once their interval has ended. It must precede the votes of a commit.
func (e *execution) appendUsage() {
	if e.state.UsageStartMs == 0 || e.state.UsageStartMs == e.getUsageStart() {
		return
	}
	usage := &record.Usage{Start: convertMilliseconds(e.state.UsageStartMs)}
	for _, sum := range e.state.Usage {
		usage.Replicas = append(usage.Replicas, record.ReplicaUsage{
			Replica: int(sum.Replica), Family: e.membership.Replicas[sum.Replica].Family,
			BallotCount: sum.BallotCount, PromptTokens: sum.PromptTokens, CompletionTokens: sum.CompletionTokens,
		})
	}
	e.appendRecord(record.Entry{Kind: record.KindUsage, Usage: usage})
	e.state.Usage, e.state.UsageStartMs = nil, 0
}
