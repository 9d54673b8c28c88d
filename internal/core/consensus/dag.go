package consensus

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// slot is the state of one author and round.
type slot struct {
	// block is the held block, or nil. It loses its payload on delivery.
	block       *block.Block
	arrivalTime time.Duration
	cost        int
	// refund is what the commit of this round has added to the budget of the author, and is not used yet.
	refund int
	// signerCount counts the signers of roundState.acknowledgements that name any block of the slot.
	signerCount int
	// certifiedDigest is zero unless the slot is certified. It can also be zero if the initial position has delivered the slot.
	certifiedDigest [32]byte
	// supporters are the authors of the accepted blocks of the next round that reference the slot.
	supporters replicaset.Set
}

// roundState holds the slots of one round. Each set holds authors.
type roundState struct {
	round uint64
	slots []slot

	held, certified, accepted, delivered replicaset.Set
	// stored blocks were passed to the caller or came from its disk.
	stored replicaset.Set
	// work holds the authors whose block keeps the cluster at the fast pace until it is delivered.
	work replicaset.Set
	// conflicting holds the authors for which a Conflict was reported.
	conflicting replicaset.Set
	// misattached holds the accepted authors whose block states another digest of its parents than this DAG has.
	misattached replicaset.Set
	// A slot that is decided and not committed is skipped.
	decided, committed replicaset.Set

	acknowledgements []*heldAcknowledgement
	// storedCertificate holds the acknowledgements that were passed to the caller or came from its disk, in that order.
	storedCertificate block.RoundCertificate
	// acknowledged is indexed by signer, and holds the authors in the acknowledgements that it sent.
	acknowledged []replicaset.Set
	// openTime is when this replica could first acknowledge the round, or NoDeadline.
	openTime time.Duration
	// acknowledgementDeadline is the latest time for the next own acknowledgement, or NoDeadline.
	acknowledgementDeadline time.Duration
}

// dag holds the rounds above garbageRound.
type dag struct {
	replicaCount int
	garbageRound uint64
	// rounds[i] is round garbageRound+1+i.
	rounds []*roundState
}

// absentRound stands for every round that the DAG does not hold. It is never modified.
var absentRound roundState

func (d *dag) getHighestRound() uint64 { return d.garbageRound + uint64(len(d.rounds)) }

// getRound returns a state with empty sets and no slots for a round that the DAG does not hold.
func (d *dag) getRound(round uint64) *roundState {
	if round <= d.garbageRound || round > d.getHighestRound() {
		return &absentRound
	}
	return d.rounds[round-d.garbageRound-1]
}

// extendTo returns the state of round, which must be above the garbage round.
func (d *dag) extendTo(round uint64) *roundState {
	for d.getHighestRound() < round {
		d.rounds = append(d.rounds, &roundState{
			round: d.getHighestRound() + 1, slots: make([]slot, d.replicaCount),
			acknowledged: make([]replicaset.Set, d.replicaCount), openTime: NoDeadline, acknowledgementDeadline: NoDeadline,
		})
	}
	return d.getRound(round)
}

// listAuthorsFrom returns the authors of the held blocks from firstRound upward.
func (d *dag) listAuthorsFrom(firstRound uint64) (authors replicaset.Set) {
	for round := firstRound; round <= d.getHighestRound(); round++ {
		authors |= d.getRound(round).held
	}
	return authors
}

// hasParents reports whether every parent of b above the garbage round is accepted.
func (d *dag) hasParents(b *block.Block) bool {
	for index, authors := range b.Parents {
		if round := b.Round - 1 - uint64(index); round > d.garbageRound && authors&^d.getRound(round).accepted != 0 {
			return false
		}
	}
	return true
}

// listHistory returns the undelivered blocks from lowestRound upward among the accepted blocks of
// roots in round and their ancestors. Element i holds their authors in round-i.
func (d *dag) listHistory(round uint64, roots replicaset.Set, lowestRound uint64) []replicaset.Set {
	history := make([]replicaset.Set, round-lowestRound+1)
	history[0] = roots
	for depth := range history {
		state := d.getRound(round - uint64(depth))
		history[depth] &^= state.delivered
		for author := range history[depth].All() {
			parents, below := state.slots[author].block.Parents, history[depth+1:]
			for index := range min(len(parents), len(below)) {
				below[index] |= parents[index]
			}
		}
	}
	return history
}

func (d *dag) removeRounds(garbageRound uint64) {
	d.rounds = slices.Delete(d.rounds, 0, int(garbageRound-d.garbageRound))
	d.garbageRound = garbageRound
}
