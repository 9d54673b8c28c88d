package leader

import (
	"fmt"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/protocol/block"
)

const (
	maxQueuedBytes = 16 << 20
	// idleInterval is the period of Advance without input, and so the resolution of expiry.
	idleInterval = 250 * time.Millisecond
	// A semantic commit does not wait for the vote of a replica that has no block in 40 rounds. A
	// round lasts roundInterval, and a replica that is maxRoundLag behind sends an empty block.
	roundInterval = 20 * time.Millisecond
	maxRoundLag   = 16
)

// proposer signs this replica's votes and submissions into blocks and submits them as requests.
type proposer struct {
	config  replica.Config
	orderer *orderer
	ledger  *ledger.Ledger

	votes, submissions [][]byte
	queuedBytes        int
	// undelivered is in signing order.
	undelivered       []*undeliveredBlock
	hasDeliveredBlock bool

	ownRound, highestRound uint64
	// signedAt is the time of the last own block, and roundRaisedAt that of highestRound.
	signedAt, roundRaisedAt time.Duration
	// drainedAt is the last time at which every finished vote was in a block.
	drainedAt time.Duration
	// admissions holds the admission counts that have not expired, in increasing order.
	admissions              []admissionCount
	expiredCount, watermark uint64
}

type undeliveredBlock struct {
	*block.Block
	// Each vote of the block finished after votedAfter.
	votedAfter, broadcastAt time.Duration
}

type admissionCount struct {
	count     uint64
	expiresAt time.Duration
}

func newProposer(config replica.Config, o *orderer, state *ledger.Ledger) *proposer {
	return &proposer{config: config, orderer: o, ledger: state}
}

func (p *proposer) addVote(item []byte) {
	p.votes, p.queuedBytes = append(p.votes, item), p.queuedBytes+len(item)
}

func (p *proposer) addSubmissions(item []byte) error {
	switch {
	case len(item) > block.MaxPayloadBytes:
		return fmt.Errorf("the item has %d bytes; the limit is %d", len(item), block.MaxPayloadBytes)
	case p.queuedBytes+len(item) > maxQueuedBytes:
		return replica.ErrQueueFull
	}
	p.submissions, p.queuedBytes = append(p.submissions, item), p.queuedBytes+len(item)
	return nil
}

func (p *proposer) observeCommit(now time.Duration, blocks []*block.Block) {
	for _, delivered := range blocks {
		if delivered.Round > p.highestRound {
			p.highestRound, p.roundRaisedAt = delivered.Round, now
		}
		if delivered.Author == p.orderer.self {
			p.hasDeliveredBlock = true
			p.undelivered = slices.DeleteFunc(p.undelivered, func(own *undeliveredBlock) bool { return own.Reference == delivered.Reference })
		}
	}
	if count := p.ledger.GetAdmissionCount(); len(p.admissions) == 0 || count > p.admissions[len(p.admissions)-1].count {
		p.admissions = append(p.admissions, admissionCount{count, now + p.config.Expiry})
	}
}

// submitDueBlocks signs and submits what is due, and returns the time of the next call.
func (p *proposer) submitDueBlocks(now time.Duration) (deadline time.Duration) {
	deadline = now + idleInterval
	if len(p.votes) == 0 {
		p.drainedAt = now
	}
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
	isLagging := len(p.undelivered) == 0 && p.highestRound >= p.ownRound+maxRoundLag
	return p.queuedBytes > 0 || p.ownRound == 0 || isLagging || p.computeWatermark() > p.watermark
}

// computeWatermark counts only the time before the oldest vote that is not yet delivered. A leader
// may reorder blocks, and could otherwise expire a tally ahead of the votes that it holds back.
func (p *proposer) computeWatermark() uint64 {
	safeTime := p.drainedAt
	if len(p.undelivered) > 0 {
		safeTime = p.undelivered[0].votedAfter
	}
	for len(p.admissions) > 0 && p.admissions[0].expiresAt <= safeTime {
		p.expiredCount, p.admissions = p.admissions[0].count, p.admissions[1:]
	}
	if oldest, found := p.ledger.GetOldestOpenIndex(); found && oldest < p.expiredCount {
		return p.expiredCount
	}
	return p.watermark
}

func (p *proposer) submitBlock(now time.Duration) {
	round := p.highestRound
	if p.queuedBytes > 0 && now >= p.roundRaisedAt+roundInterval {
		round++
	}
	p.ownRound, p.watermark, p.signedAt = max(round, p.ownRound+1), p.computeWatermark(), now
	signed := block.Sign(block.Draft{
		Round: p.ownRound, Author: p.orderer.self, Incarnation: p.config.Incarnation, Watermark: p.watermark, Items: p.takeItems(),
	}, p.orderer.membership, p.config.Key)
	p.orderer.verifier.addVerifiedBlock(signed)
	delay := p.orderer.settings.getBroadcastDelay()
	p.undelivered = append(p.undelivered, &undeliveredBlock{signed, p.drainedAt, now + delay})
	if len(p.votes) == 0 {
		p.drainedAt = now
	}
	if delay > 0 {
		p.orderer.sendToLeader(signed)
	}
}

// takeItems removes the items of one block, votes first.
func (p *proposer) takeItems() (items [][]byte) {
	byteCount := 0
	for _, queue := range []*[][]byte{&p.votes, &p.submissions} {
		for len(*queue) > 0 && len(items) < block.MaxItemCount && byteCount+len((*queue)[0]) <= block.MaxPayloadBytes {
			byteCount += len((*queue)[0])
			items, *queue = append(items, (*queue)[0]), (*queue)[1:]
		}
	}
	p.queuedBytes -= byteCount
	return items
}
