package ledger

import (
	"fmt"
	"math/bits"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
)

// applyWaiverCommand adds, replaces or removes the waiver of one replica. A removal takes back no finalization.
func (l *Ledger) applyWaiverCommand(command *record.AdminCommand) error {
	// The contests that a removed replica has cast still hold claims.
	concernsPastContests := command.Action != record.ActionAddWaiver && command.Replica >= 0 && l.membership.GetRemoved().Contains(command.Replica)
	if err := l.membership.CheckMember(command.Replica); err != nil && !concernsPastContests {
		return err
	}
	bit, faultLimit := uint64(1)<<command.Replica, l.membership.GetFaultLimit()
	switch {
	case l.membership.GetLearners().Contains(command.Replica):
		return fmt.Errorf("replica %d is a learner, whose ballots nothing awaits", command.Replica)
	case command.Action == record.ActionRemoveWaiver && l.state.WaivedMask&bit == 0:
		return fmt.Errorf("replica %d has no waiver", command.Replica)
	case command.Action == record.ActionRemoveWaiver:
		l.state.WaivedMask &^= bit
	case bits.OnesCount64(l.state.WaivedMask|bit) > faultLimit:
		return fmt.Errorf("%d replicas have a waiver, which is the fault limit; remove one first", faultLimit)
	default:
		l.state.WaivedMask |= bit
		l.scheduleReviews(0)
	}
	if l.state.DissentWaivedMask &^= bit; command.Action == record.ActionAddDissentWaiver {
		l.state.DissentWaivedMask |= bit
	}
	return nil
}

// getWaiver returns the empty string for a replica that the admin has not waived.
func (l *Ledger) getWaiver(replica int) claim.WaiverCause {
	switch {
	case hasReplica(l.state.DissentWaivedMask, replica):
		return claim.WaivedWithDissent
	case hasReplica(l.state.WaivedMask, replica):
		return claim.WaivedByAdmin
	}
	return ""
}
