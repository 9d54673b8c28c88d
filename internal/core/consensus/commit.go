package consensus

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Commit is the output of one round with a committed slot.
type Commit struct {
	Round uint64
	// Blocks is the undelivered history of the round's committed blocks, sorted by round and author.
	Blocks []*block.Block
}

// HasCommit reports whether NextCommit would return a commit.
func (c *Core) HasCommit() bool { return c.findCommitRound() != nil }

func (c *Core) findCommitRound() *roundState {
	c.decideSlots()
	for round := c.committedRound + 1; c.isRoundDecided(round); round++ {
		if state := c.dag.getRound(round); state.committed != 0 {
			return state
		}
	}
	return nil
}

// NextCommit returns the next commit, if all slots up to its round are decided, and raises the
// garbage round. The caller proposes again the payload of its undelivered blocks up to that round.
func (c *Core) NextCommit(now time.Duration) (Commit, bool) {
	decided := c.findCommitRound()
	if decided == nil {
		return Commit{}, false
	}
	commit := Commit{Round: decided.round}
	for depth, authors := range slices.Backward(c.dag.listHistory(decided.round, decided.committed, c.dag.garbageRound+1)) {
		for author := range authors.All() {
			commit.Blocks = append(commit.Blocks, c.dag.getRound(decided.round-uint64(depth)).deliverBlock(author))
		}
	}
	c.skippedSlotCount += (decided.round-c.committedRound)*uint64(c.config.ReplicaCount) - uint64(decided.committed.Count())
	c.committedRound = decided.round
	c.dag.removeRounds(c.config.computeGarbageRound(c.genesisRound, c.committedRound))
	// A block that lacked only collected parents is now complete.
	c.acceptBlocks(now, c.dag.garbageRound+1)
	return commit, true
}

// deliverBlock returns the block of author and keeps only what evidence needs of it.
func (r *roundState) deliverBlock(author int) *block.Block {
	delivered := r.slots[author].block
	r.slots[author].block = &block.Block{Reference: delivered.Reference, Header: delivered.Header}
	r.delivered.Add(author)
	return delivered
}

// GetPosition returns the position after the last commit that NextCommit returned. It is
// identical on every replica.
func (c *Core) GetPosition() *wire.ConsensusPosition {
	position := &wire.ConsensusPosition{GenesisRound: c.genesisRound, CommittedRound: c.committedRound}
	for round := c.committedRound; round > c.dag.garbageRound; round-- {
		position.DeliveredAuthors = append(position.DeliveredAuthors, uint64(c.dag.getRound(round).delivered))
	}
	state := c.dag.getRound(c.committedRound)
	position.CommittedDigests = state.appendDigests(make([]byte, 0, state.delivered.Count()*sha256.Size), state.delivered)
	return position
}
