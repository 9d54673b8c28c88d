package decision

import (
	"fmt"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// Waivers holds the replicas whose missing ballots a commit does not wait for. No waiver removes a supporter.
type Waivers struct {
	// ByAdmin and ByExclusion waive only missing ballots. WithDissent also waives contests.
	ByAdmin, ByExclusion, WithDissent replicaset.Set
	// HasTimedOut waives every missing ballot of a tally whose answers are unanimous.
	HasTimedOut bool
}

// ListWaivers returns the waivers that can affect input, as a record names them.
func (input Input) ListWaivers() (waivers []claim.Waiver) {
	for replica := range input.Ballots {
		var cause claim.WaiverCause
		switch ballot := &input.Ballots[replica]; {
		case ballot.Standing == Excluded:
			cause = claim.WaivedByExclusion
		case input.Waivers.WithDissent.Contains(replica):
			cause = claim.WaivedWithDissent
		case ballot.Cast:
			continue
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

// SetWaivers is the inverse of ListWaivers. input must have all of its ballots.
func (input *Input) SetWaivers(waivers []claim.Waiver) error {
	input.Waivers = Waivers{}
	for _, waiver := range waivers {
		replica := max(waiver.Replica, 0)
		input.Waivers.ByAdmin.SetMember(replica, waiver.Cause == claim.WaivedByAdmin)
		input.Waivers.ByExclusion.SetMember(replica, waiver.Cause == claim.WaivedByExclusion)
		input.Waivers.WithDissent.SetMember(replica, waiver.Cause == claim.WaivedWithDissent)
		input.Waivers.HasTimedOut = input.Waivers.HasTimedOut || waiver.Cause == claim.WaivedByTimeout
	}
	if !slices.Equal(waivers, input.ListWaivers()) {
		return fmt.Errorf("waived is %v, which does not fit the ballots; expected %v", waivers, input.ListWaivers())
	}
	return nil
}
