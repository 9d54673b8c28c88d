package admin

import (
	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
	"github.com/lorvane/quorate/internal/core/ledger/replicated"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/record"
)

// linkEpoch sets LogRoot and PreviousDigest, if the rules have them.
func (e *Executor) linkEpoch(epoch *record.Epoch) error {
	if !e.state.GetRules().Ledger.LinksEpochs {
		return nil
	}
	if epoch.LogRoot = e.log.GetRoot(); epoch.Epoch == 1 {
		return nil
	}
	previous, err := ReadKeyChange(e.state, e.log, epoch.Epoch-1)
	if err == nil {
		epoch.PreviousDigest = previous.ComputeDigest()
	}
	return err
}

// ReadKeyChange returns the body of the record that began epoch, which must be from 1 to the ledger's.
func ReadKeyChange(state *replicated.State, log *recordlog.Log, epoch uint32) (*record.Epoch, error) {
	entry, err := log.GetReader().ReadEntry(state.EpochRecords[epoch-1])
	return entry.Epoch, err
}

func (e *Executor) appendEpochRecord(epoch *record.Epoch) {
	e.replacedReplica = epoch.Replica
	// The addresses in cluster.json may differ between nodes, so only a command's address is replicated.
	if epoch.Address != "" {
		e.state.Replicas[epoch.Replica].Address = epoch.Address
	}
	e.state.EpochRecords = append(e.state.EpochRecords, e.records.AppendRecord(record.Entry{Kind: record.KindEpoch, Epoch: epoch}))
}

// restartRounds prepares the state for the DAG of e.nextMembership.
func (e *Executor) restartRounds() {
	e.state.Epoch, e.EpochEnded = e.nextMembership.Epoch, true
	e.state.HighestRound -= e.state.HighestRound % checkpoint.RoundsPerGeneration
	for _, replica := range e.state.Replicas {
		replica.FirstAccountableRound, replica.UsedEvidenceRounds, replica.ReportRound = 0, nil, 0
	}
}

// StartEpoch applies a change of keys, if a command has made one. It runs after the last block of the commit,
// because all of them are of the old epoch.
func (e *Executor) StartEpoch() {
	if e.nextMembership == nil || e.IsMembershipChanging() {
		return
	}
	e.restartRounds()
	e.state.Membership = e.nextMembership
	// The new replica keeps the watermark, which never decreases, and the time of the last block, so
	// that nobody waits for a replica that has not started yet.
	replica, replaced := e.state.Replicas[e.replacedReplica], e.state.Membership.Replicas[e.replacedReplica]
	if replica.VerifierKey == replaced.VerifierKey {
		return // Only the admin keys have changed.
	}
	if replica.Excluded {
		e.reviewAfterWaiverEnds()
	}
	replica.VerifierKey, replica.Excluded, replica.Report = replaced.VerifierKey, false, nil
	e.state.ObserveVote(e.replacedReplica)
	e.state.Calibration.ResetReplica(e.replacedReplica)
}

// RepeatEpoch appends and applies an epoch record of a void log.
func (e *Executor) RepeatEpoch(encoded []byte) error {
	entry, err := record.Decode(encoded)
	if err != nil {
		return err
	}
	epoch := entry.Epoch
	if epoch.Admins != nil {
		err = e.setAdmins(&record.AdminCommand{Admins: epoch.Admins})
	} else {
		e.nextMembership, err = epoch.ApplyTo(e.state.Membership)
	}
	if err != nil {
		return err
	}
	if e.appendEpochRecord(epoch); e.IsMembershipChanging() {
		return e.AdoptMembership()
	}
	e.StartEpoch()
	return nil
}
