package consensus

import (
	"time"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// maxRoundsAhead bounds how far above the quorum round a block or acknowledgement is kept.
const maxRoundsAhead = 64

// SetExtraRoundsAhead adds roundCount to maxRoundsAhead. A lower roundCount discards no round.
func (c *Core) SetExtraRoundsAhead(roundCount uint64) { c.extraRoundsAhead = roundCount }

// openRound returns the state of round, or nil if the core keeps nothing of that round.
func (c *Core) openRound(epoch uint32, round uint64) *roundState {
	if epoch != c.membership.Epoch || round <= c.dag.garbageRound || round > max(c.quorumRound+maxRoundsAhead+c.extraRoundsAhead, c.dag.getHighestRound()) {
		return nil
	}
	return c.dag.extendTo(round)
}

// AddBlock offers a verified block that peer sender sent, or that this replica has just signed.
// A block without a certificate is held only if it comes from its author.
// An own block is held from any sender, because a peer returns one that this replica's disk has lost.
func (c *Core) AddBlock(now time.Duration, sender int, b *block.Block) {
	c.recordAuthorProgress(now, b)
	state := c.openRound(b.Epoch, b.Round)
	if state == nil || len(b.Parents) == 0 && b.Round != c.genesisRound+1 {
		return
	}
	c.CompareHeader(b.Header)
	if state.certified.Contains(b.Author) || b.Author == c.config.Self || sender == b.Author && c.mayHoldUncertified(b) {
		c.holdBlock(now, state, b, false)
	}
}

// RestoreRound offers all acknowledgements and blocks of one round above the garbage round from the
// replica's own disk. A restored block is the one that the replica may have acknowledged.
func (c *Core) RestoreRound(now time.Duration, certificate block.RoundCertificate, blocks []*block.Block) {
	if len(certificate) > 0 {
		c.applyCertificate(now, c.dag.extendTo(certificate[0].Round), certificate, true)
	}
	for _, b := range blocks {
		c.holdBlock(now, c.dag.extendTo(b.Round), b, true)
	}
}

// CompareHeader reports a Conflict if the verified header differs from the held block of its slot.
func (c *Core) CompareHeader(header *wire.BlockHeader) {
	state, author := c.dag.getRound(header.Round), int(header.Author)
	if header.Epoch != c.membership.Epoch || !(state.held &^ state.conflicting).Contains(author) {
		return
	}
	if held := state.slots[author].block; held.Reference != block.ComputeReference(header) {
		state.conflicting.Add(author)
		c.effects.Conflicts = append(c.effects.Conflicts, Conflict{First: held.Header, Second: header})
	}
}

func (c *Core) holdBlock(now time.Duration, state *roundState, b *block.Block, isStored bool) {
	target, isCertified := &state.slots[b.Author], state.certified.Contains(b.Author)
	if (state.held | state.delivered).Contains(b.Author) || isCertified && target.certifiedDigest != b.Digest {
		return
	}
	target.block, target.arrivalTime, target.cost = b, now, c.config.computePayloadCost(b.Items)
	state.held.Add(b.Author)
	state.stored.SetMember(b.Author, isStored)
	state.work.SetMember(b.Author, IsWork(b))
	for _, earlier := range state.acknowledgements {
		c.checkMismatch(state, earlier.Acknowledgement, b.Author)
	}
	if b.Author == c.config.Self {
		c.ownRound = max(c.ownRound, b.Round)
		c.storeBlock(state, b.Author)
	}
	if isCertified {
		c.acceptBlocks(now, b.Round)
	}
}

// IsWork reports whether b keeps the cluster at the fast pace until it is delivered. Every block
// ends with one routine item, the report of its author, and that alone is no work.
func IsWork(b *block.Block) bool { return len(b.Items) > 1 }

func (c *Core) storeBlock(state *roundState, author int) {
	if !state.stored.Contains(author) {
		state.stored.Add(author)
		c.effects.Blocks = append(c.effects.Blocks, state.slots[author].block)
	}
}

// acceptBlocks accepts the certified blocks from firstRound upward that lack no parent.
func (c *Core) acceptBlocks(now time.Duration, firstRound uint64) {
	for round := firstRound; round <= c.dag.getHighestRound(); round++ {
		state := c.dag.getRound(round)
		for author := range (state.held & state.certified &^ state.accepted).All() {
			if b := state.slots[author].block; c.dag.hasParents(b) && c.admitParentsDigest(state, b) {
				state.accepted.Add(author)
				c.storeBlock(state, author)
				c.chargeBudget(now, author, state.slots[author].cost)
				c.countSupport(b)
			}
		}
		if round > c.quorumRound && state.accepted.Count() >= c.quorum {
			c.quorumRound, c.quorumTime = round, now
			c.pacemaker.recordQuorum(now, round)
			c.appendQuorumRecord()
		}
	}
}
