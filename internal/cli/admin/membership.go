package admin

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/cli/display"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/record"
)

// SetPlanReporter makes the session call report before it signs or executes a membership change.
func (s *Session) SetPlanReporter(report func(display.MembershipEffect) error) { s.reportPlan = report }

// AddReplica writes a node directory with a new key, and adds that node as a learner with the next unused
// index. node.Replica is ignored. The key is on disk before the cluster depends on it.
func (s *Session) AddReplica(ctx context.Context, node Replacement, family string, temperature float64) (replica int, _ []Outcome, err error) {
	status, err := s.client.GetAdminStatus(ctx, node.Committee)
	if err != nil {
		return 0, nil, err
	}
	if node.Replica, err = deployment.ReadReplicaIndex(node.OutputDirectory); errors.Is(err, fs.ErrNotExist) {
		node.Replica = len(status.Replicas)
	} else if err != nil {
		return 0, nil, err
	}
	change := cluster.Change{Action: cluster.AddLearner, Replica: node.Replica, Family: family, Temperature: &temperature, Address: node.Address}
	if err := s.checkAddition(ctx, status, change, node); err != nil {
		return 0, nil, err
	}
	if change.VerifierKey, err = s.prepareNodeDirectory(node); err != nil {
		return 0, nil, err
	}
	outcome, epoch, err := s.applyChanges(ctx, status, []cluster.Change{change})
	if err != nil {
		return 0, nil, fmt.Errorf("%w; keep %s and repeat the command", err, node.OutputDirectory)
	}
	return node.Replica, []Outcome{outcome}, s.client.ExportEpochs(ctx, node.Committee, epoch, node.OutputDirectory)
}

// checkAddition finds the causes of a refusal before the node directory exists.
func (s *Session) checkAddition(ctx context.Context, status record.Status, change cluster.Change, node Replacement) (err error) {
	if change.Replica < len(status.Replicas) {
		return checkRepeatedAddition(status.Replicas[change.Replica], change, node.OutputDirectory)
	}
	// The ledger cannot check this, because the addresses in cluster.json may differ between nodes.
	for _, replica := range status.Replicas {
		if replica.Role != cluster.Removed && replica.Address == change.Address {
			return fmt.Errorf("address %s is that of replica %d; name another one, or remove that replica first", change.Address, replica.Index)
		}
	}
	key := node.PublicKey
	if key == nil {
		key, _, _ = ed25519.GenerateKey(nil)
	}
	if change.VerifierKey, err = cluster.FormatVerifierKey(change.Replica, key); err != nil {
		return err
	}
	command := record.AdminCommand{Action: record.ActionChangeMembership, Changes: []cluster.Change{change}}
	if _, err = s.planChanges(ctx, status, command.Changes); err != nil {
		return err
	}
	return s.checkKeyRoles(ctx, command, status)
}

// checkRepeatedAddition refuses values that differ from those in force, because a repetition cannot change them.
func checkRepeatedAddition(replica record.ReplicaStatus, change cluster.Change, outputDirectory string) error {
	if replica.Role == cluster.Removed || replica.Address == change.Address && replica.Family == change.Family && replica.Temperature == *change.Temperature {
		return nil
	}
	return fmt.Errorf("%s is the directory of replica %d, which already has address %s, family %s and temperature %v; "+
		"change those with replace-replica and set-family, or name another output directory",
		outputDirectory, replica.Index, replica.Address, replica.Family, replica.Temperature)
}

// ChangeMembership applies those of changes that have not yet taken effect, in one epoch.
func (s *Session) ChangeMembership(ctx context.Context, committee int, changes []cluster.Change) ([]Outcome, error) {
	status, err := s.client.GetAdminStatus(ctx, committee)
	if err != nil {
		return nil, err
	}
	outcome, epoch, err := s.applyChanges(ctx, status, changes)
	if err != nil {
		return nil, err
	}
	_, err = s.client.ListMemberships(ctx, committee, epoch)
	return []Outcome{outcome}, err
}

// PlanMembershipChange makes the checks of ChangeMembership and reports the plan, but changes nothing.
func (s *Session) PlanMembershipChange(ctx context.Context, committee int, changes []cluster.Change) error {
	status, err := s.client.GetAdminStatus(ctx, committee)
	if changes = selectPendingChanges(changes, status); err != nil || len(changes) == 0 {
		return err
	}
	return s.checkMembershipChange(ctx, status, changes)
}

// applyChanges also returns the epoch of the committee after the command.
func (s *Session) applyChanges(ctx context.Context, status record.Status, changes []cluster.Change) (outcome Outcome, epoch uint32, err error) {
	command := record.AdminCommand{Action: record.ActionChangeMembership, Changes: selectPendingChanges(changes, status)}
	if outcome, err = s.applyCommand(ctx, status.Committee, command); outcome.Event != nil {
		status.Epoch++
	}
	return outcome, status.Epoch, err
}

