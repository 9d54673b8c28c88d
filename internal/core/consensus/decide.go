package consensus

import "github.com/lorvane/quorate/internal/protocol/replicaset"

// countSupport records which blocks the newly accepted v supports and certifies.
func (c *Core) countSupport(v *vertex) {
	c.needsDecision = true
	if v.Round-1 <= c.committedRound {
		return
	}
	var supported replicaset.Set
	v.certified = make([]*vertex, 0, c.config.ReplicaCount)
	c.dag.startTraversal()
	for _, parent := range v.parents {
		if parent.Round != v.Round-1 {
			continue
		}
		supported.Add(parent.Author)
		parent.supporters.Add(v.Author)
		for _, grandparent := range parent.parents {
			if grandparent.Round == v.Round-2 && c.dag.countVisit(grandparent) == c.quorum {
				grandparent.certifiers.Add(v.Author)
				v.certified = append(v.certified, grandparent)
			}
		}
	}
	previous := c.dag.getRound(v.Round - 1)
	for author := range previous.slots {
		if !supported.Contains(author) {
			previous.slots[author].nonSupporters.Add(v.Author)
		}
	}
}

// decideSlots applies the direct and the indirect rule to every undecided slot. It descends,
// because the indirect rule depends on higher rounds. A decision is final.
func (c *Core) decideSlots() {
	if !c.needsDecision {
		return
	}
	c.needsDecision = false
	for round := c.dag.getHighestRound(); round > c.committedRound; round-- {
		state := c.dag.getRound(round)
		for author := range state.slots {
			if undecided := &state.slots[author]; !undecided.isDecided {
				undecided.committed, undecided.isDecided = c.applyDirectRule(undecided)
			}
		}
		if !state.isDecided() {
			c.applyIndirectRule(round)
		}
	}
}

// applyDirectRule returns a nil block for a skipped slot.
func (c *Core) applyDirectRule(undecided *slot) (committed *vertex, isDecided bool) {
	for _, proposed := range undecided.vertices {
		if proposed.certifiers.Count() >= c.quorum {
			return proposed, true
		}
	}
	return nil, undecided.nonSupporters.Count() >= c.quorum
}

// applyIndirectRule decides the remaining slots of round, if it has an anchor. It agrees with the
// direct rule on every other node: the anchor's history holds a quorum of blocks of round+2, which
// intersects any quorum of certifiers in an honest author.
func (c *Core) applyIndirectRule(round uint64) {
	anchor := c.findAnchor(round + 3)
	if anchor == nil {
		return
	}
	slots := c.dag.getRound(round).slots
	c.dag.startTraversal()
	c.dag.visitHistory(anchor, func(ancestor *vertex) bool {
		if ancestor.Round == round+2 {
			for _, certified := range ancestor.certified {
				if !slots[certified.Author].isDecided {
					slots[certified.Author].committed = certified
				}
			}
		}
		return ancestor.Round > round+2
	})
	for author := range slots {
		slots[author].isDecided = true
	}
}

// findAnchor returns the committed block of the first leader slot from firstRound that is not
// skipped, or nil if that slot is undecided.
func (c *Core) findAnchor(firstRound uint64) *vertex {
	for round := firstRound; round <= c.dag.getHighestRound(); round++ {
		if leader := c.getLeaderSlot(round); !leader.isDecided || leader.committed != nil {
			return leader.committed
		}
	}
	return nil
}

// getLeaderSlot requires a round that the DAG holds.
func (c *Core) getLeaderSlot(round uint64) *slot {
	return &c.dag.getRound(round).slots[c.config.GetLeader(round)]
}

func (c *Core) isLeaderSlotDecided(round uint64) bool {
	return round <= c.committedRound || c.getLeaderSlot(round).isDecided
}
