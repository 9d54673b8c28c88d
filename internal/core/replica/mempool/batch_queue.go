package mempool

import (
	"cmp"
	"slices"

	"github.com/lorvane/quorate/internal/core/ledger"
)

// A key may add a batch while the whole queue is within these bounds, or the key within its equal share of them.
const maxClientQueueBytes, maxClientQueueLength = 16 << 20, 16384

// BatchID is what a receipt names of its batch.
type BatchID struct {
	clientKey            string
	session, batchNumber uint64
}

// GetBatchID returns the ID of the batch that receipt answers.
func GetBatchID(receipt ledger.ClientReceipt) BatchID {
	return BatchID{string(receipt.ClientKey), receipt.Session, receipt.BatchNumber}
}

type queuedBatch struct {
	id      BatchID
	encoded []byte
}

// keyQueue holds the batches of one client key, in their order of arrival.
type keyQueue struct {
	batches   []queuedBatch
	byteCount int
	// usedCost is the budget that the key has used, counted from the value of the queue's front when it joined.
	usedCost int
}

// batchQueue holds the batches that wait for a block. It divides the replica's budget equally among
// the client keys that have batches, so the backlog of one key does not delay another.
type batchQueue struct {
	// keys holds the non-empty queues, sorted by usedCost.
	keys []*keyQueue
}

func (q *batchQueue) findKey(clientKey string) *keyQueue {
	for _, key := range q.keys {
		if key.batches[0].id.clientKey == clientKey {
			return key
		}
	}
	return nil
}

func (q *batchQueue) measureBacklog() (byteCount, batchCount int) {
	for _, key := range q.keys {
		byteCount, batchCount = byteCount+key.byteCount, batchCount+len(key.batches)
	}
	return byteCount, batchCount
}

func (q *batchQueue) hasCapacity(clientKey string, addedBytes int) bool {
	byteCount, batchCount := q.measureBacklog()
	own := q.findKey(clientKey)
	return own == nil || min(byteCount, own.byteCount*len(q.keys))+addedBytes <= maxClientQueueBytes &&
		min(batchCount, len(own.batches)*len(q.keys)) < maxClientQueueLength
}

func (q *batchQueue) pushBatch(id BatchID, encoded []byte) {
	own := q.findKey(id.clientKey)
	if own == nil {
		// A new key waits for the front, so it gains nothing by keeping its queue short.
		if own = (&keyQueue{}); len(q.keys) > 0 {
			own.usedCost = q.keys[0].usedCost
		}
		q.keys = append(q.keys, own)
		q.sortKeys()
	}
	own.batches, own.byteCount = append(own.batches, queuedBatch{id, encoded}), own.byteCount+len(encoded)
}

func (q *batchQueue) sortKeys() {
	slices.SortStableFunc(q.keys, func(a, b *keyQueue) int { return cmp.Compare(a.usedCost, b.usedCost) })
}

func (q *batchQueue) peekItem() (encoded []byte, exists bool) {
	if len(q.keys) == 0 {
		return nil, false
	}
	return q.keys[0].batches[0].encoded, true
}

func (q *batchQueue) popItem(cost int) {
	front := q.keys[0]
	front.usedCost, front.byteCount = front.usedCost+cost, front.byteCount-len(front.batches[0].encoded)
	if front.batches[0], front.batches = (queuedBatch{}), front.batches[1:]; len(front.batches) == 0 {
		q.keys = slices.Delete(q.keys, 0, 1)
	}
	q.sortKeys()
}

func (q *batchQueue) removeBatches(isRemoved map[BatchID]bool) {
	q.keys = slices.DeleteFunc(q.keys, func(key *keyQueue) bool {
		key.batches = slices.DeleteFunc(key.batches, func(batch queuedBatch) bool {
			if isRemoved[batch.id] {
				key.byteCount -= len(batch.encoded)
			}
			return isRemoved[batch.id]
		})
		return len(key.batches) == 0
	})
}
