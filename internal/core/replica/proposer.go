package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/core/replica/dag"
	"github.com/lorvane/quorate/internal/core/replica/mempool"
	"github.com/lorvane/quorate/internal/protocol/block"
)

// voteRateInterval is long enough that one burst at peak load does not lengthen the rounds.
const voteRateInterval = 2 * time.Second

// proposer builds this incarnation's blocks, and queues again the items of those that are never delivered.
type proposer struct {
	config    Config
	self      int
	execution *executionState
	dag       *dag.DAG
	mempool   *mempool.Pool

	lastBlockTime time.Duration
	// undelivered holds the blocks with payload that no commit has delivered, in round order.
	undelivered []*block.Block
	// hasExecutedBlock is set once the ledger has executed a block of this incarnation in the current DAG.
	hasExecutedBlock bool
	// urgentReportCount is that of the executionState whose report the last block holds.
	urgentReportCount uint64
	// sampledVoteCount votes had been proposed at sampleTime.
	sampledVoteCount int
	sampleTime       time.Duration
}

func (p *proposer) sampleVoteRate(now time.Duration) {
	if elapsed, voteCount := now-p.sampleTime, p.mempool.GetTakenVoteCount(); elapsed >= voteRateInterval {
		p.dag.Core.SetVoteRate(float64(voteCount-p.sampledVoteCount) / elapsed.Seconds())
		p.sampledVoteCount, p.sampleTime = voteCount, now
	}
}

// signNextBlock returns the next block if consensus calls for one, and otherwise nil.
func (p *proposer) signNextBlock(now time.Duration, isReady bool) *block.Block {
	// A replica becomes ready by commits, so until then it keeps an idle cluster at the fast pace.
	isUrgent := !isReady || p.urgentReportCount != p.execution.urgentReportCount
	isExcluded := p.execution.excluded.Contains(p.self)
	proposal, found := p.dag.Core.NextProposal(now, !isExcluded && (isUrgent || p.mempool.GetReleaseTime() <= now || len(p.undelivered) > 0))
	if !found {
		return nil
	}
	p.sampleVoteRate(now)
	draft := block.Draft{Round: proposal.Round, Author: p.self, Incarnation: p.config.Incarnation, Parents: proposal.Parents}
	if !proposal.IsBackfill {
		p.mempool.StartBlock(p.dag.Core.GetQuorumTime() - p.lastBlockTime)
		draft.Items = p.mempool.TakePayload(now, p.dag.Core.GetConfig(), proposal.Budget-mempool.ReservedCost)
		if isUrgent && len(draft.Items) == 0 {
			// The ledger ignores an empty item, but it makes the block count as work.
			draft.Items = append(draft.Items, []byte{})
		}
		report := p.mempool.GetReport()
		draft.Items, draft.Watermark = append(draft.Items, block.AppendParentsDigest(report.Item, proposal.ParentsDigest)), report.ExpiryWatermark
		if !p.mempool.HasVotes() {
			p.urgentReportCount = p.execution.urgentReportCount
		}
	}
	if isExcluded {
		draft.Items, *p.mempool = nil, mempool.Pool{}
	}
	signed := block.Sign(draft, p.execution.membership, p.config.Key)
	p.lastBlockTime = now
	if consensus.IsWork(signed) {
		p.undelivered = append(p.undelivered, signed)
	}
	return signed
}

// hasSigned reports whether b is a block of this incarnation.
func (p *proposer) hasSigned(b *block.Block) bool {
	return b.Author == p.self && b.Incarnation == p.config.Incarnation
}

func (p *proposer) recordCommit(commit consensus.Commit) {
	for _, delivered := range commit.Blocks {
		if p.hasSigned(delivered) {
			p.undelivered = slices.DeleteFunc(p.undelivered, func(own *block.Block) bool { return own.Reference == delivered.Reference })
		}
	}
}

// revokeDeliveries follows the end of a DAG, whose commits with the blocks unexecuted will never be executed.
func (p *proposer) revokeDeliveries(unexecuted []*block.Block) {
	for _, own := range unexecuted {
		if p.hasSigned(own) && consensus.IsWork(own) {
			p.undelivered = append(p.undelivered, own)
		}
	}
	slices.SortFunc(p.undelivered, func(a, b *block.Block) int { return cmp.Compare(a.Round, b.Round) })
	p.hasExecutedBlock = false
}

// requeueUndelivered calls RequeueBlock for the undelivered own blocks up to lastRound.
func (p *proposer) requeueUndelivered(lastRound uint64) (votes [][]byte) {
	for len(p.undelivered) > 0 && p.undelivered[0].Round <= lastRound {
		votes = append(votes, p.mempool.RequeueBlock(p.undelivered[0])...)
		p.undelivered = slices.Delete(p.undelivered, 0, 1)
	}
	return votes
}
