package consensus

import (
	"time"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// Proposal is the next block that the caller must sign.
type Proposal struct {
	Round   uint64
	Parents []replicaset.Set
	// ParentsDigest is the argument of block.AppendParentsDigest.
	ParentsDigest block.ParentsDigest
	// Budget bounds the sum of Config.ComputeItemCost over the block's items.
	Budget int
	// IsBackfill leaves the items to a proposal of a higher round, which follows at once.
	IsBackfill bool
}

// NextProposal returns the block to sign at now, if any. hasWork tells whether the caller has items
// that no commit has delivered yet.
//
// A replica that is behind proposes in every uncommitted round, and does not jump to the newest:
// a leader slot is committed by a quorum of the next round, which may need every honest author.
// After a short lag its items go into the round after its last block, even if that is committed. Peers
// may not have reached a later round, which would delay those items.
func (c *Core) NextProposal(now time.Duration, hasWork bool) (Proposal, bool) {
	c.proposalDeadline = NoDeadline
	round := max(c.ownRound, c.committedRound) + 1
	keepsNextRound := hasWork && c.pacemaker.proposedRound == c.ownRound && now > c.pacemaker.proposalTime &&
		c.ownRound > c.dag.garbageRound && c.ownRound+c.config.GarbageDepth/4 > c.committedRound
	if keepsNextRound {
		round = c.ownRound + 1
	}
	if round > c.genesisRound+1 && c.dag.getRound(round-1).accepted.Count() < c.quorum {
		return Proposal{}, false
	}
	if round > c.quorumRound && round > c.genesisRound+1 {
		if readyTime := max(c.computeWaitEnd(), c.computePacingEnd(hasWork)); now < readyTime {
			c.proposalDeadline = readyTime
			return Proposal{}, false
		}
		if c.isLeaderAwaited() {
			c.pacemaker.timeoutCount++
		}
	}
	c.pacemaker.previousProposalTime = c.pacemaker.proposalTime
	c.ownRound, c.pacemaker.proposedRound, c.pacemaker.proposalTime = round, round, now
	parents := c.selectParents(round)
	return Proposal{
		Round: round, Parents: parents, ParentsDigest: c.dag.computeParentsDigest(round, parents), IsBackfill: round < c.quorumRound && !keepsNextRound,
		Budget: c.computeBudget(now, c.config.Self),
	}, true
}

// selectParents returns the accepted blocks of the previous round, and every older accepted block
// that is not delivered. A block that was too late for its own round is thus ordered with a later one.
func (c *Core) selectParents(round uint64) []replicaset.Set {
	if round == c.genesisRound+1 {
		return nil
	}
	parents := []replicaset.Set{c.dag.getRound(round - 1).accepted}
	// The slot of an excluded author is skipped at once if no honest block supports it.
	if others := parents[0] &^ c.excluded; others.Count() >= c.quorum && c.showsDecisions(round-2, others) {
		parents[0] = others
	}
	length := 1
	for older := round - 2; older > c.dag.garbageRound && len(parents) < block.MaxParentRounds; older-- {
		state := c.dag.getRound(older)
		if parents = append(parents, state.accepted&^state.delivered); state.accepted != state.delivered {
			length = len(parents)
		}
	}
	return parents[:length]
}

// showsDecisions reports whether the next-round blocks of voters suffice for every direct decision in
// round. A block must show its author's commits to every replica that accepts its parents.
func (c *Core) showsDecisions(round uint64, voters replicaset.Set) bool {
	state := c.dag.getRound(round)
	for author := range state.decided.All() {
		if supporters := state.slots[author].supporters; max((voters&supporters).Count(), (voters&^supporters).Count()) < c.quorum {
			return false
		}
	}
	return true
}
