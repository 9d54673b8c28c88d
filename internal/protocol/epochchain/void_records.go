package epochchain

import (
	"slices"

	"github.com/lorvane/quorate/internal/protocol/checkpoint"
)

// listLosses returns every accepted loss up to the one that started the chain's generation.
func (c *Chain) listLosses() []checkpoint.EarlierLoss {
	last := c.Acceptance
	if last == nil {
		return nil
	}
	losses := slices.Clone(last.EarlierLosses)
	if len(last.StateDigest) == 0 && last.Generation > 1 {
		// An acceptance of an earlier release omits its predecessors, which may have voided any record.
		losses = append(losses, checkpoint.EarlierLoss{Generation: last.Generation - 1})
	}
	return append(losses, checkpoint.EarlierLoss{Generation: last.Generation, InheritedSize: last.GetInheritedSize()})
}

// countVoidRecords returns how many records at the end of the log of draft, which is of logGeneration,
// the chain's generation is not known to have inherited.
func (c *Chain) countVoidRecords(draft *checkpoint.LossAcceptance, logGeneration uint32) uint64 {
	if logGeneration >= c.GetGeneration() || draft.Root == c.Acceptance.Root {
		return 0
	}
	inheritedSize := draft.Size
	for _, loss := range draft.EarlierLosses {
		if loss.Generation > logGeneration {
			inheritedSize = min(inheritedSize, loss.InheritedSize)
		}
	}
	if inheritedSize == draft.Size && draft.Size == c.Acceptance.Size {
		return draft.Size // The log is another side of a fork, which may begin at any record.
	}
	return draft.Size - inheritedSize
}
