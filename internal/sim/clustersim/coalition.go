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
	// honestAuthors holds the authors of the honest blocks by round.
	honestAuthors map[uint64]replicaset.Set
	// handleHonestBlock observes the first transmission of each honest block.
	handleHonestBlock func(*block.Block)
	// endorsed holds the block of a slot that the coalition acknowledges to one receiver.
	endorsed map[endorsementKey][32]byte
}

type endorsementKey struct {
	round            uint64
	author, receiver int
}

func newCoalition(r *timedRun) *coalition {
	c := &coalition{timedRun: r, honestAuthors: map[uint64]replicaset.Set{}, endorsed: map[endorsementKey][32]byte{}}
	for slot := range r.signed.lastBySlot {
		c.honestAuthors[slot.round] |= 1 << slot.machine.index
	}
	r.signed.observeBlock = func(sent *block.Block) {
		c.honestAuthors[sent.Round] |= 1 << sent.Author
		c.handleHonestBlock(sent)
	}
	return c
}

func (c *coalition) signDraft(draft block.Draft) *block.Block {
	if !c.byzantine.Contains(draft.Author) {
		panic("the coalition signs with an honest key")
	}
	return block.Sign(draft, c.log.memberships[0], c.machines[draft.Author].key)
}

func (c *coalition) signAcknowledgement(draft *block.Acknowledgement) *wire.PeerMessage {
	draft.Sign(c.log.memberships[0], c.machines[draft.Signer].key)
	return &wire.PeerMessage{Kind: &wire.PeerMessage_Acknowledgement{Acknowledgement: draft.ToWire()}}
}

// acknowledgeBlock sends the acknowledgements of all Byzantine replicas to receivers after delay.
func (c *coalition) acknowledgeBlock(signed *block.Block, receivers replicaset.Set, delay time.Duration) {
	for signer := range c.byzantine.All() {
		draft := &block.Acknowledgement{Round: signed.Round, Signer: signer, Authors: 1 << signed.Author, Digests: signed.Digest[:]}
		c.injectMessage(signer, receivers, c.signAcknowledgement(draft), delay)
	}
}

// applyEndorsements makes a Byzantine replica's acknowledgement name the blocks that are endorsed
// to receiver, in place of those that its process holds.
func (c *coalition) applyEndorsements(content *wire.PeerMessage, receiver int) *wire.PeerMessage {
	draft := requireValue(block.ParseAcknowledgement(content.GetAcknowledgement(), productionReplicaCount))
	var digests []byte
	for author := range draft.Authors.All() {
		digest, isEndorsed := c.endorsed[endorsementKey{draft.Round, author, receiver}]
		if !isEndorsed {
			digest = draft.GetReference(author).Digest
		}
		digests = append(digests, digest[:]...)
	}
	if slices.Equal(digests, draft.Digests) {
		return content
	}
	draft.Digests = digests
	return c.signAcknowledgement(draft)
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
