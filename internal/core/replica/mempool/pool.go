package mempool

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// voteReserveCost is the part of the budget that only votes may use. Other items can be without
// effect, and would then leave no budget for the votes of the next blocks.
const voteReserveCost = 32 << 10

// promptLateVoteCount late votes of each block precede the batches, so that no load of those starves them.
const promptLateVoteCount = 16

// Late votes get one part in lateBudgetDivisor of a budget that the votes on tallies would use up. The tallies of a lagging
// replica's votes have often closed, so only its late votes earn refunds. Those exceed their share, and so serve both kinds.
const lateBudgetDivisor = 3

// ReservedCost is the part of a block's budget that is left for its report and one empty item.
const ReservedCost = 512

// Errors of AddClientItem. The item was not queued.
var (
	ErrUnavailable = errors.New("the replica is recovering or excluded")
	ErrQueueFull   = errors.New("the replica's submission queue is full")
)

// Pool holds the items that wait for this replica's next blocks. The zero value is empty.
type Pool struct {
	// urgent holds the votes on tallies, and late those with decision.LateOrdinal, which no report affects.
	urgent                   voteQueue
	late, admin, accusations itemQueue
	client                   batchQueue
	window                   batchWindow
	releases                 releaseTimes
}

// itemSource is a queue of encoded items.
type itemSource interface {
	peekItem() (encoded []byte, exists bool)
	// popItem removes the item of peekItem, which has used cost of the budget.
	popItem(cost int)
}

// payloadBuilder collects the items of one block, within the remaining budget.
type payloadBuilder struct {
	config            consensus.Config
	items             [][]byte
	budget, byteCount int
}

// takeItems moves items from queue while mayTake holds and the block has space. It returns false if the budget does not cover one.
func (b *payloadBuilder) takeItems(queue itemSource, mayTake func() bool) bool {
	for len(b.items) < block.MaxItemCount-1 {
		encoded, exists := queue.peekItem()
		if !exists || b.byteCount+len(encoded) > block.MaxPayloadBytes || mayTake != nil && !mayTake() {
			break
		}
		cost := b.config.ComputeItemCost(encoded)
		if cost > b.budget {
			return false
		}
		b.items, b.budget, b.byteCount = append(b.items, encoded), b.budget-cost, b.byteCount+len(encoded)
		queue.popItem(cost)
	}
	return true
}

// TakePayload removes and returns the items of one block, which cost at most budget. It stops at an item that the budget
// does not cover, because smaller items of a later queue would keep the budget from ever covering that one.
//
// Undecided work goes before new work. Accusations are last, because Byzantine replicas choose their number and only
// the first against each has an effect.
func (m *Pool) TakePayload(now time.Duration, config consensus.Config, budget int) [][]byte {
	payload := &payloadBuilder{config: config, budget: budget}
	if !m.takePromptVotes(payload) {
		return payload.items
	}
	payload.budget -= voteReserveCost
	for _, queue := range [...]itemSource{&m.admin, batchSource{m, now}, &m.late, &m.accusations} {
		if !payload.takeItems(queue, nil) {
			break
		}
	}
	return payload.items
}

// takePromptVotes takes the votes on tallies, and the late votes that no other item may displace.
func (m *Pool) takePromptVotes(payload *payloadBuilder) bool {
	lateBudget := payload.budget / lateBudgetDivisor
	if !payload.takeItems(&m.urgent, func() bool { return payload.budget > lateBudget }) {
		return false
	}
	isShared, endCount := m.HasVotes(), len(payload.items)+promptLateVoteCount
	isCovered := payload.takeItems(&m.late, func() bool { return isShared || len(payload.items) < endCount })
	return payload.takeItems(&m.urgent, nil) && isCovered
}

// batchSource returns the queued batches that the window and the release allow at the time now.
type batchSource struct {
	pool *Pool
	now  time.Duration
}

func (s batchSource) peekItem() (encoded []byte, exists bool) {
	encoded, exists = s.pool.client.peekItem()
	return encoded, exists && !s.pool.window.isFull() && s.pool.mayTakeBatches(s.now)
}

func (s batchSource) popItem(cost int) {
	encoded, _ := s.pool.client.peekItem()
	s.pool.window.usedBytes += len(encoded)
	s.pool.client.popItem(cost)
}

type itemQueue struct {
	items     [][]byte
	byteCount int
}

func (q *itemQueue) pushItem(encoded []byte) {
	q.items = append(q.items, encoded)
	q.byteCount += len(encoded)
}

