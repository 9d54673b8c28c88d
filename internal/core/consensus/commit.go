package consensus

import (
	"slices"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Commit is the output of one round with a committed slot.
type Commit struct {
	Round uint64
	// Blocks is the undelivered history of the round's committed blocks, sorted by (round, author, digest).
	Blocks []*block.Block
	// Collected holds the own blocks that no commit will deliver. The caller proposes their
	// payload again.
	Collected []*block.Block
}

// NextCommit returns the next commit, if all slots up to its round are decided, and collects
// the rounds that no later commit can deliver.
func (c *Core) NextCommit() (Commit, bool) {
	c.decideSlots()
	for round := c.committedRound + 1; round <= c.dag.getHighestRound() && c.dag.getRound(round).isDecided(); round++ {
		if state := c.dag.getRound(round); slices.ContainsFunc(state.slots, func(s slot) bool { return s.committed != nil }) {
			blocks := c.deliverHistory(state)
			c.committedRound, c.admission.lastCommitTime = round, c.now
			return Commit{Round: round, Blocks: blocks, Collected: c.collectGarbage()}, true
		}
	}
	return Commit{}, false
}

// GetPosition returns the position after the last commit that NextCommit returned. It is
// identical on every node.
func (c *Core) GetPosition() *wire.ConsensusPosition {
	var delivered []block.Reference
	for _, state := range c.dag.rounds {
		for _, slot := range state.slots {
			for _, v := range slot.vertices {
				if v.isDelivered {
					delivered = append(delivered, v.Reference)
				}
			}
		}
	}
	slices.SortFunc(delivered, block.Reference.Compare)
	position := &wire.ConsensusPosition{CommittedRound: c.committedRound}
	for _, reference := range delivered {
		position.Delivered = append(position.Delivered, reference.ToWire())
	}
	return position
}

func (c *Core) deliverHistory(decided *roundState) []*block.Block {
	history := make([]*vertex, 0, 2*c.config.ReplicaCount)
	c.dag.startTraversal()
	for _, slot := range decided.slots {
		if slot.committed == nil {
			c.skippedSlotCount++
			continue
		}
		c.dag.visitHistory(slot.committed, func(ancestor *vertex) bool {
			history = append(history, ancestor)
			return true
		})
	}
	slices.SortFunc(history, func(left, right *vertex) int { return left.Compare(right.Reference) })
	blocks := make([]*block.Block, len(history))
	c.lastCommitItemCount = 0
	for index, delivered := range history {
		c.lastCommitItemCount += len(delivered.block.Items)
		blocks[index] = delivered.block
		delivered.block, delivered.parents, delivered.isDelivered = removePayload(delivered.block), nil, true
		c.dag.getRound(delivered.Round).undeliveredCount--
		c.admission.releaseVertex(delivered)
	}
	return blocks
}

// collectGarbage returns the own blocks that it removed undelivered.
func (c *Core) collectGarbage() []*block.Block {
	garbageRound := c.config.computeGarbageRound(c.committedRound)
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
