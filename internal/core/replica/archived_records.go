package replica

import (
	"bytes"
	"encoding/binary"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/replica/replicastore"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// An archive holds records beyond its newest snapshot, but not their commits. A restore stages those records beside the
// log. The replica first tries to get their commits from its peers. If it halts instead, it offers the log with the
// staged records for a loss acceptance, and appends them when that generation starts.

func buildArchivedRecordKey(recordIndex uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{replicastore.PrefixArchivedRecord}, recordIndex)
}

func deleteArchivedRecords(batch kv.Batch) {
	batch.DeleteRange([]byte{replicastore.PrefixArchivedRecord}, []byte{replicastore.PrefixArchivedRecord + 1})
}

// readArchivedRecords returns the staged records that extend the log to size records with root, or nil.
func (d *forkDetector) readArchivedRecords(size uint64, root [32]byte) (records [][]byte) {
	if size <= d.ledger.GetLogSize() {
		return nil
	}
	err := d.store.Scan(buildArchivedRecordKey(d.ledger.GetLogSize()), buildArchivedRecordKey(size), func(_, value []byte) bool {
		records = append(records, bytes.Clone(value))
		return true
	})
	if !d.store.CheckError(err) || d.ledger.ComputeExtendedRoot(records) != root {
		return nil
	}
	return records
}

// includeArchivedRecords extends the log in state by the staged records, unless an accepted loss has voided them.
func (d *forkDetector) includeArchivedRecords(state *wire.HistoryState) {
	archived, isValid := d.epochs.VerifyNote(d.store.GetValue(replicastore.PrefixArchivedRecord))
	if isValid && d.readArchivedRecords(archived.Size, archived.Root) != nil {
		state.LogSize, state.LogRoot = archived.Size, archived.Root[:]
	}
}

// deleteObsoleteArchivedRecords deletes the staged records once the last snapshot has them, or is of a later generation.
func (e *executor) deleteObsoleteArchivedRecords() {
	archived, err := checkpoint.ParseUnverified(e.store.GetValue(replicastore.PrefixArchivedRecord))
	if err == nil && (archived.Size <= e.ledger.GetLogSize() || archived.Generation < e.ledger.GetGeneration()) {
		batch := e.store.NewBatch()
		deleteArchivedRecords(batch)
		e.store.CheckError(batch.Commit())
	}
}
