package forkdetection

import (
	"bytes"
	"encoding/binary"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger"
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
func (d *Detector) readArchivedRecords(size uint64, root [32]byte) (records [][]byte) {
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

// includeArchivedRecords extends the log in state by the staged records that no accepted loss is known to have voided,
// and names the buckets at the end of the result.
func (d *Detector) includeArchivedRecords(state *wire.HistoryState) {
	note, acceptance := d.store.GetValue(replicastore.PrefixArchivedRecord), d.epochs.GetChain().Acceptance
	archived, isValid := d.epochs.VerifySnapshotNote(note)
	if !isValid && note != nil && acceptance != nil {
		// The staged records may continue beyond the accepted log. Its root proves them.
		archived.Size, archived.Root, isValid = acceptance.Size, acceptance.Root, true
	}
	var records [][]byte
	if isValid {
		records = d.readArchivedRecords(archived.Size, archived.Root)
	}
	if records != nil {
		state.LogSize, state.LogRoot = archived.Size, archived.Root[:]
	}
	urls, err := ledger.FollowArchiveURLs(d.ledger.GetArchiveURLs(), records)
	d.store.CheckError(err)
	for _, url := range urls {
		state.Buckets = append(state.Buckets, &wire.BucketState{Url: url, ListedLogSize: state.LogSize})
	}
}

// DeleteObsoleteArchivedRecords deletes the staged records once the last snapshot has them, or is of a later generation.
func (d *Detector) DeleteObsoleteArchivedRecords() {
	archived, err := checkpoint.ParseUnverified(d.store.GetValue(replicastore.PrefixArchivedRecord))
	if err == nil && (archived.Size <= d.ledger.GetLogSize() || archived.Generation < d.ledger.GetGeneration()) {
		batch := d.store.NewBatch()
		deleteArchivedRecords(batch)
		d.store.CheckError(batch.Commit())
	}
}

// RecordVisitor passes the records [firstIndex, endIndex) to visit, in order, until that fails.
type RecordVisitor func(firstIndex, endIndex uint64, visit func(records [][]byte) error) error

// StageArchivedRecords stages the records of archived from firstIndex. It writes the note last, so that it never names missing records.
func StageArchivedRecords(store kv.Store, firstIndex uint64, archived checkpoint.Certified, visitRecords RecordVisitor) error {
	if staged, err := store.Get([]byte{replicastore.PrefixArchivedRecord}); err != nil {
		return err
	} else if earlier, _ := checkpoint.ParseUnverified(staged); earlier.Generation == archived.Generation && earlier.Size >= archived.Size {
		return nil
	}
	err := visitRecords(firstIndex, archived.Size, func(records [][]byte) error {
		batch := store.NewBatch()
		for _, encoded := range records {
			batch.Put(buildArchivedRecordKey(firstIndex), encoded)
			firstIndex++
		}
		return batch.Commit()
	})
	if err != nil {
		return err
	}
	batch := store.NewBatch()
	batch.Put([]byte{replicastore.PrefixArchivedRecord}, archived.Note)
	return batch.Commit()
}
