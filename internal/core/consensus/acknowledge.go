package consensus

import (
	"time"

	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// RestrictSigning keeps NextProposal above ownRound, and NextAcknowledgement at or above
// firstAcknowledgedRound. Recovery supplies both.
func (c *Core) RestrictSigning(ownRound, firstAcknowledgedRound uint64) {
	c.ownRound, c.firstAcknowledgedRound = max(c.ownRound, ownRound), firstAcknowledgedRound
}

// NextAcknowledgement returns the acknowledgement to sign at now, or nil. Its blocks are in the
// next Effects unless they are stored already.
//
// A round is acknowledged only once a quorum of authors has proposed in it or above. The round cannot
// complete earlier. Recovery relies on this to bound the rounds that a replica has acknowledged.
// The parents of a block are not awaited, so no fetch can delay a certificate.
func (c *Core) NextAcknowledgement(now time.Duration) *block.Acknowledgement {
	c.acknowledgementDeadline = NoDeadline
	for _, state := range c.dag.rounds {
		authors := state.held &^ state.delivered &^ state.acknowledged[c.config.Self]
		if authors == 0 || state.round < c.firstAcknowledgedRound || state.certified == 0 && c.dag.listAuthorsFrom(state.round).Count() < c.quorum {
			continue
		}
		state.openTime = min(state.openTime, now)
		for author := range authors.All() {
			if budgetTime := c.computeBudgetTime(now, state, author); budgetTime > now {
				authors.Remove(author)
				c.acknowledgementDeadline = min(c.acknowledgementDeadline, budgetTime)
			}
		}
		if authors == 0 {
			continue
		}
		state.acknowledgementDeadline = min(state.acknowledgementDeadline, now+c.config.computeAcknowledgementDelay())
		awaited := c.listTimelyAuthors(state.round-1) &^ state.held &^ c.disconnected &^ c.excluded
		// An undecided slot holds back every commit, and its author can also cause this wait in each round.
		if awaited != 0 && c.countUndecidedRounds() <= anchorDistance && now < state.acknowledgementDeadline {
			c.acknowledgementDeadline = min(c.acknowledgementDeadline, state.acknowledgementDeadline)
			continue
		}
		state.acknowledgementDeadline = NoDeadline
		draft := &block.Acknowledgement{Epoch: c.membership.Epoch, Round: state.round, Signer: c.config.Self, Authors: authors}
		for author := range authors.All() {
			c.storeBlock(state, author)
			draft.Digests = append(draft.Digests, state.slots[author].block.Digest[:]...)
		}
		return draft
	}
	return nil
}

// listTimelyAuthors returns the authors whose block of round arrived within twice the acknowledgement delay.
// Waiting for another author would probably delay the next acknowledgement without covering its block.
func (c *Core) listTimelyAuthors(round uint64) (authors replicaset.Set) {
	state := c.dag.getRound(round)
	for author := range state.held.All() {
		authors.SetMember(author, state.slots[author].arrivalTime-2*c.config.computeAcknowledgementDelay() <= state.openTime)
	}
	return authors
}

// computeAcknowledgementDelay grows above 36 replicas, whose blocks take longer to verify. Each late block
// gets an acknowledgement of its own, whose verification makes the blocks of the next round later still.
func (c *Config) computeAcknowledgementDelay() time.Duration {
	return max(timing.AcknowledgementDelay, 10*time.Millisecond*time.Duration((c.ReplicaCount-19)/6))
}
