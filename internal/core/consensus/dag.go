package consensus

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// vertex is an accepted block: all its ancestors above the garbage round are vertices too.
type vertex struct {
	block.Reference
	// block is nil for a delivered block known only from a position. It loses its payload on
	// delivery.
	block *block.Block
	// parents omits those at or below the garbage round, and is nil once delivered.
	parents []*vertex

	// certified holds the blocks, two rounds below, that this one certifies.
	certified []*vertex
	// supporters and certifiers are the authors of such blocks in the next two rounds.
	supporters, certifiers replicaset.Set

	isDelivered bool
	// isReached is set once the vertex is an ancestor of an own block.
	isReached bool
	// isWork is set on an undelivered vertex that holds the cluster at the fast pace.
	isWork bool
	// sponsor is the sender that was charged surplusBytes for the vertex.
	sponsor, surplusBytes int
	// visitCount is valid while traversal is the DAG's.
	traversal  uint64
	visitCount int
}

// slot is the state of one author and round.
type slot struct {
	// vertices is in order of acceptance.
	vertices []*vertex
	// nonSupporters have a block in the next round that references none of this slot.
	nonSupporters replicaset.Set
	isDecided     bool
	// committed is nil in a skipped or undecided slot.
	committed *vertex
}

// roundState holds the slots of one round, indexed by author.
type roundState struct {
	slots            []slot
	authors          replicaset.Set
	undeliveredCount int
	// quorumTime is when authors became a quorum; it is valid if hasQuorum.
	quorumTime time.Duration
	hasQuorum  bool
}

func (r *roundState) isDecided() bool {
	return !slices.ContainsFunc(r.slots, func(s slot) bool { return !s.isDecided })
}

// dag holds the vertices above garbageRound.
type dag struct {
	replicaCount int
	garbageRound uint64
	// quorumRound is the highest round with blocks of a quorum of authors.
	quorumRound uint64
	// rounds[i] is round garbageRound+1+i.
	rounds    []*roundState
	traversal uint64
}

func newDAG(replicaCount int, garbageRound uint64) dag {
	return dag{replicaCount: replicaCount, garbageRound: garbageRound}
}

func (d *dag) getHighestRound() uint64 { return d.garbageRound + uint64(len(d.rounds)) }

// getRound returns nil for a round that is collected or above the highest.
func (d *dag) getRound(round uint64) *roundState {
	if round <= d.garbageRound || round > d.getHighestRound() {
		return nil
	}
	return d.rounds[round-d.garbageRound-1]
}

func (d *dag) getSlot(round uint64, author int) []*vertex {
	if state := d.getRound(round); state != nil {
		return state.slots[author].vertices
	}
	return nil
}

func (d *dag) findVertex(reference block.Reference) *vertex {
	for _, stored := range d.getSlot(reference.Round, reference.Author) {
		if stored.Digest == reference.Digest {
			return stored
		}
	}
	return nil
}

func (d *dag) insertVertex(inserted *vertex) *roundState {
	for d.getHighestRound() < inserted.Round {
		d.rounds = append(d.rounds, &roundState{slots: make([]slot, d.replicaCount)})
	}
	state := d.getRound(inserted.Round)
	state.slots[inserted.Author].vertices = append(state.slots[inserted.Author].vertices, inserted)
	state.authors.Add(inserted.Author)
	if !inserted.isDelivered {
		state.undeliveredCount++
	}
	return state
}

// insertDelivered adds a vertex without its block. No later commit reads more than the reference
// of a delivered block, so a node that installs a snapshot need not fetch it.
func (d *dag) insertDelivered(reference block.Reference) {
	if reference.Round > d.garbageRound {
		d.insertVertex(&vertex{Reference: reference, isDelivered: true})
	}
}

// listMissingParents returns the parents of b that are above the garbage round and not vertices.
func (d *dag) listMissingParents(b *block.Block) []block.Reference {
	var missing []block.Reference
	for _, parent := range b.Parents {
		if parent.Round > d.garbageRound && d.findVertex(parent) == nil {
			missing = append(missing, parent)
		}
	}
	return missing
}

func (d *dag) resolveParents(b *block.Block) []*vertex {
	parents := make([]*vertex, 0, len(b.Parents))
	for _, reference := range b.Parents {
		if parent := d.findVertex(reference); parent != nil {
			parents = append(parents, parent)
		}
	}
	return parents
}

// startTraversal resets the visited set of visitHistory.
func (d *dag) startTraversal() { d.traversal++ }

func (d *dag) isVisited(v *vertex) bool { return v.traversal == d.traversal }

// countVisit returns the number of its calls for v in this traversal.
func (d *dag) countVisit(v *vertex) int {
	if !d.isVisited(v) {
		v.traversal, v.visitCount = d.traversal, 0
	}
	v.visitCount++
	return v.visitCount
}

// visitHistory calls visit for root and its ancestors that are undelivered, above the garbage
// round and not yet visited in this traversal. It skips the parents of a vertex for which visit
// returns false.
func (d *dag) visitHistory(root *vertex, visit func(*vertex) bool) {
	if root.isDelivered || root.Round <= d.garbageRound || d.isVisited(root) {
		return
	}
	root.traversal = d.traversal
	if visit(root) {
		for _, parent := range root.parents {
			d.visitHistory(parent, visit)
		}
	}
}

// removeRounds raises the garbage round and calls remove for each vertex at or below it.
func (d *dag) removeRounds(garbageRound uint64, remove func(*vertex)) {
	count := int(garbageRound - d.garbageRound)
	for _, state := range d.rounds[:count] {
		for _, slot := range state.slots {
			for _, removed := range slot.vertices {
				remove(removed)
				// Retained vertices may point here; the pointers must not chain back to round 1.
				removed.block, removed.parents, removed.certified = nil, nil, nil
			}
		}
	}
	d.rounds = slices.Delete(d.rounds, 0, count)
	d.garbageRound = garbageRound
}
