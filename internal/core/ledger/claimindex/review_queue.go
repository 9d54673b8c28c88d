package claimindex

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

// retainedQueueChanges is the number of stored changes that stay in memory, so that the review queue can
// be evaluated at a certified log size that is behind the executed one.
const retainedQueueChanges = 16384

// ErrReviewQueueUnavailable means that the node cannot evaluate the review queue at the requested log size.
var ErrReviewQueueUnavailable = errors.New("the node does not know the review queue at this log size")

// The waiting commits are not part of the review queue, but they share its rows and its journal under waitingCause.
const waitingCause, waitingCauseIndex = string(claim.AwaitingBallots), 12

var reviewQueueCauses = slices.Insert(record.ListQueueCauses(), waitingCauseIndex, waitingCause)

// reviewQueueChange is one history's entry into the review queue, or its removal.
type reviewQueueChange struct {
	// itemIndex is the record that needs a person. recordIndex is the record that made the change:
	// the same one for an entry, and the history's next one for a removal.
	itemIndex, recordIndex uint64
	// cause is an index into reviewQueueCauses.
	cause int
}

func (c reviewQueueChange) isRemoval() bool { return c.recordIndex != c.itemIndex }

// reviewQueueJournal holds the recent changes of the review queue in log order. It is local to the node. The
// store has one row for each history that was queued at the last snapshot.
type reviewQueueJournal struct {
	// Views share the elements of changes, so they are never overwritten.
	changes []reviewQueueChange
	// The first storedCount changes have reached the store.
	storedCount int
	// changes is complete from this record on.
	firstRecordIndex uint64
}

func (j *reviewQueueJournal) addChange(cause string, itemIndex, recordIndex uint64) {
	if index := slices.Index(reviewQueueCauses, cause); index >= 0 {
		j.changes = append(j.changes, reviewQueueChange{itemIndex: itemIndex, recordIndex: recordIndex, cause: index})
	}
}

func buildQueueKey(cause int, itemIndex uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{rowstore.PrefixReviewQueue, byte(cause)}, itemIndex)
}

// writeQueueChanges adds the new changes to the batch and to the manifest.
func (x *Index) writeQueueChanges() {
	journal := &x.reviewQueueJournal
	for _, change := range journal.changes[journal.storedCount:] {
		if key := buildQueueKey(change.cause, change.itemIndex); change.isRemoval() {
			x.rows.GetBatch().Delete(key)
			x.rows.Manifest.QueueLengths[change.cause]--
		} else {
			x.rows.GetBatch().Put(key, nil)
			x.rows.Manifest.QueueLengths[change.cause]++
		}
	}
	if surplus := len(journal.changes) - retainedQueueChanges; surplus > 0 {
		journal.firstRecordIndex = journal.changes[surplus-1].recordIndex + 1
		journal.changes = journal.changes[surplus:]
	}
	journal.storedCount = len(journal.changes)
}

// reviewQueueReader combines the stored rows of the review queue with a journal.
type reviewQueueReader struct {
	store   kv.Store
	journal reviewQueueJournal
	// storedLengths holds the number of rows of each cause.
	storedLengths []uint64
}

// ListReviewQueue returns one page of the histories that needed a person when the log had
// request.LogSize records. Its cost does not depend on the length of the review queue.
func (r Reader) ListReviewQueue(request *wire.QueueRequest) (*wire.QueueResponse, error) {
	if request.LogSize < r.queue.journal.firstRecordIndex || request.LogSize > r.logSize {
		return nil, fmt.Errorf("log_size %d is outside [%d, %d]: %w", request.LogSize, r.queue.journal.firstRecordIndex, r.logSize, ErrReviewQueueUnavailable)
	}
	response := &wire.QueueResponse{}
	for cause, name := range reviewQueueCauses {
		if (len(request.Causes) > 0 || name == waitingCause) && !slices.Contains(request.Causes, name) {
			continue
		}
		indexes, length, err := r.queue.listQueueCause(cause, request)
		if err != nil {
			return nil, err
		}
		response.RecordIndexes = append(response.RecordIndexes, indexes...)
		response.Total += length
	}
	slices.Sort(response.RecordIndexes)
	response.RecordIndexes = response.RecordIndexes[:min(len(response.RecordIndexes), int(request.MaxCount))]
	return response, r.checkRowVersion()
}

// listQueueCause returns the number of items of one cause, and an unordered superset of the requested page.
func (r reviewQueueReader) listQueueCause(cause int, request *wire.QueueRequest) (indexes []uint64, length uint64, err error) {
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

// FindOldestWaitingCommit returns the lowest record index of a commit that awaits ballots at logSize, or nil.
func (x *Index) FindOldestWaitingCommit(logSize uint64) (*uint64, error) {
	reader := reviewQueueReader{x.rows.Store, x.reviewQueueJournal, x.rows.Manifest.QueueLengths}
	indexes, _, err := reader.listQueueCause(waitingCauseIndex, &wire.QueueRequest{LogSize: logSize, MaxCount: 1})
	if len(indexes) == 0 || err != nil {
		return nil, err
	}
	return new(slices.Min(indexes)), nil
}
