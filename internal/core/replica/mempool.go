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

func newMempool() mempool { return mempool{} }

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

// Submit queues a client's submission batch or admin command. The ledger checks its signature.
// An admin command precedes all batches, so the host must accept one only from the admin.
func (r *Replica) Submit(item *wire.Item) error {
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
	case !r.ready || r.ledger.IsExcluded(r.self) || !r.isMember(r.GetMembership()):
		return ErrUnavailable
	case item.GetAdmin() != nil:
		r.mempool.urgent.pushItem(wire.Encode(&checked))
		return nil
	case r.mempool.client.byteCount+size > maxClientQueueBytes:
		return ErrQueueFull
	}
	r.mempool.client.pushItem(wire.Encode(&checked))
	return nil
}

// GetQueuedBytes returns the size of all items that wait for a block.
func (r *Replica) GetQueuedBytes() int {
	return r.mempool.urgent.byteCount + r.mempool.client.byteCount
}
