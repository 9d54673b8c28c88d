package consensus

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// maxUncertifiedDigests exceeds the slots that f Byzantine authors have in the DAG of 13 replicas.
	maxUncertifiedDigests = 1024
	// slotBytes covers an empty block and an acknowledgement.
	slotBytes = 2 << 10
)

// ComputeBacklogBytes estimates the memory of the rounds above the last commit.
func (c *Core) ComputeBacklogBytes() (byteCount int) {
	for round := c.committedRound + 1; round <= c.quorumRound; round++ {
		for _, held := range c.dag.getRound(round).slots {
			byteCount += held.cost + slotBytes
		}
	}
	return byteCount
}

// ListUnacceptedAuthors returns the authors of the held blocks that are not accepted. No other author has a blocked round.
func (c *Core) ListUnacceptedAuthors() (authors replicaset.Set) {
	for _, state := range c.dag.rounds {
		authors |= state.held &^ state.accepted
	}
	return authors
}

// FindBlockedRound returns the highest round in which a block of author has lacked a parent for
// timing.FetchDelay, or 0, and the next time at which the result can rise without an input. An honest
// author holds the whole history of its blocks, so the caller asks that author and no one else.
func (c *Core) FindBlockedRound(now time.Duration, author int) (round uint64, deadline time.Duration) {
	deadline = NoDeadline
	if c.excluded.Contains(author) {
		return 0, deadline
	}
	for _, state := range c.dag.rounds {
		if !c.isBlocked(state, author) {
			continue
		}
		if dueTime := state.slots[author].arrivalTime + timing.FetchDelay; dueTime <= now {
			round = state.round
		} else {
			deadline = min(deadline, dueTime)
		}
	}
	return round, deadline
}

// MayLackOnlyWithheldParents reports whether at most f replicas have written the parents that the oldest
// blocked block of author lacks. Otherwise honest blocks are still on their way.
func (c *Core) MayLackOnlyWithheldParents(author int) bool {
	for _, state := range c.dag.rounds {
		if c.isBlocked(state, author) {
			var missing replicaset.Set
			for index, parents := range state.slots[author].block.Parents {
				if round := state.round - 1 - uint64(index); round > c.dag.garbageRound {
					missing |= parents &^ c.dag.getRound(round).held
				}
			}
			return missing.Count() <= c.membership.GetFaultLimit()
		}
	}
	return false
}

func (c *Core) isBlocked(state *roundState, author int) bool {
	return (state.held &^ state.accepted).Contains(author) && !c.dag.hasParents(state.slots[author].block)
}

// BuildSyncRequest returns a request for everything that the core lacks up to lastRound. It lists
// what the core has, so one response covers missing ancestors of any depth.
func (c *Core) BuildSyncRequest(lastRound uint64) *wire.SyncRequest {
	request := &wire.SyncRequest{Epoch: c.membership.Epoch, FirstRound: c.dag.garbageRound + 1, LastRound: lastRound}
	for _, state := range c.dag.rounds {
		request.CertifiedAuthors = append(request.CertifiedAuthors, uint64(state.certified))
		request.HeldAuthors = append(request.HeldAuthors, uint64(state.held|state.delivered))
		for author := range (state.held &^ state.certified).All() {
			if state.round <= lastRound && len(request.UncertifiedDigests) < maxUncertifiedDigests {
				request.UncertifiedDigests = append(request.UncertifiedDigests, getDigestPrefix(state.slots[author].block.Reference))
			}
		}
	}
	return request
}

// getDigestPrefix may collide, which costs the requester one more round trip.
func getDigestPrefix(reference block.Reference) uint64 {
	return binary.BigEndian.Uint64(reference.Digest[:])
}

// RequesterHasBlock reports whether the sender of request has the certified block of reference.
func RequesterHasBlock(request *wire.SyncRequest, reference block.Reference) bool {
	certified, held := GetRequesterSlots(request, reference.Round)
	return held.Contains(reference.Author) && (certified.Contains(reference.Author) || len(request.UncertifiedDigests) >= maxUncertifiedDigests ||
		slices.Contains(request.UncertifiedDigests, getDigestPrefix(reference)))
}

// GetRequesterSlots returns the authors whose certificate, and whose block, of round the sender of
// request has.
func GetRequesterSlots(request *wire.SyncRequest, round uint64) (certified, held replicaset.Set) {
	if index := round - request.FirstRound; index < uint64(min(len(request.CertifiedAuthors), len(request.HeldAuthors))) {
		return replicaset.Set(request.CertifiedAuthors[index]), replicaset.Set(request.HeldAuthors[index])
	}
	return 0, 0
}

// GetAcceptedAuthors returns the authors of the accepted blocks of a round above the garbage round.
func (c *Core) GetAcceptedAuthors(round uint64) replicaset.Set { return c.dag.getRound(round).accepted }

// ListOwnBlocks returns the held blocks of this replica that are not delivered, in round order.
func (c *Core) ListOwnBlocks() []*block.Block { return c.ListHeldBlocks(c.config.Self) }

// ListHeldBlocks returns the held blocks of author that are not delivered, in round order.
func (c *Core) ListHeldBlocks(author int) []*block.Block {
	var blocks []*block.Block
	for _, state := range c.dag.rounds {
		if (state.held &^ state.delivered).Contains(author) {
			blocks = append(blocks, state.slots[author].block)
		}
	}
	return blocks
}

// ListOwnAcknowledgements returns what this incarnation has acknowledged in the uncommitted rounds.
func (c *Core) ListOwnAcknowledgements() []*block.Acknowledgement {
	var own []*block.Acknowledgement
	for round := c.committedRound + 1; round <= c.dag.getHighestRound(); round++ {
		for _, held := range c.dag.getRound(round).acknowledgements {
			if held.Signer == c.config.Self {
				own = append(own, held.Acknowledgement)
			}
		}
	}
	return own
}
