package consensus

import (
	"slices"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// penaltyGapRounds separates two penalties of one author. A conflict need not be evidence, so the
// author's blocks are still ordered, in the gaps, until it is excluded.
const penaltyGapRounds = 3

// recordConflict starts a penalty that ends before the conflicting round is collected.
func (c *Core) recordConflict(author int, round uint64) {
	if endRound := c.admission.penaltyEndRounds[author]; endRound == 0 || c.dag.quorumRound >= endRound+penaltyGapRounds {
		c.admission.penaltyEndRounds[author] = round + c.config.GarbageDepth/2
	}
}

// listEquivocators returns the peers under a penalty, which is permanent once they are excluded.
// A parent of theirs makes every peer that holds another version fetch it, which costs each round
// a fetch. The set is empty while the cluster is idle or backed off.
func (c *Core) listEquivocators() replicaset.Set {
	var equivocators replicaset.Set
	if c.admission.workCount == 0 || c.computeBackoffLevel() > 0 {
		return 0
	}
	for peer, endRound := range c.admission.penaltyEndRounds {
		if peer != c.config.Self && (c.dag.quorumRound < endRound || endRound > 0 && c.excluded.Contains(peer)) {
			equivocators.Add(peer)
		}
	}
	return equivocators
}

// canOmitAuthors reports whether the other blocks of round hold a quorum, and a quorum of
// supporters if round has one.
func (c *Core) canOmitAuthors(round uint64, omitted replicaset.Set) bool {
	for _, leader := range c.dag.getSlot(round-1, c.config.GetLeader(round-1)) {
		if leader.supporters.Count() >= c.quorum {
			return (leader.supporters &^ omitted).Count() >= c.quorum
		}
	}
	return (c.dag.getRound(round).authors &^ omitted).Count() >= c.quorum
}

// selectParents returns one block of each author in the previous round, and the older
// undelivered blocks that are not ancestors of those or of an own block. It omits equivocators
// where it can.
func (c *Core) selectParents(round uint64) []block.Reference {
	if round == 1 {
		return nil
	}
	parents := make([]block.Reference, 0, c.config.ReplicaCount)
	c.dag.startTraversal()
	addParent := func(parent *vertex) {
		parents = append(parents, parent.Reference)
		c.dag.visitHistory(parent, func(ancestor *vertex) bool { return !ancestor.isReached })
	}
	omitted := c.listEquivocators()
	canOmit := c.canOmitAuthors(round-1, omitted)
	for author, slot := range c.dag.getRound(round - 1).slots {
		if len(slot.vertices) > 0 && (!canOmit || !omitted.Contains(author)) {
			addParent(slices.MaxFunc(slot.vertices, func(left, right *vertex) int { return c.scoreParent(left) - c.scoreParent(right) }))
		}
	}
	maxParentCount := block.MaxParentsPerReplica * c.config.ReplicaCount
	for older := round - 2; older > c.dag.garbageRound; older-- {
		if c.dag.getRound(older).undeliveredCount == 0 {
			continue
		}
		for author, slot := range c.dag.getRound(older).slots {
			for _, v := range slot.vertices {
				if !v.isDelivered && !v.isReached && !c.dag.isVisited(v) && !(omitted | c.excluded).Contains(author) && len(parents) < maxParentCount {
					addParent(v)
					break
				}
			}
		}
	}
	slices.SortFunc(parents, block.Reference.Compare)
	return parents
}

// scoreParent ranks the blocks of an equivocator by their contribution to commits.
func (c *Core) scoreParent(v *vertex) int {
	score := v.supporters.Count()
	for _, parent := range v.parents {
		if parent.Round == v.Round-1 && c.isLeaderBlock(parent) {
			score += 2 * parent.supporters.Count()
		}
	}
	if slices.ContainsFunc(v.certified, c.isLeaderBlock) {
		score++
	}
	return score
}

func (c *Core) isLeaderBlock(v *vertex) bool { return v.Author == c.config.GetLeader(v.Round) }

func (c *Core) markAncestorsReached(own *vertex) {
	c.dag.startTraversal()
	for _, parent := range own.parents {
		c.dag.visitHistory(parent, func(ancestor *vertex) bool {
			wasReached := ancestor.isReached
			ancestor.isReached = true
			return !wasReached
		})
	}
}
