package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
)

const (
	roleLearner = "learner"
	roleRemoved = "removed"
)

type memberChange struct {
	Action      string `json:"action"`
	Replica     int    `json:"replica"`
	Family      string `json:"family,omitempty"`
	VerifierKey string `json:"verifier_key,omitempty"`
}

type adminCommand struct {
	memberChange
	ClaimID string         `json:"claim_id,omitempty"`
	Changes []memberChange `json:"changes,omitempty"`
}

// getAppliedCommand returns the zero value unless r is an admin command that has taken effect.
func (r *record) getAppliedCommand() (command adminCommand) {
	if !r.Applied || json.Unmarshal(r.Command, &command) != nil {
		return adminCommand{}
	}
	return command
}

// applyChanges returns the membership after changes, or an error if the documented limits forbid them.
func applyChanges(previous []member, changes []memberChange) ([]member, error) {
	members, removedCount := slices.Clone(previous), 0
	for _, change := range changes {
		if change.Action == "add" && change.Replica == len(members) {
			members = append(members, member{change.VerifierKey, change.Family, roleLearner})
			continue
		}
		if change.Replica < 0 || change.Replica >= len(members) || members[change.Replica].Role == roleRemoved {
			return nil, fmt.Errorf("replica %d is unknown or removed", change.Replica)
		}
		switch m := &members[change.Replica]; change.Action {
		case "promote":
			m.Role = ""
		case "remove":
			if m.Role == "" {
				removedCount++
			}
			m.Role = roleRemoved
		case "set_family":
			m.Family = change.Family
		default:
			return nil, fmt.Errorf("the action %q is not allowed on replica %d", change.Action, change.Replica)
		}
	}
	computeLimit := func(keys []string) int { return countVoters(keys) - 2*computeFaultLimit(keys) - 1 }
	if keys := listVoterKeys(members); countVoters(keys) < 4 || computeMaxFamilySize(members) > computeLimit(keys) || removedCount > computeLimit(listVoterKeys(previous)) {
		return nil, fmt.Errorf("%d voters remain after %d removals, and a family has %d", countVoters(keys), removedCount, computeMaxFamilySize(members))
	}
	return members, nil
}

// checkMembership checks that each epoch follows from an admin's command, that an old quorum certifies nothing after
// the checkpoint that ends its epoch, and that each decision counts only the voters of its membership_epoch.
func (c *checker) checkMembership() {
	// An epoch ends with the first checkpoint that covers the next epoch's record.
	epochEnds, maxSizes := map[int]int{}, map[int]int{}
	for _, o := range c.operations {
		for _, e := range o.entries {
			maxSizes[e.checkpoint.epoch] = max(maxSizes[e.checkpoint.epoch], e.checkpoint.treeSize)
			for epoch, size := range e.epochEnds {
				epochEnds[epoch] = min(cmp.Or(epochEnds[epoch], size), size)
			}
		}
	}
	for epoch, end := range epochEnds {
		c.assertTrue(promiseMembership, maxSizes[epoch] <= end, "the voters of epoch %d certified %d records, but it ended after %d", epoch, maxSizes[epoch], end)
	}
	members, epoch := c.initialMembers, 0
	var changes []*entry
	var command adminCommand
	for _, e := range c.log {
		switch {
		case e.Kind == "admin":
			command = e.getAppliedCommand()
		case e.Kind == "epoch":
			expected, err := applyChanges(members, command.Changes)
			if e.Replicas != nil {
				c.assertTrue(promiseMembership, e.Epoch == epoch+1 && command.Changes != nil && err == nil && slices.Equal(e.Replicas, expected),
					"epoch %d does not follow from epoch %d and the admin's command: %v", e.Epoch, epoch, err)
				members, changes = e.Replicas, append(changes, e)
				c.counts[fmt.Sprintf("membership change to %d voters", countVoters(listVoterKeys(members)))]++
			} else if members = slices.Clone(members); e.Replica >= 0 && e.Replica < len(members) {
				members[e.Replica].VerifierKey = e.VerifierKey
			}
			epoch, command = e.Epoch, adminCommand{}
		case e.Kind == recordDecision && len(changes) > 0:
			// From version 6 the admission sets the voters. It follows each change that had taken effect before the first submission.
			oldestEpoch, newestEpoch, isOfAChange := 0, 0, e.MembershipEpoch == 0
			for _, change := range changes {
				if end, hasEnded := epochEnds[change.Epoch-1]; hasEnded && end <= e.index {
					newestEpoch, isOfAChange = change.Epoch, isOfAChange || e.MembershipEpoch == change.Epoch
					if sent := c.contents[e.ClaimDigest]; e.RulesVersion < 6 || sent != nil && cmp.Or(c.observationTimes[end], never) < sent.firstStart {
						oldestEpoch = change.Epoch
					}
				}
			}
			c.assertTrue(promiseMembership, isOfAChange && e.MembershipEpoch >= oldestEpoch,
				"index %d has membership_epoch %d, expected %d to %d", e.index, e.MembershipEpoch, oldestEpoch, newestEpoch)
			c.checkVoters(e)
		}
	}
}

func (c *checker) checkVoters(decision *entry) {
	members, named := c.getMembers(decision), slices.Clone(decision.Supporters)
	if decision.Ballots != nil {
		embedded, _ := parseTally(decision) // checkFinalizations reports malformed ballots.
		named = append(named, embedded.missing...)
		for replica := range embedded.answers {
			named = append(named, replica)
		}
	}
	c.assertTrue(promiseMembership, !slices.ContainsFunc(named, func(replica int) bool { return replica < 0 || replica >= len(members) || members[replica].Role != "" }),
		"index %d counts or awaits the replicas %v, which are not all voters", decision.index, named)
}
