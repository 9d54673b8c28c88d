package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// retainedQueueChanges is the number of stored changes that stay in memory, so that the queue can
// be evaluated at a certified log size that is behind the executed one.
const retainedQueueChanges = 16384

// ErrQueueUnavailable means that the node cannot evaluate the queue at the requested log size.
var ErrQueueUnavailable = errors.New("the node does not know the queue at this log size")

// The waiting commits are not part of the queue, but they share its rows and its journal under waitingCause.
const waitingCause, waitingCauseIndex = string(claim.AwaitingBallots), 12

var queueCauses = slices.Insert(record.ListQueueCauses(), waitingCauseIndex, waitingCause)

// queueChange is one history's entry into the queue, or its removal.
type queueChange struct {
	// itemIndex is the record that needs a person. recordIndex is the record that made the change:
	// the same one for an entry, and the history's next one for a removal.
	itemIndex, recordIndex uint64
	// cause is an index into queueCauses.
	cause int
}

func (c queueChange) isRemoval() bool { return c.recordIndex != c.itemIndex }

// queueJournal holds the recent changes of the queue in log order. It is local to the node. The
// store has one row for each history that was queued at the last snapshot.
type queueJournal struct {
	// Views share the elements of changes, so they are never overwritten.
	changes []queueChange
	// The first storedCount changes have reached the store.
	storedCount int
	// changes is complete from this record on.
	firstRecordIndex uint64
}

func (j *queueJournal) addChange(cause string, itemIndex, recordIndex uint64) {
	if index := slices.Index(queueCauses, cause); index >= 0 {
		j.changes = append(j.changes, queueChange{itemIndex: itemIndex, recordIndex: recordIndex, cause: index})
	}
}

func buildQueueKey(cause int, itemIndex uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{rowstore.PrefixReviewQueue, byte(cause)}, itemIndex)
}

// writeQueueChanges adds the new changes to the batch and to the manifest.
func (s *storageState) writeQueueChanges() {
	journal := &s.queueJournal
	for _, change := range journal.changes[journal.storedCount:] {
		if key := buildQueueKey(change.cause, change.itemIndex); change.isRemoval() {
			s.rows.GetBatch().Delete(key)
			s.rows.Manifest.QueueLengths[change.cause]--
		} else {
			s.rows.GetBatch().Put(key, nil)
			s.rows.Manifest.QueueLengths[change.cause]++
		}
	}
	if surplus := len(journal.changes) - retainedQueueChanges; surplus > 0 {
		journal.firstRecordIndex = journal.changes[surplus-1].recordIndex + 1
		journal.changes = journal.changes[surplus:]
	}
	journal.storedCount = len(journal.changes)
}

// queueReader combines the stored rows of the queue with a journal.
type queueReader struct {
	store   kv.Store
	journal queueJournal
	// storedLengths holds the number of rows of each cause.
	storedLengths []uint64
}

// ListQueue returns one page of the histories that needed a person when the log had
// request.LogSize records. Its cost does not depend on the length of the queue.
func (v *View) ListQueue(request *wire.QueueRequest) (*wire.QueueResponse, error) {
	if request.LogSize < v.queue.journal.firstRecordIndex || request.LogSize > v.GetLogSize() {
		return nil, fmt.Errorf("log_size %d is outside [%d, %d]: %w", request.LogSize, v.queue.journal.firstRecordIndex, v.GetLogSize(), ErrQueueUnavailable)
	}
	response := &wire.QueueResponse{}
	for cause, name := range queueCauses {
		if (len(request.Causes) > 0 || name == waitingCause) && !slices.Contains(request.Causes, name) {
			continue
		}
		indexes, length, err := v.queue.listQueueCause(cause, request)
		if err != nil {
			return nil, err
		}
		response.RecordIndexes = append(response.RecordIndexes, indexes...)
		response.Total += length
	}
	slices.Sort(response.RecordIndexes)
	response.RecordIndexes = response.RecordIndexes[:min(len(response.RecordIndexes), int(request.MaxCount))]
	return response, v.checkRowVersion()
}

// listQueueCause returns the number of items of one cause, and an unordered superset of the requested page.
func (r queueReader) listQueueCause(cause int, request *wire.QueueRequest) (indexes []uint64, length uint64, err error) {
	// differences is +1 for an item that lacks its row, and -1 for a row that is not an item.
	differences := map[uint64]int{}
	for position, change := range r.journal.changes {
		isStored, isIncluded := position < r.journal.storedCount, change.recordIndex < request.LogSize
		switch {
		case change.cause != cause || isStored == isIncluded:
		case change.isRemoval() == isStored:
			differences[change.itemIndex]++
		default:
			differences[change.itemIndex]--
		}
	}
	length = r.storedLengths[cause]
	for index, difference := range differences {
		length += uint64(difference)
		if difference > 0 && index >= request.FirstIndex {
			indexes = append(indexes, index)
		}
	}
	if request.FirstIndex >= request.LogSize {
		return nil, length, nil
	}
	maxCount := len(indexes) + int(request.MaxCount)
	err = r.store.Scan(buildQueueKey(cause, request.FirstIndex), buildQueueKey(cause, request.LogSize), func(key, _ []byte) bool {
		if index := binary.BigEndian.Uint64(key[2:]); differences[index] == 0 {
			indexes = append(indexes, index)
		}
		return len(indexes) < maxCount
	})
	return indexes, length, err
}
