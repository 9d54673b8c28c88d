package replica

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// proposer is the state of this incarnation's own blocks.
type proposer struct {
	lastBlock     *block.Block
	lastBlockTime time.Duration
	// watermark is the highest watermark signed so far.
	watermark uint64
	// undelivered holds the blocks with payload that no executed commit has delivered.
	undelivered       []*block.Block
	hasDeliveredBlock bool
}

func (r *Replica) canPropose() bool {
	return r.core != nil && r.recovery.isComplete && r.isMember(r.getActiveMembership()) && !r.isFarBehind()
}

// proposeBlock signs the next block if consensus calls for one, and reports whether it did.
func (r *Replica) proposeBlock() bool {
	if !r.canPropose() {
		return false
	}
	if !r.ready && r.mempool.isEmpty() && len(r.proposer.undelivered) == 0 {
		// The ledger ignores an empty item, but it makes an idle cluster commit this block at
		// full speed, and that commit makes the replica ready.
		r.mempool.urgent.pushItem([]byte{})
	}
	watermark := r.computeWatermark()
	proposal, found := r.core.NextProposal(r.now, !r.mempool.isEmpty() || watermark > r.proposer.watermark)
	if !found {
		return false
	}
	r.expiry.recordProgress(r.now)
	draft := block.Draft{Round: proposal.Round, Author: r.self, Incarnation: r.config.Incarnation, Parents: proposal.Parents}
	if !proposal.IsBackfill {
		draft.Items = r.mempool.takePayload()
		// Finished votes must precede the watermark that expires their tallies.
		if len(r.mempool.urgent.items) == 0 {
			r.proposer.watermark = watermark
		}
	}
	draft.Watermark = r.proposer.watermark
	signed := block.Sign(draft, r.getActiveMembership(), r.config.Key)
	r.core.AddBlock(r.now, r.self, signed)
	r.applyConsensusEffects()
	r.clearLostState()

	r.proposer.lastBlock, r.proposer.lastBlockTime = signed, r.now
	if len(signed.Items) > 0 {
		r.proposer.undelivered = append(r.proposer.undelivered, signed)
	}
	r.output.Sync = true
	r.sendMessage(Broadcast, wrapBlock(signed.Encoded))
	// A status that shares the block's envelope costs the peers no wakeup of its own.
	if r.now-r.lastStatus >= tickInterval {
		r.broadcastStatus()
	}
	return true
}

// computeWatermark raises the watermark only while it would expire a tally, because a raised
// watermark keeps the DAG from slowing to its heartbeat.
func (r *Replica) computeWatermark() uint64 {
	expiredCount := r.expiry.getExpiredCount(r.config.Expiry)
	if oldest, found := r.ledger.GetOldestOpenIndex(); found && oldest < expiredCount {
		return max(expiredCount, r.proposer.watermark)
	}
	return r.proposer.watermark
}

func (r *Replica) sendOwnBlock(peer int) {
	if r.proposer.lastBlock != nil {
		r.sendMessage(peer, wrapBlock(r.proposer.lastBlock.Encoded))
	}
}

// isProposingSteadily reports whether this incarnation signed a block within the last heartbeat.
func (r *Replica) isProposingSteadily() bool {
	return r.proposer.lastBlockTime > 0 && r.now-r.proposer.lastBlockTime <= r.config.Consensus.HeartbeatInterval+tickInterval/2
}

func (r *Replica) noteDelivered(delivered *block.Block) {
	r.proposer.hasDeliveredBlock = true
	r.forgetUndelivered(delivered)
}

func (r *Replica) forgetUndelivered(own *block.Block) {
	r.proposer.undelivered = slices.DeleteFunc(r.proposer.undelivered, func(other *block.Block) bool {
		return other.Reference == own.Reference
	})
}

// requeueBlock queues again the items of an own block that will never be delivered.
func (r *Replica) requeueBlock(own *block.Block) {
	r.forgetUndelivered(own)
	for _, encoded := range own.Items {
		var item wire.Item
		if item.UnmarshalVTUnsafe(encoded) != nil {
			continue
		}
		switch content := item.Kind.(type) {
		case *wire.Item_Vote:
			r.requeueVote(content.Vote, slices.Clone(encoded))
		case *wire.Item_Accusation, *wire.Item_Admin:
			r.mempool.urgent.pushItem(encoded)
		case *wire.Item_Submissions:
			r.mempool.client.pushItem(encoded)
		}
	}
}

// requeueUndelivered runs when a new epoch or a snapshot replaces the DAG.
func (r *Replica) requeueUndelivered() {
	for _, own := range slices.Clone(r.proposer.undelivered) {
		r.requeueBlock(own)
	}
}
