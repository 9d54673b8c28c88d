package consensus

import (
	"slices"

	"github.com/lorvane/quorate/internal/block"
	"github.com/lorvane/quorate/internal/wire"
)

// Commit is the output of one committed leader.
type Commit struct {
	Leader block.Reference
	// Blocks is the leader's undelivered history, sorted by (round, author, digest).
	Blocks []*block.Block
	// Collected holds the own blocks that no commit will deliver. The caller proposes their
	// payload again.
	Collected []*block.Block
}

// NextCommit returns the next commit, if its slot and all earlier ones are decided, and collects
// the rounds that no later commit can deliver.
func (c *Core) NextCommit() (Commit, bool) {
	c.decideSlots()
	leader := c.findFirstUnskippedSlot(c.leaderRound + 1)
	if leader == nil {
		return Commit{}, false
	}
	commit := Commit{Leader: leader.Reference, Blocks: c.deliverHistory(leader)}
	c.leaderRound = leader.Round
	c.admission.lastCommitTime = c.now
	commit.Collected = c.collectGarbage()
	return commit, true
}

// GetPosition returns the position after the last commit that NextCommit returned. It is
// identical on every node.
func (c *Core) GetPosition() *wire.ConsensusPosition {
	var delivered []block.Reference
	for _, state := range c.dag.rounds {
		for _, slot := range state.slots {
			for _, v := range slot {
				if v.isDelivered {
					delivered = append(delivered, v.Reference)
				}
			}
		}
	}
	slices.SortFunc(delivered, block.Reference.Compare)
	position := &wire.ConsensusPosition{LeaderRound: c.leaderRound}
	for _, reference := range delivered {
		position.Delivered = append(position.Delivered, reference.ToWire())
	}
	return position
}

func (c *Core) deliverHistory(leader *vertex) []*block.Block {
	history := make([]*vertex, 0, 2*c.config.ReplicaCount)
	c.dag.startTraversal()
	c.dag.visitHistory(leader, func(ancestor *vertex) bool {
		history = append(history, ancestor)
		return true
	})
	slices.SortFunc(history, func(left, right *vertex) int { return left.Compare(right.Reference) })
	blocks := make([]*block.Block, len(history))
	for index, delivered := range history {
		blocks[index] = delivered.block
		delivered.block, delivered.parents, delivered.isDelivered = removePayload(delivered.block), nil, true
		c.admission.releaseVertex(delivered)
	}
	return blocks
}

// collectGarbage returns the own blocks that it removed undelivered.
func (c *Core) collectGarbage() []*block.Block {
	garbageRound := c.config.computeGarbageRound(c.leaderRound)
	var undelivered []*block.Block
	c.dag.removeRounds(garbageRound, func(removed *vertex) {
		if !removed.isDelivered {
			undelivered = append(undelivered, removed.block)
			c.admission.releaseVertex(removed)
		}
	})
	dropped, ready := c.buffer.removeRounds(garbageRound)
	c.acceptCandidates(ready)
	return slices.DeleteFunc(append(undelivered, dropped...), func(b *block.Block) bool { return b.Author != c.config.Self })
}
