package decision

import (
	"fmt"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// Waivers holds the replicas whose missing ballots a commit does not wait for. No waiver removes a supporter.
type Waivers struct {
	// ByAdmin, ByExclusion and ByRemoval waive missing ballots and abstentions. WithDissent also waives contests.
	ByAdmin, ByExclusion, ByRemoval, WithDissent replicaset.Set
	// HasTimedOut waives every missing ballot of a tally whose cast ballots are unanimous.
	HasTimedOut bool
}

// getReplicas returns the replicas that have any waiver but the timeout.
func (w Waivers) getReplicas() replicaset.Set {
	return w.ByAdmin | w.ByExclusion | w.ByRemoval | w.WithDissent
}

// ListWaivers returns the waivers that can affect input, as a record names them.
func (input Input) ListWaivers() (waivers []claim.Waiver) {
	var voters, missing, abstainers replicaset.Set
	input.visitBallots(func(_, replica int, ballot *Ballot) {
		if voters.Add(replica); !ballot.Cast {
			missing.Add(replica)
		} else if input.KeepsAllBallots && ballot.isAbstention() {
			abstainers.Add(replica)
		}
	})
	for replica := range input.Ballots {
		var cause claim.WaiverCause
		switch {
		case input.Ballots[replica].Status == Excluded:
			cause = claim.WaivedByExclusion
		case !voters.Contains(replica):
			continue
		case input.Waivers.WithDissent.Contains(replica):
			cause = claim.WaivedWithDissent
		case !(missing | abstainers).Contains(replica):
			continue
		case input.Waivers.ByRemoval.Contains(replica):
			cause = claim.WaivedByRemoval
		case input.Waivers.ByExclusion.Contains(replica):
			cause = claim.WaivedByExclusion
		case input.Waivers.ByAdmin.Contains(replica):
			cause = claim.WaivedByAdmin
		case input.Waivers.HasTimedOut && missing.Contains(replica):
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

// SetRetryWaivers is SetWaivers for a commit that repeats aborts, which input lacks. Any further waiver may apply to those.
func (input *Input) SetRetryWaivers(waivers []claim.Waiver) error {
	input.Waivers = ParseWaivers(waivers)
	previousReplica := -1
	for _, waiver := range waivers {
		if waiver.Replica <= previousReplica || waiver.Replica >= len(input.Ballots) {
			return fmt.Errorf("waived is %v, which is not an ascending list of the replicas 0 to %d", waivers, len(input.Ballots)-1)
		}
		previousReplica = waiver.Replica
	}
	for _, expected := range input.ListWaivers() {
		if !slices.Contains(waivers, expected) {
			return fmt.Errorf("waived is %v, which does not fit the ballots; expected it to include %v", waivers, expected)
		}
	}
	return nil
}
