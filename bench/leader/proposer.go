package leader

import (
	"fmt"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/core/replica/mempool"
	"github.com/lorvane/quorate/internal/core/voting"
	"github.com/lorvane/quorate/internal/protocol/block"
)

const (
	maxQueuedBytes = 16 << 20
	// idleInterval is the period of Advance without input.
	idleInterval = 250 * time.Millisecond
	// A replica signs a block at least once in each heartbeatInterval. Its peers hear from it through
	// the delivery of these blocks, because an idle follower sends nothing else to the other followers.
	heartbeatInterval = 500 * time.Millisecond
	// stallTimeout is the age of an undelivered own block at which ordering counts as interrupted.
	stallTimeout = time.Second
)

// proposer signs this replica's votes and submissions into blocks and submits them as requests.
type proposer struct {
	config      replica.Config
	orderer     *orderer
	participant *voting.Participant

	votes, submissions [][]byte
	queuedBytes        int
	// undelivered is in signing order.
	undelivered       []*undeliveredBlock
	hasDeliveredBlock bool

	ownRound uint64
	// signedAt is the time of the last own block, and now that of the last Advance.
	signedAt, now time.Duration
	// deliveredAt holds the time of the last delivered block of each author.
	deliveredAt []time.Duration
}

type undeliveredBlock struct {
	*block.Block
	signedAt, broadcastAt time.Duration
}

func newProposer(config replica.Config, o *orderer, state *ledger.Ledger) *proposer {
	p := &proposer{config: config, orderer: o, deliveredAt: make([]time.Duration, o.membership.GetSize())}
	p.participant = voting.NewParticipant(voting.Config{
		Self: o.self, Expiry: config.Expiry,
		QueueItem: p.addVote, GetSilenceDuration: p.getSilenceDuration,
	}, state)
	return p
}

func (p *proposer) getSilenceDuration(peer int) time.Duration {
	if peer == p.orderer.self {
		return 0
	}
	return p.now - p.deliveredAt[peer]
}

// advanceTimers stops the timers while an own block is overdue. A leader may reorder blocks, and could
// otherwise end an answer window ahead of the votes that it holds back.
func (p *proposer) advanceTimers(now time.Duration, host replica.HostState) {
	p.now = now
	isOverdue := len(p.undelivered) > 0 && now-p.undelivered[0].signedAt > stallTimeout
	p.participant.AdvanceTimers(now, voting.State{HostState: host, CanOrder: p.hasDeliveredBlock && !isOverdue})
}

func (p *proposer) addVote(item []byte) {
	p.votes, p.queuedBytes = append(p.votes, item), p.queuedBytes+len(item)
}

func (p *proposer) addSubmissions(item []byte) error {
	switch {
	case len(item) > block.MaxPayloadBytes:
		return fmt.Errorf("the item has %d bytes; the limit is %d", len(item), block.MaxPayloadBytes)
	case p.queuedBytes+len(item) > maxQueuedBytes:
		return mempool.ErrQueueFull
	}
	p.submissions, p.queuedBytes = append(p.submissions, item), p.queuedBytes+len(item)
	return nil
}

func (p *proposer) observeCommit(now time.Duration, blocks []*block.Block) {
	for _, delivered := range blocks {
		p.deliveredAt[delivered.Author] = now
		if delivered.Author == p.orderer.self {
			p.hasDeliveredBlock = true
			p.undelivered = slices.DeleteFunc(p.undelivered, func(own *undeliveredBlock) bool { return own.Reference == delivered.Reference })
		}
	}
}

// submitDueBlocks signs and submits what is due, and returns the time of the next call.
func (p *proposer) submitDueBlocks(now time.Duration) (deadline time.Duration) {
	deadline = min(now+idleInterval, p.participant.GetReportDeadline())
	settings := p.orderer.settings
	if p.isBlockNeeded() && now >= p.signedAt+settings.BlockInterval && p.orderer.isRunning() {
		p.submitBlock(now)
	}
	if p.isBlockNeeded() {
		deadline = max(p.signedAt+settings.BlockInterval, now+time.Millisecond)
	}
	for _, own := range p.undelivered {
		if now >= own.broadcastAt {
			p.orderer.broadcastBlock(own.Block)
			own.broadcastAt = now + 8*settings.LeaderTimeout
		}
		deadline = min(deadline, own.broadcastAt)
	}
	return deadline
}

func (p *proposer) isBlockNeeded() bool {
	isHeartbeatDue := len(p.undelivered) == 0 && p.now >= p.signedAt+heartbeatInterval
	return p.queuedBytes > 0 || p.ownRound == 0 || isHeartbeatDue || p.participant.IsReportUrgent()
}

func (p *proposer) submitBlock(now time.Duration) {
	p.ownRound, p.signedAt = p.ownRound+1, now
	items := p.takeItems()
	report, watermark := p.participant.BuildReport(len(p.votes) == 0)
	signed := block.Sign(block.Draft{
		Round: p.ownRound, Author: p.orderer.self, Incarnation: p.config.Incarnation, Watermark: watermark, Items: append(items, report),
	}, p.orderer.membership, p.config.Key)
	p.orderer.verifier.addVerifiedBlock(signed)
	delay := p.orderer.settings.getBroadcastDelay()
	p.undelivered = append(p.undelivered, &undeliveredBlock{signed, now, now + delay})
	if delay > 0 {
		p.orderer.sendToLeader(signed)
	}
}

// takeItems removes the items of one block, votes first.
func (p *proposer) takeItems() (items [][]byte) {
	byteCount := 0
	for _, queue := range []*[][]byte{&p.votes, &p.submissions} {
		for len(*queue) > 0 && len(items) < block.MaxItemCount-1 && byteCount+len((*queue)[0]) <= block.MaxPayloadBytes {
			byteCount += len((*queue)[0])
			items, *queue = append(items, (*queue)[0]), (*queue)[1:]
		}
	}
	p.queuedBytes -= byteCount
	return items
}
