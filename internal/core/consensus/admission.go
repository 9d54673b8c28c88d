package consensus

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/protocol/block"
)

const (
	// maxBlocksPerSlot blocks of one author and round are accepted unconditionally; the second
	// is the evidence. Any further one is surplus: it is accepted only as the ancestor of a
	// buffered block or while nothing commits, and is charged to its sender.
	maxBlocksPerSlot = 2
	// maxRoundsAhead bounds how far above the highest accepted round a block is buffered.
	maxRoundsAhead = 128
	// entryCostBytes is charged for each buffered or surplus block and each missing parent, so
	// that a byte bound also bounds their number.
	entryCostBytes = 8 << 10
	// surplusBytesPerSecond raises the surplus bound while nothing commits. An honest peer must
	// relay every ancestor of its blocks, so a constant bound could halt the cluster.
	surplusBytesPerSecond = 1 << 20
)

// candidate is a block that is not yet accepted.
type candidate struct {
	block      *block.Block
	sender     int
	isRestored bool
}

// admission accounts for the accepted blocks that are not yet delivered.
type admission struct {
	// surplusBytes is indexed by sender, watermarks and penaltyEndRounds by author.
	surplusBytes     []int
	watermarks       []uint64
	penaltyEndRounds []uint64
	workCount        int
	lastCommitTime   time.Duration
	hasTime          bool
}

func newAdmission(config Config) admission {
	return admission{
		surplusBytes:     make([]int, config.ReplicaCount),
		watermarks:       make([]uint64, config.ReplicaCount),
		penaltyEndRounds: make([]uint64, config.ReplicaCount),
	}
}

// releaseVertex undoes the accounting of a vertex that is delivered or collected.
func (a *admission) releaseVertex(v *vertex) {
	if v.isWork {
		a.workCount--
	}
	a.surplusBytes[v.sponsor] -= v.surplusBytes
	v.isWork, v.surplusBytes = false, 0
}

func (c *Core) offerBlock(now time.Duration, offered candidate) {
	c.now = now
	if !c.admission.hasTime {
		c.admission.lastCommitTime, c.admission.hasTime = now, true
	}
	b := offered.block
	if b.Author == c.config.Self {
		// Even a block that is dropped below proves that this key has signed its round.
		c.proposer.ownRound = max(c.proposer.ownRound, b.Round)
	}
	if b.Round <= c.dag.garbageRound || c.HasBlock(b.Reference) {
		return
	}
	if delivered := c.dag.findVertex(b.Reference); delivered != nil {
		delivered.block = removePayload(b)
		c.reportAccepted(offered)
		c.pacemaker.recordRound(b.Author, b.Round)
		return
	}
	missing := c.dag.listMissingParents(b)
	switch {
	case len(missing) == 0:
		c.acceptCandidates([]candidate{offered})
	case offered.isRestored || b.Round <= c.dag.getHighestRound()+maxRoundsAhead:
		c.buffer.insertBlock(now, offered, missing)
	}
}

// acceptCandidates accepts blocks that lack no parent, and the buffered blocks that they complete.
func (c *Core) acceptCandidates(queue []candidate) {
	for index := 0; index < len(queue); index++ {
		next := queue[index]
		if surplusBytes, isAllowed := c.checkSurplus(next); isAllowed {
			c.acceptBlock(next, surplusBytes)
			queue = c.buffer.resolveDependency(next.block.Reference, queue)
		}
	}
}

// checkSurplus returns what accepting offered costs its sender, and whether the bounds allow it.
func (c *Core) checkSurplus(offered candidate) (surplusBytes int, isAllowed bool) {
	b := offered.block
	if offered.sender == c.config.Self || len(c.dag.getSlot(b.Round, b.Author)) < maxBlocksPerSlot {
		return 0, true
	}
	surplusBytes = len(b.Encoded) + entryCostBytes
	stallDuration := c.now - c.admission.lastCommitTime
	limit := c.config.MaxBufferBytes + surplusBytesPerSecond*int(stallDuration/time.Second)
	// Peers that have committed the last round of an epoch propose no more, so a certifier that
	// they counted may never be referenced.
	mayBeNeeded := c.buffer.isRequired(b.Reference) || stallDuration > 2*c.config.HeartbeatInterval
	return surplusBytes, mayBeNeeded && c.admission.surplusBytes[offered.sender]+surplusBytes <= limit
}

func (c *Core) acceptBlock(accepted candidate, surplusBytes int) {
	b := accepted.block
	c.reportAccepted(accepted)
	c.reportConflict(b)

	v := &vertex{Reference: b.Reference, block: b, parents: c.dag.resolveParents(b), sponsor: accepted.sender, surplusBytes: surplusBytes}
	c.admission.surplusBytes[v.sponsor] += surplusBytes
	if !c.excluded.Contains(b.Author) && (len(b.Items) > 0 || b.Watermark > c.admission.watermarks[b.Author]) {
		v.isWork = true
		c.admission.workCount++
		c.admission.watermarks[b.Author] = max(c.admission.watermarks[b.Author], b.Watermark)
	}

	state := c.dag.insertVertex(v)
	c.pacemaker.recordRound(b.Author, b.Round)
	if !state.hasQuorum && state.authors.Count() >= c.quorum {
		state.hasQuorum, state.quorumTime = true, c.now
		c.dag.quorumRound = max(c.dag.quorumRound, b.Round)
		if b.Round == c.proposer.proposedRound {
			c.pacemaker.recordRoundDelay(c.now - c.proposer.proposalTime)
		}
	}
	c.countSupport(v)
	if b.Author == c.config.Self {
		c.markAncestorsReached(v)
	}
}

func (c *Core) reportAccepted(accepted candidate) {
	if !accepted.isRestored {
		c.effects.Accepted = append(c.effects.Accepted, accepted.block)
	}
}

func (c *Core) reportConflict(b *block.Block) {
	slot := c.dag.getSlot(b.Round, b.Author)
	index := slices.IndexFunc(slot, func(other *vertex) bool {
		return other.block != nil && other.block.Incarnation == b.Incarnation
	})
	if index < 0 {
		index = slices.IndexFunc(slot, func(other *vertex) bool { return other.block != nil })
	}
	if index >= 0 {
		c.recordConflict(b.Author, b.Round)
		c.effects.Conflicts = append(c.effects.Conflicts, Conflict{First: slot[index].block, Second: b})
	}
}

// removePayload returns a copy of b that retains only what evidence needs.
func removePayload(b *block.Block) *block.Block {
	stripped := *b
	stripped.Parents, stripped.Items, stripped.Encoded = nil, nil, nil
	return &stripped
}
