package admin

import (
	"fmt"
	"math/bits"

	"github.com/lorvane/quorate/record"
)

// applyWaiverCommand adds, replaces or removes the waiver of one replica. A removal takes back no finalization.
func (e *Executor) applyWaiverCommand(command *record.AdminCommand) error {
	// The contests that a removed replica has cast still hold claims.
	concernsPastContests := command.Action != record.ActionAddWaiver && command.Replica >= 0 && e.state.Membership.GetRemoved().Contains(command.Replica)
	if err := e.state.Membership.CheckMember(command.Replica); err != nil && !concernsPastContests {
		return err
	}
	bit, faultLimit := uint64(1)<<command.Replica, e.state.Membership.GetFaultLimit()
	switch {
	case e.state.Membership.GetLearners().Contains(command.Replica):
		return fmt.Errorf("replica %d is a learner, whose ballots nothing awaits", command.Replica)
	case command.Action == record.ActionRemoveWaiver && e.state.WaivedMask&bit == 0:
		return fmt.Errorf("replica %d has no waiver", command.Replica)
	case command.Action == record.ActionRemoveWaiver:
		e.state.WaivedMask &^= bit
		e.reviewAfterWaiverEnds()
	case bits.OnesCount64(e.state.WaivedMask|bit) > faultLimit:
		return fmt.Errorf("%d replicas have a waiver, which is the fault limit; remove one first", faultLimit)
	default:
		e.state.WaivedMask |= bit
		e.state.ScheduleReviews(0)
	}
	if e.state.DissentWaivedMask &^= bit; command.Action == record.ActionAddDissentWaiver {
		e.state.DissentWaivedMask |= bit
	}
	return nil
}

// reviewAfterWaiverEnds sends the waiting commits to a person that the replica's ballots now hold, whatever the missing ones will be.
func (e *Executor) reviewAfterWaiverEnds() {
	if e.state.GetRules().Histories.KeepsAllBallots {
		e.state.ScheduleReviews(0)
	}
}
