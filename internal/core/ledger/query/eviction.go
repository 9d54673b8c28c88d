package query

import (
	"errors"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// ReadEntry returns the decoded record at recordIndex.
func (v *View) ReadEntry(recordIndex uint64) (record.Entry, error) {
	return v.log.ReadEntry(recordIndex)
}

// CountRecordsBefore returns the number of records whose time precedes instant.
func (v *View) CountRecordsBefore(instant time.Time) (uint64, error) {
	return v.log.CountRecordsBefore(instant.UnixMilli())
}

// FindFirstStoredRecord returns an index before which no record has its claim on the node. isAfterGap means that the node is still fetching some of those.
func (v *View) FindFirstStoredRecord() (recordIndex uint64, isAfterGap bool, err error) {
	timeMs, isAfterGap, err := v.auditLog.FindFirstStoredTime(v.auditHead)
	if err == nil && timeMs > 0 {
		recordIndex, err = v.log.CountRecordsBefore(timeMs)
	}
	return recordIndex, isAfterGap, err
}

// FindLeadingGap is auditlog.Reader.FindLeadingGap.
func (v *View) FindLeadingGap() (*wire.ArchiveGap, error) { return v.auditLog.FindLeadingGap() }

// ReadAwaitedReplicas returns the replicas for whose ballots on it the payment of the commit at recordIndex waits.
func (v *View) ReadAwaitedReplicas(recordIndex uint64) (replicaset.Set, error) {
	row, err := v.index.ReadOpenCommit(recordIndex)
	if !row.GetIsWaiting() {
		return 0, err
	}
	return replicaset.Set(row.GetMissingMask()), err
}

// ReadAfterCloseVotes returns the stored votes that have followed the close of the tally at recordIndex, in replica order.
// They can outlast that tally and its claim, and can arrive after the eviction of those.
func (v *View) ReadAfterCloseVotes(recordIndex uint64) ([]record.AuditVote, error) {
	locations, err := v.locateAfterCloseVotes(recordIndex)
	votes := make([]record.AuditVote, len(locations))
	for position := 0; position < len(locations) && err == nil; position++ {
		var proof record.VoteProof
		if proof, err = v.auditLog.ProveVote(locations[position]); err == nil {
			votes[position], err = evidence.NewAuditVote(proof, true)
		}
	}
	if errors.Is(err, auditlog.ErrNotStored) {
		return nil, nil
	}
	return votes, err
}

func (v *View) locateAfterCloseVotes(recordIndex uint64) ([]*wire.TallyVote, error) {
	decided, err := v.log.ReadDecision(recordIndex)
	if errors.Is(err, recordlog.ErrNoDecision) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	locations, err := v.auditLog.ReadLateVotes(v.auditHead, decided, recordIndex)
	if errors.Is(err, auditlog.ErrNotStored) {
		return nil, nil
	}
	// A late vote is useless without its block, which precedes the entry that locates it.
	return slices.DeleteFunc(v.listAuditVotes(decided, nil, locations), func(location *wire.TallyVote) bool {
		return v.auditLog.CheckStored(location.ArchiveIndex) != nil
	}), err
}
