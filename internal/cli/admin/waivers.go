package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/record"
)

// waiversByAction holds the waiver that a replica has after each action.
var waiversByAction = map[string]claim.WaiverCause{
	record.ActionAddWaiver: claim.WaivedByAdmin, record.ActionAddDissentWaiver: claim.WaivedWithDissent, record.ActionRemoveWaiver: "",
}

// ChangeWaivers applies action, which adds or removes a waiver, to each of replicas in each of committees. It changes
// nothing unless the whole change passes its checks. statuses holds the status of each committee before the change.
func (s *Session) ChangeWaivers(ctx context.Context, action string, committees, replicas []int) (outcomes []Outcome, statuses []record.Status, err error) {
	committees, replicas = slices.Compact(slices.Sorted(slices.Values(committees))), slices.Compact(slices.Sorted(slices.Values(replicas)))
	for _, committee := range committees {
		status, err := s.client.GetAdminStatus(ctx, committee)
		if err == nil {
			err = checkWaivers(status, action, replicas)
		}
		if err != nil {
			return nil, nil, describeFailure(record.AdminCommand{Action: action}, committee, err)
		}
		statuses = append(statuses, status)
	}
	for _, committee := range committees {
		for _, replica := range replicas {
			outcome, err := s.applyCommand(ctx, committee, record.AdminCommand{Action: action, Replica: replica})
			if err != nil {
				return outcomes, nil, fmt.Errorf("replica %d: %w; repeat the command until it succeeds", replica, err)
			}
			outcomes = append(outcomes, outcome)
		}
	}
	return outcomes, statuses, nil
}

func checkWaivers(status record.Status, action string, replicas []int) error {
	for _, replica := range replicas {
		if err := checkReplicaIndex(status, replica); err != nil {
			return err
		}
		switch role := status.Replicas[replica].Role; {
		case role == cluster.Learner:
			return fmt.Errorf("replica %d is a learner, and no payment waits for its ballots", replica)
		case role == cluster.Removed && action == record.ActionAddWaiver:
			return fmt.Errorf("replica %d has been removed, and no payment waits for its ballots; pass --dissent to waive the contests that it has cast", replica)
		}
	}
	if !(claim.Decision{RulesVersion: status.RulesVersion}).SupportsFinalization() {
		return fmt.Errorf("waivers need rules version 5, and version %d is active, under which no payment waits for a ballot; "+
			"upgrade the cluster and run quorate admin activate-rules", status.RulesVersion)
	}
	var waived []int
	for _, replica := range status.Replicas {
		if replica.Waiver != "" || slices.Contains(replicas, replica.Index) {
			waived = append(waived, replica.Index)
		}
	}
	if limit := cluster.ComputeFaultLimit(len(status.ListVoters())); action != record.ActionRemoveWaiver && len(waived) > limit {
		return fmt.Errorf("replicas %v would have a waiver, and the fault limit is %d; name fewer replicas, or run quorate admin remove-waiver first", waived, limit)
	}
	return nil
}
