package consensus

import (
	"math"
	"time"

	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// NoDeadline is the result of GetDeadline when only a new input can cause progress.
const NoDeadline = time.Duration(math.MaxInt64)

// Effects is the work that the caller must perform.
type Effects struct {
	// Certificates and Blocks must be stored in one atomic write. The certificates of a round
	// together certify its blocks; each holds only the acknowledgements that no earlier one had.
	Certificates []block.RoundCertificate
	Blocks       []*block.Block
	Mismatches   []Mismatch
	Conflicts    []Conflict
}

// Mismatch asks the caller to send Header to Peer, which has acknowledged another block of the slot.
type Mismatch struct {
	Peer   int
	Header *wire.BlockHeader
}

// Conflict holds the verified headers of two blocks of one author and round.
type Conflict struct {
	First, Second *wire.BlockHeader
}

// Core is the consensus state of one replica in one epoch. It is not goroutine-safe.
type Core struct {
	config     Config
	membership *cluster.Membership
	quorum     int
	voters     []int

	dag       dag
	pacemaker pacemaker
	effects   Effects
	// buckets and ceilings are indexed by author.
	buckets, ceilings []*rate.Limiter
	// authorProgress is indexed by author.
	authorProgress []authorProgress
	// recentQuorums is in round order and never empty.
	recentQuorums []quorumRecord

	genesisRound uint64
	// committedRound is the round of the last commit that NextCommit returned.
	committedRound uint64
	// quorumRound is the highest round with a quorum of accepted blocks, and quorumTime is when it rose.
	quorumRound uint64
	quorumTime  time.Duration
	// extraRoundsAhead is set by SetExtraRoundsAhead.
	extraRoundsAhead uint64
	// ownRound is the highest round in which this replica must not propose any more.
	ownRound               uint64
	firstAcknowledgedRound uint64

	// needsDecision is set when a block was accepted after the last call of decideSlots.
	needsDecision    bool
	skippedSlotCount uint64

	disconnected, excluded replicaset.Set
	// exclusionRounds holds, for each excluded author, the last round in which it has a budget.
	exclusionRounds []uint64

	proposalDeadline, acknowledgementDeadline time.Duration
}

// New returns a core that continues after position. A nil position starts a DAG at round 1.
// All peers start as connected.
func New(now time.Duration, config Config, membership *cluster.Membership, position *wire.ConsensusPosition) *Core {
	committedRound := max(position.GetCommittedRound(), position.GetGenesisRound())
	// Every index has a slot. No block fills that of a replica that is no voter, so the direct rule skips it.
	slotCount := max(membership.GetSize(), config.Self+1)
	config.ReplicaCount = membership.GetVoterCount()
	c := &Core{
		config: config, membership: membership, quorum: membership.GetQuorum(), voters: membership.GetVoters().ListReplicas(),
		dag:          dag{replicaCount: slotCount, garbageRound: ComputeGarbageRound(config, position)},
		genesisRound: position.GetGenesisRound(), committedRound: committedRound, quorumRound: committedRound, quorumTime: now,
		exclusionRounds:  make([]uint64, slotCount),
		authorProgress:   make([]authorProgress, slotCount),
		proposalDeadline: NoDeadline, acknowledgementDeadline: NoDeadline,
	}
	c.createBuckets()
	c.appendQuorumRecord()
	// No later commit reads a delivered block, so a replica that installs a snapshot need not fetch it.
	for index, authors := range position.GetDeliveredAuthors() {
		if round := committedRound - uint64(index); round > c.dag.garbageRound {
			state, delivered := c.dag.extendTo(round), replicaset.Set(authors)
			state.certified, state.accepted, state.delivered = delivered, delivered, delivered
		}
	}
	c.dag.getRound(committedRound).restoreDigests(position.GetCommittedDigests())
	return c
}

func (c *Core) getLeader(round uint64) int { return c.voters[c.config.GetLeader(round)] }

// TakeEffects returns the effects accumulated since the last call.
func (c *Core) TakeEffects() Effects {
	effects := c.effects
	c.effects = Effects{}
	return effects
}

// GetDeadline returns the time at which NextProposal or NextAcknowledgement will have a result
// without further input, as of their last calls, or NoDeadline. It ignores a time that is not after
// now, which belongs to a function that the caller has stopped calling.
func (c *Core) GetDeadline(now time.Duration) time.Duration {
	earliest := NoDeadline
	for _, deadline := range []time.Duration{c.proposalDeadline, c.acknowledgementDeadline} {
		if deadline > now {
			earliest = min(earliest, deadline)
		}
	}
	return earliest
}

// SetConnected records the state of the connection to peer. A disconnected peer is not awaited.
func (c *Core) SetConnected(peer int, connected bool) { c.disconnected.SetMember(peer, !connected) }

// GetQuorumRound returns the highest round with a quorum of accepted blocks.
func (c *Core) GetQuorumRound() uint64 { return c.quorumRound }

// GetQuorumTime returns the time at which the quorum round last rose.
func (c *Core) GetQuorumTime() time.Duration { return c.quorumTime }

// GetCommittedRound returns the round of the last commit.
func (c *Core) GetCommittedRound() uint64 { return c.committedRound }

// GetGarbageRound returns the highest round whose blocks the core ignores.
func (c *Core) GetGarbageRound() uint64 { return c.dag.garbageRound }

// GetLeaderTimeoutCount returns the number of proposals that waited until the leader timeout expired.
func (c *Core) GetLeaderTimeoutCount() uint64 { return c.pacemaker.timeoutCount }

// GetSkippedSlotCount returns the number of skipped slots in the commits that NextCommit returned.
func (c *Core) GetSkippedSlotCount() uint64 { return c.skippedSlotCount }

// GetOwnRound returns the highest round in which this replica must not propose any more.
func (c *Core) GetOwnRound() uint64 { return c.ownRound }
