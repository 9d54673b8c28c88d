package consensus

import (
	"time"

	"golang.org/x/time/rate"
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

const (
	// The held blocks of one author that are not accepted may cost as much as maxUnacceptedBlocks
	// full blocks. This also bounds what the author can withhold and then release at once, which
	// other replicas would have to fetch and execute before they could continue.
	maxUnacceptedBlocks = 2
	// exclusionDelayRounds covers the blocks that a replica signs before it executes its own exclusion.
	exclusionDelayRounds = 8
)

// newBudgets returns a token bucket for each author. A replica acknowledges a block only when the
// bucket of its author covers the cost, which bounds the bytes and the execution time that a
// Byzantine author gets certified. The own bucket is smaller and slower, so that an honest block
// finds tokens at its receivers in spite of jitter.
func newBudgets(config Config) []*rate.Limiter {
	budgets := make([]*rate.Limiter, config.ReplicaCount)
	for author := range budgets {
		budgets[author] = rate.NewLimiter(rate.Limit(config.CostPerSecond), 2*config.MaxBlockCost)
	}
	budgets[config.Self] = rate.NewLimiter(rate.Limit(config.CostPerSecond)*0.95, config.MaxBlockCost)
	return budgets
}

func getLimiterTime(now time.Duration) time.Time { return time.Unix(0, int64(now)) }

// computeBudgetTime returns when the budget of author covers its held block. A block that is already
// certified, or is this replica's own, needs no tokens.
func (c *Core) computeBudgetTime(now time.Duration, state *roundState, author int) time.Duration {
	deficit := float64(c.getUnpaidCost(state, author)) - c.budgets[author].TokensAt(getLimiterTime(now))
	if author == c.config.Self || deficit < 1 {
		return now
	}
	return now + time.Duration(deficit*float64(time.Second)/float64(c.config.CostPerSecond))
}

func (c *Core) getUnpaidCost(state *roundState, author int) int {
	if state.certified.Contains(author) || author == c.config.Self {
		return 0
	}
	return state.slots[author].cost
}

// mayHoldUncertified reports whether b, which has no certificate, is within the memory of its author.
func (c *Core) mayHoldUncertified(b *block.Block) bool {
	if c.excluded.Contains(b.Author) && b.Round > c.exclusionRounds[b.Author] || len(b.Items) == 0 {
		return len(b.Items) == 0
	}
	cost := c.config.computePayloadCost(b.Items)
	return cost <= c.config.MaxBlockCost && c.computeUnacceptedCost(b.Author)+cost <= maxUnacceptedBlocks*c.config.MaxBlockCost
}

func (c *Core) computeUnacceptedCost(author int) (cost int) {
	for _, state := range c.dag.rounds {
		if (state.held &^ state.accepted).Contains(author) {
			cost += state.slots[author].cost
		}
	}
	return cost
}

// computeOwnBudget leaves one of maxUnacceptedBlocks unused, for receivers that are slightly behind.
func (c *Core) computeOwnBudget(now time.Duration) int {
	remainingCost := (maxUnacceptedBlocks-1)*c.config.MaxBlockCost - c.computeUnacceptedCost(c.config.Self)
	return min(remainingCost, int(c.budgets[c.config.Self].TokensAt(getLimiterTime(now))))
}

// SetExcluded records whether the ledger excludes replica. An excluded replica has no budget, is
// not awaited and does not raise the pace. Its empty blocks still count toward quorums, so that
// the command that reinstates it can be ordered.
func (c *Core) SetExcluded(replica int, isExcluded bool) {
	if isExcluded && !c.excluded.Contains(replica) && replica != c.config.Self {
		// The replica signs a few more blocks before it executes its own exclusion.
		c.exclusionRounds[replica] = c.quorumRound + exclusionDelayRounds
	}
	c.excluded.SetMember(replica, isExcluded)
}
