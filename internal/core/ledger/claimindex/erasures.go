package claimindex

import (
	"encoding/binary"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/record"
)

// Erasure is an applied erase_history command.
type Erasure struct {
	RecordIndex uint64
	OriginalID  string
}

// IndexHistoryCommand applies an erasure or a change of a legal hold.
func (x *Index) IndexHistoryCommand(command *record.AdminCommand, recordIndex uint64) error {
	history, err := x.editRow(command.ClaimID, false)
	if err != nil {
		return err
	}
	if command.Action == record.ActionEraseHistory {
		history.ErasureRecordIndex, x.erasures = &recordIndex, append(x.erasures, Erasure{recordIndex, command.ClaimID})
	} else {
		history.LegalHoldRecordIndex = &recordIndex
	}
	return nil
}

// IsErased reports whether the history of originalID has an applied erasure.
func (x *Index) IsErased(originalID string) (bool, error) {
	history, err := x.ReadRow(originalID)
	return history != nil && history.ErasureRecordIndex != nil, err
}

func (x *Index) writeErasures() {
	for _, erasure := range x.erasures {
		x.rows.GetBatch().Put(rowstore.BuildIndexKey(rowstore.PrefixErasure, erasure.RecordIndex), []byte(erasure.OriginalID))
	}
	x.erasures = nil
}

// ListPendingErasures returns up to maxCount erasures from firstRecordIndex that have had no CompleteErasure. Each is
// stored with a snapshot or an import of records, so no replay starts before it. It may run while the Index changes.
func ListPendingErasures(store kv.Store, firstRecordIndex uint64, maxCount int) (erasures []Erasure, err error) {
	err = store.Scan(rowstore.BuildIndexKey(rowstore.PrefixErasure, firstRecordIndex), []byte{rowstore.PrefixErasure + 1}, func(key, value []byte) bool {
		erasures = append(erasures, Erasure{binary.BigEndian.Uint64(key[1:]), string(value)})
		return len(erasures) < maxCount
	})
	return erasures, err
}

// CompleteErasure records that no file of the node holds the text of the erased history.
func CompleteErasure(store kv.Store, erasure Erasure) error {
	batch := store.NewBatch()
	batch.Delete(rowstore.BuildIndexKey(rowstore.PrefixErasure, erasure.RecordIndex))
	return batch.Commit()
}
