package replica

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/voting"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// reservedCost is the part of a block's budget that is left for its report and one empty item.
const reservedCost = 512

// proposer builds this incarnation's blocks, and queues again the items of those that are never delivered.
type proposer struct {
	config  Config
	self    int
	ledger  *ledger.Ledger
	epochs  *epochStore
	dag     *dag
	mempool *mempool
	voting  *voting.Participant
	refunds *refundPolicy

	lastBlockTime time.Duration
	// undelivered holds the blocks with payload that no executed commit has delivered.
	undelivered       []*block.Block
	hasDeliveredBlock bool
}

// signNextBlock returns the next block if consensus calls for one, and otherwise nil.
func (p *proposer) signNextBlock(now time.Duration, isReady bool) *block.Block {
	// A replica becomes ready by commits, so until then it keeps an idle cluster at the fast pace.
	isUrgent := !isReady || p.voting.IsReportUrgent()
	isExcluded := p.ledger.IsExcluded(p.self)
	proposal, found := p.dag.core.NextProposal(now, !isExcluded && (isUrgent || !p.mempool.isEmpty() || len(p.undelivered) > 0))
	if !found {
		return nil
	}
	draft := block.Draft{Round: proposal.Round, Author: p.self, Incarnation: p.config.Incarnation, Parents: proposal.Parents}
	if !proposal.IsBackfill {
		draft.Items = p.mempool.takePayload(p.dag.core.GetConfig(), proposal.Budget-reservedCost)
		if isUrgent && len(draft.Items) == 0 {
			// The ledger ignores an empty item, but it makes the block count as work.
			draft.Items = append(draft.Items, []byte{})
		}
		report, watermark := p.voting.BuildReport(len(p.mempool.urgent.items) == 0)
		draft.Items, draft.Watermark = append(draft.Items, report), watermark
	}
	if isExcluded {
		draft.Items, *p.mempool = nil, mempool{}
	}
	signed := block.Sign(draft, p.epochs.getActiveMembership(), p.config.Key)
	p.lastBlockTime = now
	if consensus.IsWork(signed) {
		p.undelivered = append(p.undelivered, signed)
	}
	return signed
}

// recordCommit applies the refunds and receipts of commit, and removes the own blocks that it has
// delivered or made undeliverable.
func (p *proposer) recordCommit(commit consensus.Commit, effects ledger.Effects) {
	p.refunds.factor = p.dag.core.GetConfig().RefundFactor
	p.dag.core.AddRefunds(p.refunds.computeRefunds(effects, p.ledger.GetLogSize()))
	p.mempool.removeAnsweredBatches(effects.Receipts)
	for _, delivered := range commit.Blocks {
		if delivered.Author == p.self && delivered.Incarnation == p.config.Incarnation {
			p.recordDelivery(delivered)
		}
	}
	p.requeueUndelivered(p.dag.core.GetGarbageRound())
}

func (p *proposer) recordDelivery(delivered *block.Block) {
	p.hasDeliveredBlock = true
	p.undelivered = slices.DeleteFunc(p.undelivered, func(own *block.Block) bool {
		return own.Reference == delivered.Reference
	})
}

// requeueBlock queues again the items of an own block that will never be delivered.
func (p *proposer) requeueBlock(own *block.Block) {
	for _, encoded := range own.Items {
		var item wire.Item
		if item.UnmarshalVTUnsafe(encoded) != nil {
			continue
		}
		switch content := item.Kind.(type) {
		case *wire.Item_Vote:
			p.voting.RequeueVote(content.Vote, slices.Clone(encoded))
		case *wire.Item_Accusation:
			p.mempool.accusations.pushItem(encoded)
		case *wire.Item_Admin:
			p.mempool.admin.pushItem(encoded)
		case *wire.Item_Submissions:
			p.mempool.queueBatch(content.Submissions, encoded)
		case *wire.Item_Revocation:
			p.mempool.queueRevocation(content.Revocation, encoded)
		}
	}
}

// requeueUndelivered queues again the items of the undelivered own blocks up to lastRound.
func (p *proposer) requeueUndelivered(lastRound uint64) {
	for len(p.undelivered) > 0 && p.undelivered[0].Round <= lastRound {
		p.requeueBlock(p.undelivered[0])
		p.undelivered = slices.Delete(p.undelivered, 0, 1)
	}
}
