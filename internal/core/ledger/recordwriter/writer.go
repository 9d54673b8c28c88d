package recordwriter

import (
	"github.com/lorvane/quorate/internal/core/calibration"
	"github.com/lorvane/quorate/internal/core/ledger/claimindex"
	"github.com/lorvane/quorate/internal/core/ledger/policystore"
	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
	"github.com/lorvane/quorate/internal/core/ledger/replicated"
	"github.com/lorvane/quorate/record"
)

// Writer appends records to the log, and keeps the rows that derive from them.
type Writer struct {
	state    *replicated.State
	policies *policystore.Store
	log      *recordlog.Log
	index    *claimindex.Index
}

// NewWriter returns a Writer that works on the given parts of a ledger.
func NewWriter(state *replicated.State, policies *policystore.Store, log *recordlog.Log, index *claimindex.Index) *Writer {
	return &Writer{state: state, policies: policies, log: log, index: index}
}

// AppendRecord gives entry, which is not a decision, the current time and returns its index.
func (w *Writer) AppendRecord(entry record.Entry) uint64 {
	entry.Time = w.state.GetTime()
	return w.log.AppendRecord(record.Encode(entry))
}

// AppendCalibrationChanges appends one record for each change.
func (w *Writer) AppendCalibrationChanges(changes calibration.Changes) {
	for index := range changes.Recalibrations {
		w.AppendRecord(record.Entry{Kind: record.KindRecalibration, Recalibration: (*record.Recalibration)(&changes.Recalibrations[index])})
	}
	for _, change := range changes.StatusChanges {
		w.AppendRecord(record.Entry{Kind: record.KindStanding, Standing: &record.StandingChange{Replica: change.Replica, Standing: change.Status, Reason: change.Reason}})
	}
}
