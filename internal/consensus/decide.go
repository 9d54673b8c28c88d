package consensus

// countSupport records which leader blocks the newly accepted v supports and certifies.
func (c *Core) countSupport(v *vertex) {
	c.needsDecision = true
	if v.Round-1 <= c.leaderRound {
		return
	}
	leader := c.config.GetLeader(v.Round - 1)
	for _, parent := range v.parents {
		if parent.Round != v.Round-1 {
			continue
		}
		if parent.Author == leader {
			v.supported = parent
		}
		if v.certified == nil && parent.supported != nil && countSupportingParents(v, parent.supported) >= c.quorum {
			v.certified = parent.supported
			v.certified.certifiers.Add(v.Author)
		}
	}
	if v.supported != nil {
		v.supported.supporters.Add(v.Author)
	} else {
		c.dag.getRound(v.Round - 1).nonSupporters.Add(v.Author)
	}
}

func countSupportingParents(v, leader *vertex) int {
	count := 0
	for _, parent := range v.parents {
		if parent.supported == leader {
			count++
		}
	}
	return count
}

// decideSlots applies the direct and the indirect rule to every undecided slot. It descends,
// because the indirect rule depends on higher slots. A decision is final.
func (c *Core) decideSlots() {
	if !c.needsDecision {
		return
	}
	c.needsDecision = false
	for round := c.dag.getHighestRound(); round > c.leaderRound; round-- {
		state := c.dag.getRound(round)
		if !state.isDecided {
			state.committed, state.isDecided = c.applyDirectRule(round)
		}
		if !state.isDecided {
			state.committed, state.isDecided = c.applyIndirectRule(round)
		}
	}
}

// applyDirectRule returns a nil leader for a skipped slot.
func (c *Core) applyDirectRule(round uint64) (leader *vertex, isDecided bool) {
	state := c.dag.getRound(round)
	for _, proposed := range state.slots[c.config.GetLeader(round)] {
		if proposed.certifiers.Count() >= c.quorum {
			return proposed, true
		}
	}
	return nil, state.nonSupporters.Count() >= c.quorum
}

// applyIndirectRule agrees with the direct rule on every other node: the anchor's history holds
// a quorum of blocks of round+2, which intersects any quorum of certifiers in an honest author.
func (c *Core) applyIndirectRule(round uint64) (leader *vertex, isDecided bool) {
	anchor := c.findFirstUnskippedSlot(round + 3)
	if anchor == nil {
		return nil, false
	}
	c.dag.startTraversal()
	c.dag.visitHistory(anchor, func(ancestor *vertex) bool {
		if ancestor.Round == round+2 && ancestor.certified != nil {
			leader = ancestor.certified
		}
		return ancestor.Round > round+2
	})
	return leader, true
}

// findFirstUnskippedSlot returns the committed leader of the first slot from firstRound that is
// not skipped, or nil if that slot is undecided.
func (c *Core) findFirstUnskippedSlot(firstRound uint64) *vertex {
	for round := firstRound; ; round++ {
		state := c.dag.getRound(round)
		if state == nil || !state.isDecided {
			return nil
		}
		if state.committed != nil {
			return state.committed
		}
	}
}

func (c *Core) isSlotDecided(round uint64) bool {
	return round <= c.leaderRound || c.dag.getRound(round).isDecided
}
