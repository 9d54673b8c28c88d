package replica

import (
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/replica/mempool"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

const (
	// rememberedBatchCount covers half a minute of one client's highest rate of batches.
	rememberedBatchCount = 8192
	// copyRefundCommits covers the copies of a batch that were proposed before its first execution.
	copyRefundCommits = 16
)

// refundPolicy computes what each commit adds to the budgets of its authors. It refunds counted votes, and
// each batch of an authorized client once, even if the ledger refuses its submissions or finds them to be
// duplicates. An author thus gets no more budget than the clients' own traffic accounts for.
//
// Its state is not replicated. Replicas that disagree only acknowledge a block at different times.
type refundPolicy struct {
	factor  int
	batches *simplelru.LRU[mempool.BatchID, refundedBatch]
	// A batch that is signed for a log below minLogSize may have been refunded and forgotten.
	minLogSize uint64
}

type refundedBatch struct {
	commitIndex, signedLogSize uint64
	authors                    replicaset.Set
}

func newRefundPolicy(factor int, logSize uint64) *refundPolicy {
	p := &refundPolicy{factor: factor, minLogSize: logSize}
	// NewLRU fails only on a size below 1.
	p.batches, _ = simplelru.NewLRU(rememberedBatchCount, func(_ mempool.BatchID, evicted refundedBatch) {
		p.minLogSize = max(p.minLogSize, evicted.signedLogSize)
	})
	return p
}

// computeRefunds returns the refunds by author for a commit after which the log has logSize records.
func (p *refundPolicy) computeRefunds(effects ledger.Effects, logSize uint64) []int {
	refunds := make([]int, len(effects.VoteCosts))
	for author, cost := range effects.VoteCosts {
		refunds[author] = p.factor * cost
	}
	for _, receipt := range effects.Receipts {
		if receipt.Cost > 0 {
			refunds[receipt.Author] += p.recordBatch(receipt, logSize) * receipt.Cost
		}
	}
	return refunds
}

// recordBatch returns the multiple of its cost that the batch of receipt is refunded.
func (p *refundPolicy) recordBatch(receipt ledger.ClientReceipt, logSize uint64) int {
	id := mempool.GetBatchID(receipt)
	hasAdmission := slices.ContainsFunc(receipt.Receipts, ledger.IsAccepted)
	multiple := p.factor
	refunded, isKnown := p.batches.Peek(id)
	switch {
	case hasAdmission || !isKnown && receipt.SignedLogSize >= min(p.minLogSize, logSize) && receipt.SignedLogSize <= logSize:
		refunded = refundedBatch{commitIndex: receipt.CommitIndex, signedLogSize: min(receipt.SignedLogSize, logSize)}
	case isKnown && receipt.CommitIndex <= refunded.commitIndex+copyRefundCommits && !refunded.authors.Contains(receipt.Author):
		// A Byzantine author that copies the batches of an honest block, and is executed first, must not
		// drain the budget of the honest author.
		multiple = 1
	default:
		return 0
	}
	refunded.authors.Add(receipt.Author)
	p.batches.Add(id, refunded)
	return multiple
}