func selectPendingChanges(changes []cluster.Change, status record.Status) []cluster.Change {
	return slices.DeleteFunc(slices.Clone(changes), func(change cluster.Change) bool {
		if checkReplicaIndex(status, change.Replica) != nil {
			return false
		}
		switch replica := status.Replicas[change.Replica]; change.Action {
		case cluster.AddLearner:
			return replica.VerifierKey == change.VerifierKey && replica.Role != cluster.Removed
		case cluster.PromoteLearner:
			return replica.IsVoter()
		case cluster.RemoveReplica:
			return replica.Role == cluster.Removed
		case cluster.SetFamily:
			return replica.Family == change.Family && replica.Temperature == *cmp.Or(change.Temperature, &replica.Temperature)
		}
		return false
	})
}

// planChanges makes the checks of the ledger.
func (s *Session) planChanges(ctx context.Context, status record.Status, changes []cluster.Change) (plan display.MembershipEffect, err error) {
	if !(claim.Decision{RulesVersion: status.RulesVersion}).SupportsFinalization() {
		return plan, fmt.Errorf("a membership change needs rules version 5, and version %d is active; upgrade the cluster and run quorate admin activate-rules", status.RulesVersion)
	}
	memberships, err := s.client.ListMemberships(ctx, status.Committee, status.Epoch)
	if err != nil {
		return plan, err
	}
	current := memberships[status.Epoch]
	next, err := current.ApplyChanges(changes)
	if err != nil {
		return plan, err
	}
	rule, err := decision.NewRule(next.GetFamilyIndexes())
	if err != nil {
		return plan, err
	}
	var waived []int
	for _, replica := range status.Replicas {
		if replica.Waiver == claim.WaivedWithDissent || replica.Waiver != "" && next.GetVoters().Contains(replica.Index) {
			waived = append(waived, replica.Index)
		}
	}
	if len(waived) > next.GetFaultLimit() {
		return plan, fmt.Errorf("replicas %v have a waiver, and the new fault limit is %d; run quorate admin remove-waiver first", waived, next.GetFaultLimit())
	}
	previousThreshold := decision.ComputeThreshold(decision.GroupFamilies(current.GetFamilyIndexes()))
	return display.MembershipEffect{Status: &status, Next: next, PreviousThreshold: previousThreshold, Threshold: rule.GetThreshold()}, nil
}

// checkMembershipChange adds the checks that depend on the running nodes, and reports the plan if all pass.
func (s *Session) checkMembershipChange(ctx context.Context, status record.Status, changes []cluster.Change) error {
	plan, err := s.planChanges(ctx, status, changes)
	if err != nil {
		return err
	}
	if next := plan.Next; next.GetVoters() != next.Previous.GetVoters() {
		if err := checkPromotions(status, next); err != nil {
			return err
		}
		if err := retryWhileConnecting(func() error { return s.checkRunningQuorum(status, next) }); err != nil {
			return err
		}
		if err := s.checkShards(ctx, status, next); err != nil {
			return err
		}
	}
	policy, err := s.client.GetPolicy(ctx, status.Committee)
	if err != nil {
		return err
	}
	for _, tier := range policy.GetTiers() {
		plan.MaxTierSupporters = max(plan.MaxTierSupporters, tier.Supporters)
	}
	if s.reportPlan != nil {
		return s.reportPlan(plan)
	}
	return nil
}

func checkPromotions(status record.Status, next *cluster.Membership) error {
	for index := range (next.GetVoters() &^ next.Previous.GetVoters()).All() {
		switch learner := status.Replicas[index]; {
		case learner.Learner == nil || !learner.Responsive:
			return fmt.Errorf("learner %d has not caught up, because the voters do not hear from it; start its node, and check its address %s", index, learner.Address)
		case !learner.Learner.CaughtUp && learner.Learner.LagRecords == 0:
			return fmt.Errorf("learner %d has not caught up, because it does not yet follow the rounds of the voters; wait until quorate status shows it as caught up", index)
		case !learner.Learner.CaughtUp:
			return fmt.Errorf("learner %d has not caught up, and lacks %d records; wait until quorate status shows it as caught up", index, learner.Learner.LagRecords)
		case learner.MaxRulesVersion < status.RulesVersion:
			return fmt.Errorf("learner %d supports rules version %d, and version %d is active; upgrade it", index, learner.MaxRulesVersion, status.RulesVersion)
		case !learner.ModelAvailable:
			return fmt.Errorf("the model of learner %d does not answer; check its model.json", index)
		}
	}
	return nil
}

// checkRunningQuorum counts the promoted learners, which have passed checkPromotions. A committee
// without a quorum could not order the command that repairs it.
func (s *Session) checkRunningQuorum(status record.Status, next *cluster.Membership) error {
	running := next.GetVoters() &^ next.Previous.GetVoters()
	for _, index := range s.client.ListResponsiveNodes()[status.Committee] {
		running.SetMember(index, next.GetVoters().Contains(index) && status.Replicas[index].Standing != record.Excluded)
	}
	if running.Count() < next.GetQuorum() {
		return fmt.Errorf("of the %d new voters only replicas %v are running and not excluded, and the new quorum is %d; start or remove a stopped replica",
			next.GetVoterCount(), running.ListReplicas(), next.GetQuorum())
	}
	return nil
}

// retryWhileConnecting repeats check until it passes or a new session has had the time to reach every running node.
func retryWhileConnecting(check func() error) error {
	for start := time.Now(); ; time.Sleep(connectTimeout / 100) {
		if err := check(); err == nil || time.Since(start) > connectTimeout {
			return err
		}
	}
}
