package consensus

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/block"
)

// The budget of an author is the sum of its token bucket and of its unexpired refunds, less the cost of
// its blocks that this replica has acknowledged and not yet accepted. A replica acknowledges a block
// only if the budget covers it, and charges the cost when it accepts the block. Bytes without an
// effect are thus bounded by the bucket, whether the author sends them steadily or withholds them
// and releases them at once, while the budget of an author with real work doubles with each commit.
// A second bucket, the ceiling, limits that sum. It bounds what Byzantine authors can make a replica
// fetch even if clients give them real work.
const (
	// An author's blocks may cost as much as maxUnacceptedBlocks full blocks while they have no certificate.
	maxUnacceptedBlocks = 2
	// maxBufferedBlocks also counts certified blocks that lack a parent. A replica that fetches missed
	// rounds keeps the blocks that arrive meanwhile, and so need not fetch those too.
	maxBufferedBlocks = 8 * maxUnacceptedBlocks
	// ownRefundRounds is for how many rounds this replica uses its own refunds. Its peers keep them for
	// GarbageDepth rounds, so that they cover a block that is slow to arrive.
	ownRefundRounds = 16
	// exclusionDelayRounds covers the blocks that a replica signs before it executes its own exclusion.
	exclusionDelayRounds = 8
	minBudgetRetryDelay  = 10 * time.Millisecond
)

func (c *Config) computePayloadCost(items [][]byte) (cost int) {
	for _, item := range items {
		cost += c.ComputeItemCost(item)
	}
	return cost
}

func (c *Core) createBuckets() {
	c.buckets = c.newBuckets(c.config.CostPerSecond, c.config.BurstCost)
	c.ceilings = c.newBuckets(c.config.CeilingCostPerSecond, c.config.CeilingBurstCost)
}

// newBuckets returns a token bucket for each author. The own bucket is smaller and slower, so that an
// honest block finds tokens at its receivers in spite of jitter.
func (c *Core) newBuckets(costPerSecond, burstCost int) []*rate.Limiter {
	buckets := make([]*rate.Limiter, c.dag.replicaCount)
	for author := range buckets {
		buckets[author] = rate.NewLimiter(rate.Limit(costPerSecond), burstCost*5/4)
	}
	buckets[c.config.Self] = rate.NewLimiter(rate.Limit(costPerSecond)*0.95, burstCost)
	return buckets
}

func countTokens(now time.Duration, bucket *rate.Limiter) int {
	return int(bucket.TokensAt(getLimiterTime(now)))
}

func takeTokens(now time.Duration, bucket *rate.Limiter, cost int) {
	bucket.ReserveN(getLimiterTime(now), min(cost, countTokens(now, bucket)))
}

// SetOrdering adopts the costs and budgets of the active rules version. They determine only when a block is
// acknowledged, so replicas may adopt them at different times. The garbage depth stays that of the Config.
func (c *Core) SetOrdering(ordering rules.Ordering) {
	if ordering.GarbageDepth = c.config.GarbageDepth; ordering != c.config.Ordering {
		c.config.Ordering = ordering
		c.createBuckets()
	}
}

// GetConfig returns the configuration with the ordering rules that are in force.
func (c *Core) GetConfig() Config { return c.config }

func getLimiterTime(now time.Duration) time.Time { return time.Unix(0, int64(now)) }

// AddRefunds adds the refunds of an executed commit, indexed by author, to the last commit that NextCommit returned.
func (c *Core) AddRefunds(refunds []int) {
	state := c.dag.getRound(c.committedRound)
	for author, refund := range refunds {
		state.slots[author].refund += refund
	}
}

// listRefundRounds returns the rounds whose refunds author may use, the oldest first.
func (c *Core) listRefundRounds(author int) []*roundState {
	rounds := c.dag.rounds[:min(len(c.dag.rounds), int(c.committedRound-c.dag.garbageRound))]
	if author == c.config.Self {
		return rounds[max(0, len(rounds)-ownRefundRounds):]
	}
	return rounds
}

func (c *Core) computeBudget(now time.Duration, author int) int {
	budget := countTokens(now, c.buckets[author])
	for _, state := range c.listRefundRounds(author) {
		budget += state.slots[author].refund
	}
	budget, unaccepted := min(budget, countTokens(now, c.ceilings[author])), c.sumUnacceptedCosts(author)
	if author == c.config.Self {
		return budget - unaccepted.total
	}
	return budget - unaccepted.acknowledged
}

// chargeBudget leaves no debt, because a replica that catches up accepts the blocks of many seconds at once.
func (c *Core) chargeBudget(now time.Duration, author, cost int) {
	takeTokens(now, c.ceilings[author], cost)
	for _, state := range c.listRefundRounds(author) {
		used := min(cost, state.slots[author].refund)
		cost, state.slots[author].refund = cost-used, state.slots[author].refund-used
	}
	takeTokens(now, c.buckets[author], cost)
}

// computeBudgetTime returns the earliest time at which the budget of author can cover its held block.
// A block that is already certified, or is this replica's own, needs no budget.
//
// A round that is not complete may need the block, and after a restart its author and this replica
// can disagree on the budget. The time for which the round has been open therefore counts at the
// rate of the bucket, so that no disagreement halts ordering.
func (c *Core) computeBudgetTime(now time.Duration, state *roundState, author int) time.Duration {
	if state.certified.Contains(author) || author == c.config.Self {
		return now
	}
	deficit := state.slots[author].cost - c.computeBudget(now, author)
	if deficit <= 0 {
		return now
	}
	// The deficit can persist while the buckets are full, so a small one must not cause a busy loop.
	retryTime := now + max(time.Duration(deficit)*time.Second/time.Duration(c.config.CeilingCostPerSecond), minBudgetRetryDelay)
	if state.round > c.quorumRound {
		return min(retryTime, state.openTime+time.Duration(deficit)*time.Second/time.Duration(c.config.CostPerSecond))
	}
	return retryTime
}

// mayHoldUncertified reports whether b, which has no certificate, is within the memory of its author.
func (c *Core) mayHoldUncertified(b *block.Block) bool {
	if c.excluded.Contains(b.Author) && b.Round > c.exclusionRounds[b.Author] || len(b.Items) == 0 {
		return len(b.Items) == 0
	}
	cost, limit, unaccepted := c.config.computePayloadCost(b.Items), c.config.MaxBlockCost, c.sumUnacceptedCosts(b.Author)
	return cost <= limit && unaccepted.uncertified+cost <= maxUnacceptedBlocks*limit && unaccepted.total+cost <= maxBufferedBlocks*limit
}

// unacceptedCosts sums the held blocks of one author that are not accepted: all of them, those without
// a certificate, and those that this replica has acknowledged.
type unacceptedCosts struct{ total, uncertified, acknowledged int }

func (c *Core) sumUnacceptedCosts(author int) (costs unacceptedCosts) {
	for _, state := range c.dag.rounds {
		if !(state.held &^ state.accepted).Contains(author) {
			continue
		}
		cost := state.slots[author].cost
		costs.total += cost
		if !state.certified.Contains(author) {
			costs.uncertified += cost
		}
		if state.acknowledged[c.config.Self].Contains(author) {
			costs.acknowledged += cost
		}
	}
	return costs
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
