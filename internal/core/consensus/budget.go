package consensus

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lorvane/quorate/internal/protocol/block"
)

// These are the field numbers of the kinds of wire.Item whose execution checks signatures. The
// ledger ignores an item with more than one field, so the first tag determines the kind.
const (
	submissionsFieldNumber = 2
	accusationFieldNumber  = 3
	adminFieldNumber       = 4
)

// ComputeItemCost returns what an encoded payload item uses of its author's budget.
func (c Config) ComputeItemCost(item []byte) int {
	cost := len(item) + c.ItemCost
	switch fieldNumber, _, _ := protowire.ConsumeTag(item); fieldNumber {
	case submissionsFieldNumber:
		cost += c.SignatureCost
	case accusationFieldNumber, adminFieldNumber:
		cost += c.DocumentCost
	}
	return cost
}

func (c Config) computePayloadCost(items [][]byte) (cost int) {
	for _, item := range items {
		cost += c.ComputeItemCost(item)
	}
	return cost
}

// computeBudget returns the highest cost that the block of author in round may have.
//
// A receiver holds a subset of the blocks that an honest author has signed, so it never computes a
// lower budget than the author did. A block above the budget gets no honest acknowledgement, and
// so the budget bounds the bytes, the memory and the execution time of a Byzantine author.
func (c *Core) computeBudget(author int, round uint64) int {
	if c.excluded.Contains(author) && round > c.exclusionRounds[author] {
		return 0
	}
	remaining, firstRound := c.config.WindowBudget, round-round%c.config.WindowRounds
	for offset := range c.config.WindowRounds {
		if slots := c.dag.getRound(firstRound + offset).slots; slots != nil {
			remaining -= max(0, slots[author].cost-c.config.BlockAllowance)
		}
	}
	return c.config.BlockAllowance + max(0, remaining)
}

func (c *Core) fitsBudget(b *block.Block) bool {
	return c.config.computePayloadCost(b.Items) <= c.computeBudget(b.Author, b.Round)
}

// SetExcluded records whether the ledger excludes replica. An excluded replica has no budget, is
// not awaited and does not raise the pace. Its empty blocks still count toward quorums, so that
// the command that reinstates it can be ordered.
func (c *Core) SetExcluded(replica int, isExcluded bool) {
	if isExcluded && !c.excluded.Contains(replica) && replica != c.config.Self {
		// The replica signs a few more blocks before it executes its own exclusion.
		c.exclusionRounds[replica] = c.quorumRound + c.config.WindowRounds
	}
	c.excluded.SetMember(replica, isExcluded)
}
