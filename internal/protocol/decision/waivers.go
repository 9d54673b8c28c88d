package decision

import (
	"fmt"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// Waivers holds the replicas whose missing ballots a commit does not wait for. No waiver removes a supporter.
type Waivers struct {
	// ByAdmin, ByExclusion and ByRemoval waive only missing ballots. WithDissent also waives contests.
	ByAdmin, ByExclusion, ByRemoval, WithDissent replicaset.Set
	// HasTimedOut waives every missing ballot of a tally whose answers are unanimous.
	HasTimedOut bool
}

// ListWaivers returns the waivers that can affect input, as a record names them.
func (input Input) ListWaivers() (waivers []claim.Waiver) {
	for replica := range input.Ballots {
		var cause claim.WaiverCause
		switch ballot := &input.Ballots[replica]; {
		case ballot.Status == NonVoting:
			continue
		case ballot.Status == Excluded:
			cause = claim.WaivedByExclusion
		case input.Waivers.WithDissent.Contains(replica):
			cause = claim.WaivedWithDissent
		case ballot.Cast:
			continue
		case input.Waivers.ByRemoval.Contains(replica):
			cause = claim.WaivedByRemoval
		case input.Waivers.ByExclusion.Contains(replica):
			cause = claim.WaivedByExclusion
		case input.Waivers.ByAdmin.Contains(replica):
			cause = claim.WaivedByAdmin
		case input.Waivers.HasTimedOut:
			cause = claim.WaivedByTimeout
		default:
			continue
		}
		waivers = append(waivers, claim.Waiver{Replica: replica, Cause: cause})
	}
	return waivers
}

// ParseWaivers returns the waivers that a record lists.
func ParseWaivers(listed []claim.Waiver) (waivers Waivers) {
	for _, waiver := range listed {
		replica := max(waiver.Replica, 0)
		waivers.ByAdmin.SetMember(replica, waiver.Cause == claim.WaivedByAdmin)
		waivers.ByExclusion.SetMember(replica, waiver.Cause == claim.WaivedByExclusion)
		waivers.ByRemoval.SetMember(replica, waiver.Cause == claim.WaivedByRemoval)
		waivers.WithDissent.SetMember(replica, waiver.Cause == claim.WaivedWithDissent)
		waivers.HasTimedOut = waivers.HasTimedOut || waiver.Cause == claim.WaivedByTimeout
	}
	return waivers
}

// SetWaivers is the inverse of ListWaivers. input must have all of its ballots.
func (input *Input) SetWaivers(waivers []claim.Waiver) error {
	input.Waivers = ParseWaivers(waivers)
	if !slices.Equal(waivers, input.ListWaivers()) {
		return fmt.Errorf("waived is %v, which does not fit the ballots; expected %v", waivers, input.ListWaivers())
	}
	return nil
}
