package ledger

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// ComputeExtendedRoot returns the root that the log would have after records.
func (l *Ledger) ComputeExtendedRoot(records [][]byte) [32]byte {
	return l.log.ComputeExtendedRoot(records)
}

// AppendKeptRecords appends certified records whose commits are lost, and gives them their effect on the state. Only
// EnterGeneration may follow, because the result is the state of no commit.
//
// The records may decide any open attempt, so all open attempts and the admission queue are discarded, and their clients
// submit them again. The calibration stays as it is, because the records lack the ballots that it counts.
func (l *Ledger) AppendKeptRecords(records [][]byte) error {
	var body bytes.Buffer
	for part := range l.encodeSnapshot {
		body.Write(part)
	}
	snapshot, err := decodeSnapshot(body.Bytes())
	if err != nil {
		return err
	}
	snapshot.Tallies, snapshot.State.OpenClaimBytes = nil, 0
	l.publisher.invalidateRows()
	if err := l.restoreSnapshot(snapshot); err != nil {
		return err
	}
	expectedRoot := l.ComputeExtendedRoot(records)
	entries, err := l.decodeRecords(records, l.GetLogSize())
	if err != nil {
		return err
	}
	for position, entry := range entries {
		// Such a command has its effect through the next record.
		isFollowedByEffect := position+1 < len(entries) && (entries[position+1].Epoch != nil || entries[position+1].Rules != nil)
		recordIndex := l.GetLogSize()
		if err := (&execution{Ledger: l}).appendKeptRecord(entry, records[position], isFollowedByEffect); err != nil {
			return fmt.Errorf("apply archived record %d: %w", recordIndex, err)
		}
	}
	if l.GetLogRoot() != expectedRoot {
		return fmt.Errorf("applying %d archived records has changed one of them", len(records))
	}
	l.scheduleReviews(0)
	return nil
}

func (e *execution) appendKeptRecord(entry record.Entry, encoded []byte, isFollowedByEffect bool) error {
	if recordTime := entry.GetTime(); !recordTime.IsZero() {
		e.state.TimeMs = max(e.state.TimeMs, recordTime.UnixMilli())
		e.state.FirstTimeMs = cmp.Or(e.state.FirstTimeMs, e.state.TimeMs)
	}
	recordIndex := e.GetLogSize()
	switch {
	case entry.Epoch != nil:
		return e.repeatEpoch(encoded)
	case entry.Rules != nil:
		e.activateRules(entry.Rules.Version)
		return checkRulesVersion(entry.Rules.Version)
	case entry.Admin != nil && entry.Admin.Applied && entry.Admin.Command.IsHistoryCommand():
		if rejection, err := e.applyHistoryCommand(&entry.Admin.Command); rejection != nil || err != nil {
			return cmp.Or(err, rejection)
		}
	case entry.Admin != nil && entry.Admin.Applied && !isFollowedByEffect:
		if err := e.applyAdminCommand(&entry.Admin.Command); err != nil {
			return err
		}
	case entry.Exclusion != nil:
		e.state.Replicas[entry.Exclusion.Replica].Excluded = true
		e.state.ExclusionRecords = append(e.state.ExclusionRecords, recordIndex)
	case entry.Usage != nil:
		// The first such record holds the sums of the snapshot.
		e.state.Usage, e.state.UsageStartMs = nil, 0
	case entry.Revocation != nil:
		e.state.RevokedTokens = append(e.state.RevokedTokens, &wire.RevokedToken{
			TokenDigest: entry.Revocation.TokenDigest[:], ClientKey: entry.Revocation.ClientKey, RecordIndex: recordIndex,
		})
	}
	return e.indexRecord(entry, e.log.AppendRecord(encoded))
}
