package clustersim

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// coalition holds the means of the Byzantine replicas of a timed run. They share their keys, see
// each honest block as it is sent, and can send any message at any time.
type coalition struct {
	*timedRun
	// honestBlocks holds the references of the honest blocks by round.
	honestBlocks map[uint64][]block.Reference
	// handleHonestBlock, if not nil, observes the first transmission of each honest block.
	handleHonestBlock func(*block.Block)
	forgedCount       uint64
}

func newCoalition(r *timedRun) *coalition {
	c := &coalition{timedRun: r, honestBlocks: map[uint64][]block.Reference{}}
	r.signed.observeBlock = func(sent *block.Block) {
		c.honestBlocks[sent.Round] = append(c.honestBlocks[sent.Round], sent.Reference)
		if c.handleHonestBlock != nil {
			c.handleHonestBlock(sent)
		}
	}
	return c
}

// listParents returns the honest blocks that precede round, and invents references until they are
// a quorum.
func (c *coalition) listParents(round uint64) []block.Reference {
	parents := slices.Clone(c.honestBlocks[round-1])
	for author := 0; len(parents) < c.getQuorum(); author++ {
		if !slices.ContainsFunc(parents, func(parent block.Reference) bool { return parent.Author == author }) {
			parents = append(parents, block.Reference{Round: round - 1, Author: author})
		}
	}
	return parents
}

// signDraft signs with the key of the draft's author. A draft without an incarnation gets a new
// one, so that the block is no evidence.
func (c *coalition) signDraft(draft block.Draft) *block.Block {
	if !c.byzantine.Contains(draft.Author) {
		panic("the coalition signs with an honest key")
	}
	if c.forgedCount++; draft.Incarnation == 0 {
		draft.Incarnation = c.forgedCount
	}
	draft.Parents = slices.Compact(slices.SortedFunc(slices.Values(draft.Parents), block.Reference.Compare))
	return block.Sign(draft, c.log.memberships[0], c.machines[draft.Author].key)
}

// injectMessage sends content after delay. The coalition's links have no delay of their own.
func (c *coalition) injectMessage(sender int, receivers replicaset.Set, content *wire.PeerMessage, delay time.Duration) {
	c.scheduleAfter(delay, func() {
		for _, m := range c.machines {
			if m.index != sender && receivers.Contains(m.index) && isRunning(m) {
				c.transmitMessage(c.machines[sender], m.process, content, 0)
			}
		}
	})
}

func wrapBlock(signed *block.Block) *wire.PeerMessage {
	return &wire.PeerMessage{Kind: &wire.PeerMessage_Block{Block: signed.Encoded}}
}
