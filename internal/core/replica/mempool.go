package replica

import (
	"errors"
	"fmt"

	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// maxClientQueueBytes bounds the client items that wait for a block.
const maxClientQueueBytes = 16 << 20

// Errors of Submit. The item was not queued.
var (
	ErrUnavailable = errors.New("the replica is recovering or excluded")
	ErrQueueFull   = errors.New("the replica's submission queue is full")
)

// mempool holds the items that wait for this replica's next blocks.
type mempool struct {
	// urgent holds votes, accusations and admin commands. Admitted work goes before new work.
	urgent itemQueue
	client itemQueue
}

func (m *mempool) isEmpty() bool { return len(m.urgent.items)+len(m.client.items) == 0 }

// takePayload removes and returns the items of one block, which cost at most budget.
func (m *mempool) takePayload(config consensus.Config, budget int) [][]byte {
	var payload [][]byte
	byteCount := 0
	for _, queue := range []*itemQueue{&m.urgent, &m.client} {
		for len(queue.items) > 0 && len(payload) < block.MaxItemCount && byteCount+len(queue.items[0]) <= block.MaxPayloadBytes {
			cost := config.ComputeItemCost(queue.items[0])
			if cost > budget {
				break
			}
			budget, byteCount = budget-cost, byteCount+len(queue.items[0])
			payload = append(payload, queue.popItem())
		}
	}
	return payload
}

type itemQueue struct {
	items     [][]byte
	byteCount int
}

func (q *itemQueue) pushItem(item []byte) {
	q.items = append(q.items, item)
	q.byteCount += len(item)
}

func (q *itemQueue) popItem() []byte {
	item := q.items[0]
	q.items[0], q.items = nil, q.items[1:]
	q.byteCount -= len(item)
	return item
}

func (m *mempool) queueAccusations(accusations [][]byte) {
	for _, evidence := range accusations {
		m.urgent.pushItem(wire.Encode(&wire.Item{Kind: &wire.Item_Accusation{Accusation: evidence}}))
	}
}

// queueClientItem checks an item of Submit, and queues it if isAvailable is set.
func (m *mempool) queueClientItem(item *wire.Item, isAvailable bool) error {
	// Only the two known fields are copied: this replica signs the block, so a vote or an unknown
	// field that a client included would count as the replica's own statement.
	var checked wire.Item
	switch item.GetKind().(type) {
	case *wire.Item_Submissions, *wire.Item_Admin:
		checked.Kind = item.Kind
	default:
		return errors.New("the item is neither a submission batch nor an admin command")
	}
	switch size := checked.SizeVT(); {
	case size > block.MaxPayloadBytes:
		return fmt.Errorf("the item has %d bytes; the limit is %d", size, block.MaxPayloadBytes)
	case !isAvailable:
		return ErrUnavailable
	case item.GetAdmin() != nil:
		m.urgent.pushItem(wire.Encode(&checked))
		return nil
	case m.client.byteCount+size > maxClientQueueBytes:
		return ErrQueueFull
	}
	m.client.pushItem(wire.Encode(&checked))
	return nil
}
