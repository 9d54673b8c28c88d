package consensus

import "github.com/lorvane/quorate/internal/protocol/block"

// anchorDistance is the least number of rounds from a slot to the leader slot that can decide it.
const anchorDistance = 2

// countSupport records the slots of the previous round that the newly accepted b references.
func (c *Core) countSupport(b *block.Block) {
	c.needsDecision = true
	if b.Round-1 > c.committedRound {
		for author := range b.Parents[0].All() {
			c.dag.getRound(b.Round - 1).slots[author].supporters.Add(b.Author)
		}
	}
}

func (c *Core) isRoundDecided(round uint64) bool {
	return c.dag.getRound(round).decided.Count() == c.dag.replicaCount
}

// countUndecidedRounds counts the rounds from the first with an undecided slot to the quorum round.
func (c *Core) countUndecidedRounds() uint64 {
	c.decideSlots()
	round := c.committedRound
	for c.isRoundDecided(round + 1) {
		round++
	}
	return c.quorumRound - round
}

// decideSlots applies the direct and the indirect rule to every undecided slot. It descends,
// because the indirect rule depends on higher rounds. A decision is final.
func (c *Core) decideSlots() {
	if !c.needsDecision {
		return
	}
	c.needsDecision = false
	for next := c.quorumRound; next > c.committedRound+1; next-- {
		state := c.dag.getRound(next - 1)
		c.applyDirectRule(state)
		if !c.isRoundDecided(state.round) {
			c.applyIndirectRule(state)
		}
	}
}

// applyDirectRule commits a slot that a quorum of the next round references, and skips a slot that
// a quorum of the next round omits.
func (c *Core) applyDirectRule(state *roundState) {
	voters := c.dag.getRound(state.round + 1).accepted
	for author := range state.slots {
		supporters := state.slots[author].supporters
		if isSupported := supporters.Count() >= c.quorum; isSupported || (voters&^supporters).Count() >= c.quorum {
			state.decideSlot(author, isSupported)
		}
	}
}

// applyIndirectRule decides the remaining slots of a round by its anchor: the first leader slot, two
// or more rounds later, that is not skipped. The anchor's history holds a quorum of the next round,
// so it has more than f supporters of a slot that any replica commits directly. A slot that any
// replica skips directly has at most f supporters in the whole DAG.
func (c *Core) applyIndirectRule(state *roundState) {
	for round := state.round + anchorDistance; ; round++ {
		anchorState, leader := c.dag.getRound(round), c.getLeader(round)
		if !anchorState.decided.Contains(leader) {
			return
		}
		if anchorState.committed.Contains(leader) {
			history := c.dag.listHistory(round, 1<<leader, state.round+1)
			for author := range state.slots {
				supporters := state.slots[author].supporters & history[len(history)-1]
				state.decideSlot(author, supporters.Count() > c.membership.GetFaultLimit())
			}
			return
		}
	}
}

func (r *roundState) decideSlot(author int, isCommitted bool) {
	if !r.decided.Contains(author) {
		r.decided.Add(author)
		r.committed.SetMember(author, isCommitted)
	}
}
