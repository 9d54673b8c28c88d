package query

import (
	"errors"

	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// DescribeEvidence reports the ballots that ReadAudit would return for recordIndex. Only the retention horizon makes it
// report a dropped claim, because the archiver then deletes its copy. Without the claim, it reports only the votes of ReadAfterCloseVotes.
func (v *View) DescribeEvidence(recordIndex uint64) (*wire.EvidenceState, error) {
	err := v.CheckRetention(recordIndex)
	if errors.Is(err, auditlog.ErrErased) {
		return &wire.EvidenceState{Status: wire.EvidenceStatus_EVIDENCE_STATUS_ERASED}, nil
	} else if errors.Is(err, auditlog.ErrDropped) {
		return &wire.EvidenceState{Status: wire.EvidenceStatus_EVIDENCE_STATUS_DROPPED}, nil
	}
	state := &wire.EvidenceState{Status: wire.EvidenceStatus_EVIDENCE_STATUS_CLOSED}
	if open := v.talliesByRecordIndex.getValue(recordIndex); open != nil && open.Ballots.Load() != nil {
		state.Status = wire.EvidenceStatus_EVIDENCE_STATUS_OPEN
	} else if err == nil {
		err = v.addClosedBallots(recordIndex, state)
	}
	if errors.Is(err, auditlog.ErrNotStored) || errors.Is(err, auditlog.ErrDropped) {
		locations, err := v.locateAfterCloseVotes(recordIndex)
		state = &wire.EvidenceState{}
		for _, vote := range locations {
			state.AfterCloseMask |= 1 << vote.Replica
		}
		return state, err
	}
	return state, err
}

func (v *View) addClosedBallots(recordIndex uint64, state *wire.EvidenceState) error {
	stored, err := v.auditLog.ReadTally(recordIndex)
	if err == nil {
		err = v.auditLog.CheckStored(stored.ClaimLocation.GetArchiveIndex())
	}
	if err != nil {
		return err
	}
	decided, err := v.log.ReadDecision(recordIndex)
	if errors.Is(err, recordlog.ErrNoDecision) {
		return nil
	} else if err != nil {
		return err
	}
	lateVotes, err := v.auditLog.ReadLateVotes(v.auditHead, decided, recordIndex)
	if err != nil {
		return err
	}
	voters := uint64(v.rulesByEpoch[decided.MembershipEpoch].GetVoters())
	for _, vote := range lateVotes {
		state.AfterCloseMask |= 1 << vote.Replica & voters
	}
	for _, vote := range stored.Votes {
		if vote.IsSecond {
			state.SecondMask |= 1 << vote.Replica & voters
		} else {
			state.FirstMask |= 1 << vote.Replica & voters
		}
	}
	lateItems := map[int][][]byte{}
	for _, vote := range v.listAuditVotes(decided, stored, lateVotes) {
		if isLateVote(stored, vote) {
			item, err := v.auditLog.ReadVoteItem(vote)
			if err != nil {
				return err
			}
			lateItems[int(vote.Replica)] = append(lateItems[int(vote.Replica)], item)
		}
	}
	digest := evidence.ComputeLateVotesDigest(lateItems)
	state.LateVotesDigest = digest[:]
	return nil
}
