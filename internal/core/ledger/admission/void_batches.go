package admission

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// A client that is told of a rejection relies on it, although any node may keep the signed batch and order
// it again. The ledger therefore remembers the highest rejected batch number of each session.

func (a *Admitter) findVoidBatches(clientKey []byte) *wire.VoidBatches {
	for _, void := range a.state.VoidBatches {
		if bytes.Equal(void.ClientKey, clientKey) {
			return void
		}
	}
	return nil
}

func searchVoidSession(void *wire.VoidBatches, session uint64) (index int, found bool) {
	return slices.BinarySearchFunc(void.GetSessions(), session, func(element *wire.VoidSession, target uint64) int {
		return cmp.Compare(element.Session, target)
	})
}

func (a *Admitter) isVoid(batch *wire.SubmissionBatch) bool {
	void := a.findVoidBatches(batch.ClientKey)
	index, found := searchVoidSession(void, batch.Session)
	return batch.LogSize < void.GetMinLogSize() || found && batch.BatchNumber <= void.Sessions[index].LastBatchNumber
}

// voidBatch takes a claim that is about to leave the queue without an admission.
func (a *Admitter) voidBatch(rejected *tally.Tally) {
	void := a.findVoidBatches(rejected.ClientKey)
	if void == nil {
		void = &wire.VoidBatches{ClientKey: rejected.ClientKey}
		a.state.VoidBatches = append(a.state.VoidBatches, void)
	}
	index, found := searchVoidSession(void, rejected.AdmissionQueueEntry.Session)
	if !found {
		void.Sessions = slices.Insert(void.Sessions, index, &wire.VoidSession{Session: rejected.AdmissionQueueEntry.Session})
	}
	session := void.Sessions[index]
	session.LastBatchNumber, session.LogSize = max(session.LastBatchNumber, rejected.AdmissionQueueEntry.BatchNumber), a.log.GetSize()
}

// evictVoidSessions replaces the sessions of a key that has too many by a minimum log size. A session
// stays until the log has grown, because the key could otherwise sign no valid batch.
func (a *Admitter) evictVoidSessions() {
	for _, void := range a.state.VoidBatches {
		if len(void.Sessions) <= a.state.GetRules().Ledger.MaxVoidSessions {
			continue
		}
		void.Sessions = slices.DeleteFunc(void.Sessions, func(session *wire.VoidSession) bool {
			isEvicted := session.LogSize < a.log.GetSize()
			if isEvicted {
				void.MinLogSize = max(void.MinLogSize, session.LogSize+1)
			}
			return isEvicted
		})
	}
}
