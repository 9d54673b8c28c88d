package replica

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// reservedCost is the part of a block's budget that is left for its report and one empty item.
const reservedCost = 512

// proposer is the state of this incarnation's own blocks.
type proposer struct {
	lastBlockTime time.Duration
	// undelivered holds the blocks with payload that no executed commit has delivered.
	undelivered       []*block.Block
	hasDeliveredBlock bool
}

func (r *Replica) canAcknowledge() bool {
	return r.core != nil && r.maySign() && r.isMember(r.getActiveMembership())
}

func (r *Replica) canPropose() bool { return r.canAcknowledge() && !r.isFarBehind() }

// acknowledgeBlocks signs the next acknowledgement if consensus calls for one, and reports whether
// it did. The stored blocks are the durable record of it.
func (r *Replica) acknowledgeBlocks() bool {
	if !r.canAcknowledge() {
		return false
	}
	acknowledgement := r.core.NextAcknowledgement(r.now)
	if acknowledgement == nil {
		return false
	}
	acknowledgement.Sign(r.getActiveMembership(), r.config.Key)
	r.core.AddAcknowledgement(r.now, acknowledgement)
	r.applyConsensusEffects()
	r.output.Sync = true
	r.sendMessage(Broadcast, wrapAcknowledgement(acknowledgement))
	return true
}

// proposeBlock signs the next block if consensus calls for one, and reports whether it did.
func (r *Replica) proposeBlock() bool {
	if !r.canPropose() {
		return false
	}
	// A replica becomes ready by commits, so until then it keeps an idle cluster at the fast pace.
	isUrgent := !r.ready || r.isReportUrgent()
	isExcluded := r.ledger.IsExcluded(r.self)
	proposal, found := r.core.NextProposal(r.now, !isExcluded && (isUrgent || !r.mempool.isEmpty() || len(r.proposer.undelivered) > 0))
	if !found {
		return false
	}
	draft := block.Draft{Round: proposal.Round, Author: r.self, Incarnation: r.config.Incarnation, Parents: proposal.Parents}
	if !proposal.IsBackfill {
		draft.Items = r.mempool.takePayload(r.config.Consensus, proposal.Budget-reservedCost)
		if isUrgent && len(draft.Items) == 0 {
			// The ledger ignores an empty item, but it makes the block count as work.
			draft.Items = append(draft.Items, []byte{})
		}
		report, watermark := r.buildReport(len(r.mempool.urgent.items) == 0)
		draft.Items, draft.Watermark = append(draft.Items, report), watermark
	}
	if isExcluded {
		draft.Items, r.mempool.urgent, r.mempool.client = nil, itemQueue{}, itemQueue{}
	}
	signed := block.Sign(draft, r.getActiveMembership(), r.config.Key)
	r.core.AddBlock(r.now, r.self, signed)
	r.applyConsensusEffects()

	r.proposer.lastBlockTime = r.now
	if consensus.IsWork(signed) {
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

func (r *Replica) noteDelivered(delivered *block.Block) {
	r.proposer.hasDeliveredBlock = true
	r.proposer.undelivered = slices.DeleteFunc(r.proposer.undelivered, func(own *block.Block) bool {
		return own.Reference == delivered.Reference
	})
}

// requeueBlock queues again the items of an own block that will never be delivered.
func (r *Replica) requeueBlock(own *block.Block) {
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

// requeueUndelivered queues again the items of the undelivered own blocks up to lastRound.
func (r *Replica) requeueUndelivered(lastRound uint64) {
	for len(r.proposer.undelivered) > 0 && r.proposer.undelivered[0].Round <= lastRound {
		r.requeueBlock(r.proposer.undelivered[0])
		r.proposer.undelivered = slices.Delete(r.proposer.undelivered, 0, 1)
	}
}
