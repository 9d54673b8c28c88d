package consensus

import (
	"math"
	"time"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// NoDeadline is the result of GetDeadline when only a new input can cause progress.
const NoDeadline = time.Duration(math.MaxInt64)

// Effects is the work that the caller must perform.
type Effects struct {
	// Accepted is in causal order. The caller stores these blocks.
	Accepted  []*block.Block
	Fetches   []Fetch
	Conflicts []Conflict
}

// Fetch asks Peer for the blocks of References.
type Fetch struct {
	Peer       int
	References []block.Reference
}

// Conflict is two blocks of one author and round, of one incarnation if such a pair exists.
// First has its header but, once delivered, neither Items nor Encoded.
type Conflict struct {
	First, Second *block.Block
}

// Core is the consensus state of one replica in one epoch. It is not goroutine-safe.
type Core struct {
	config Config
	quorum int

	dag       dag
	buffer    buffer
	admission admission
	pacemaker pacemaker
	proposer  proposer
	effects   Effects

	// committedRound is the round of the last commit that NextCommit returned.
	committedRound      uint64
	skippedSlotCount    uint64
	lastCommitItemCount int
	// needsDecision is set when a block was accepted after the last call of decideSlots.
	needsDecision bool
	// now is the latest time that the caller has passed in.
	now          time.Duration
	disconnected replicaset.Set
	excluded     replicaset.Set
}

// New returns a core that continues after position, or from genesis if position is nil.
// All peers start as connected.
func New(config Config, position *wire.ConsensusPosition) *Core {
	c := &Core{
		config:         config,
		quorum:         cluster.ComputeQuorum(config.ReplicaCount),
		dag:            newDAG(config.ReplicaCount, ComputeGarbageRound(config, position)),
		buffer:         newBuffer(config),
		admission:      newAdmission(config),
		pacemaker:      newPacemaker(config),
		proposer:       proposer{deadline: NoDeadline},
		committedRound: position.GetCommittedRound(),
	}
	for _, encoded := range position.GetDelivered() {
		reference, err := block.ParseReference(encoded)
		if err != nil {
			panic("consensus position has an invalid reference: " + err.Error())
		}
		c.dag.insertDelivered(reference)
	}
	return c
}

// AddBlock offers a verified block that peer sender sent, or that this node has just signed.
func (c *Core) AddBlock(now time.Duration, sender int, b *block.Block) {
	c.buffer.recordSender(b.Author, sender)
	c.offerBlock(now, candidate{block: b, sender: sender})
}

// RestoreBlock offers a block from the node's own disk. Blocks should arrive in round order.
// No bound applies to them, and Effects.Accepted omits them.
func (c *Core) RestoreBlock(now time.Duration, b *block.Block) {
	c.offerBlock(now, candidate{block: b, sender: c.config.Self, isRestored: true})
}

// TakeEffects returns the effects accumulated since the last call and the fetches due at now.
func (c *Core) TakeEffects(now time.Duration) Effects {
	c.now = now
	effects := c.effects
	c.effects = Effects{}
	effects.Fetches = c.buffer.takeFetches(now, c.disconnected)
	return effects
}

// GetDeadline returns the time at which to call NextProposal and TakeEffects again, as of the
// last calls of both, or NoDeadline.
func (c *Core) GetDeadline() time.Duration {
	return min(c.proposer.deadline, c.buffer.nextFetchTime)
}

// SetConnected records the state of the connection to peer. A disconnected peer is neither
// awaited nor asked for blocks.
func (c *Core) SetConnected(peer int, connected bool) { c.disconnected.SetMember(peer, !connected) }

// SetExcluded records the standing of peer. The blocks of an excluded peer still count toward
// quorums, but it is not awaited and its payload does not raise the pace.
func (c *Core) SetExcluded(peer int, excluded bool) { c.excluded.SetMember(peer, excluded) }

// GetHighestRound returns the highest round of an accepted or delivered block.
func (c *Core) GetHighestRound() uint64 { return c.dag.getHighestRound() }

// GetGarbageRound returns the highest round whose blocks the core ignores.
func (c *Core) GetGarbageRound() uint64 { return c.dag.garbageRound }

// HasBlock reports whether the block of reference is accepted or buffered.
func (c *Core) HasBlock(reference block.Reference) bool {
	if found := c.dag.findVertex(reference); found != nil {
		return found.block != nil
	}
	return c.buffer.hasBlock(reference)
}

// GetLeaderTimeoutCount returns the number of proposals that waited until a timeout expired.
func (c *Core) GetLeaderTimeoutCount() uint64 { return c.pacemaker.timeoutCount }

// GetSkippedSlotCount returns the number of skipped slots in the commits that NextCommit returned.
func (c *Core) GetSkippedSlotCount() uint64 { return c.skippedSlotCount }

// GetLeaderTimeout returns the current timeout of a blocker: in a back-off for a leader and its
// supporters, and otherwise for a quorum without equivocators.
func (c *Core) GetLeaderTimeout() time.Duration {
	return c.pacemaker.computeTimeout(c.computeBackoffLevel())
}
