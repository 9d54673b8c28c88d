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

// promptLateVoteCount late votes of each block count as urgent, so that no load of batches starves them.
const promptLateVoteCount = 16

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
	// promotedEnd is the poppedCount of urgent once it has returned the last vote that came from late.
	promotedEnd int
}

// itemSource is a queue of encoded items.
type itemSource interface {
	peekItem() (encoded []byte, exists bool)
	// popItem removes the item of peekItem, which has used cost of the budget.
	popItem(cost int)
}

// listQueues returns the queues by priority. Undecided work goes before new work. Accusations are last,
// because Byzantine replicas choose their number and only the first against each has an effect.
func (m *Pool) listQueues() [5]itemSource {
	return [...]itemSource{&m.urgent, &m.admin, &m.client, &m.late, &m.accusations}
}

// TakePayload removes and returns the items of one block, which cost at most budget.
func (m *Pool) TakePayload(now time.Duration, config consensus.Config, budget int) [][]byte {
	var payload [][]byte
	byteCount := 0
	m.promoteLateVotes()
	for _, queue := range m.listQueues() {
		for len(payload) < block.MaxItemCount-1 {
			encoded, exists := queue.peekItem()
			if !exists || byteCount+len(encoded) > block.MaxPayloadBytes || queue == &m.client && (m.window.isFull() || !m.mayTakeBatches(now)) {
				break
			}
			cost := config.ComputeItemCost(encoded)
			if cost > budget {
				// Smaller items of a later queue would keep the budget from ever covering this one.
				return payload
			}
			budget, byteCount = budget-cost, byteCount+len(encoded)
			payload = append(payload, encoded)
			queue.popItem(cost)
			if queue == &m.client {
				m.window.usedBytes += len(encoded)
			}
		}
		if queue == &m.urgent {
			budget -= voteReserveCost
		}
	}
	return payload
}

// promoteLateVotes stops while earlier promoted votes may still wait, so those do not accumulate before timely ones.
func (m *Pool) promoteLateVotes() {
	if m.urgent.poppedCount < m.promotedEnd {
		return
	}
	for range min(promptLateVoteCount, len(m.late.items)) {
		m.urgent.pushItem(m.late.items[0])
		m.late.popItem(0)
		m.promotedEnd = m.urgent.poppedCount + len(m.urgent.items)
	}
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
