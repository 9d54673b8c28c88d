package admin

import (
	"errors"
	"fmt"

	"github.com/lorvane/quorate/checker"
)

func (e *Executor) setPolicy(document []byte) error {
	parsePolicy, checksAsInit := checker.ParsePolicy, e.state.GetRules().Voting.ChecksPolicyAsInit
	if !checksAsInit {
		parsePolicy = checker.ParsePolicyWithMessageLiterals
	}
	policy, err := parsePolicy(document)
	if err != nil || policy.DeclaresReleaseTimeout() && !e.state.GetRules().Histories.HasFinalization {
		return errors.New("policy is not a valid policy document")
	}
	for index, tier := range policy.GetTiers() {
		if !checksAsInit && tier.Supporters > e.state.Membership.GetVoterCount() {
			return fmt.Errorf("policy.tiers[%d].supporters is %d; the committee has %d replicas", index, tier.Supporters, e.state.Membership.GetVoterCount())
		}
	}
	// The record of this command is the next one.
	e.policies.Current, e.state.PolicyLogSize = policy, e.log.GetSize()+1
	return nil
}