func (q *itemQueue) peekItem() (encoded []byte, exists bool) {
	if len(q.items) == 0 {
		return nil, false
	}
	return q.items[0], true
}

func (q *itemQueue) popItem(int) {
	q.byteCount -= len(q.items[0])
	q.items[0], q.items = nil, q.items[1:]
}

func (q *itemQueue) removeItems(isRemoved func(encoded []byte) bool) {
	q.items, q.byteCount = slices.DeleteFunc(q.items, isRemoved), 0
	for _, encoded := range q.items {
		q.byteCount += len(encoded)
	}
}

func (m *Pool) queueBatch(batch *wire.SubmissionBatch, encoded []byte) {
	m.client.pushBatch(BatchID{string(batch.GetClientKey()), batch.GetSession(), batch.GetBatchNumber()}, encoded)
}

// queueRevocation uses the client's share of the queue, as a batch does.
func (m *Pool) queueRevocation(revocation *wire.SignedRevocation, encoded []byte) {
	m.client.pushBatch(BatchID{clientKey: string(revocation.GetClientKey())}, encoded)
}

// RemoveAnsweredBatches drops the queued copies of the batches of receipts. A client resends a batch
// to several replicas during an outage, and the copies would be ordered at the rate of the token bucket.
func (m *Pool) RemoveAnsweredBatches(receipts []ledger.ClientReceipt) {
	if len(receipts) == 0 || len(m.client.keys) == 0 {
		return
	}
	isAnswered := make(map[BatchID]bool, len(receipts))
	for _, receipt := range receipts {
		isAnswered[GetBatchID(receipt)] = true
	}
	m.client.removeBatches(isAnswered)
}

// AddAccusations queues encoded evidence.
func (m *Pool) AddAccusations(accusations [][]byte) {
	for _, evidence := range accusations {
		m.accusations.pushItem(wire.Encode(&wire.Item{Kind: &wire.Item_Accusation{Accusation: evidence}}))
	}
}

// AddClientItem checks an item of a client or an admin, and queues it if isAvailable is set.
func (m *Pool) AddClientItem(item *wire.Item, isAvailable bool) error {
	// Only the known fields are copied: this replica signs the block, so a vote or an unknown
	// field that a client included would count as the replica's own statement.
	var checked wire.Item
	switch item.GetKind().(type) {
	case *wire.Item_Submissions, *wire.Item_Revocation, *wire.Item_Admin:
		checked.Kind = item.Kind
	default:
		return errors.New("the item is not a submission batch, a revocation or an admin command")
	}
	switch size := checked.SizeVT(); {
	case size > block.MaxItemBytes:
		return fmt.Errorf("the item has %d bytes; the limit is %d", size, block.MaxItemBytes)
	case !isAvailable:
		return ErrUnavailable
	case item.GetAdmin() != nil:
		m.admin.pushItem(wire.Encode(&checked))
		return nil
	case !m.client.hasCapacity(string(item.GetClientKey()), size):
		return ErrQueueFull
	case item.GetRevocation() != nil:
		m.queueRevocation(item.GetRevocation(), wire.Encode(&checked))
		return nil
	}
	m.releases.hasNewBatch = m.releases.hasNewBatch || len(m.client.keys) == 0
	m.queueBatch(item.GetSubmissions(), wire.Encode(&checked))
	return nil
}

// RequeueBlock queues again the items of an own block that will never be delivered, except for the
// votes, which it returns.
func (m *Pool) RequeueBlock(own *block.Block) (votes [][]byte) {
	for _, encoded := range own.Items {
		var item wire.Item
		if item.UnmarshalVTUnsafe(encoded) != nil {
			continue
		}
		switch content := item.Kind.(type) {
		case *wire.Item_Vote:
			votes = append(votes, slices.Clone(encoded))
		case *wire.Item_Accusation:
			m.accusations.pushItem(encoded)
		case *wire.Item_Admin:
			m.admin.pushItem(encoded)
		case *wire.Item_Submissions:
			m.queueBatch(content.Submissions, encoded)
		case *wire.Item_Revocation:
			m.queueRevocation(content.Revocation, encoded)
		}
	}
	return votes
}

// StartBlock precedes each TakePayload. roundDelay is the time from the previous proposal to the quorum of its round.
func (m *Pool) StartBlock(roundDelay time.Duration) {
	m.window.startBlock(roundDelay)
	m.releases.roundDelay = roundDelay
}

// GetBatchBytes returns the size of the queued batches.
func (m *Pool) GetBatchBytes() int {
	byteCount, _ := m.client.measureBacklog()
	return byteCount
}
