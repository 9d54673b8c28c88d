// Package legacy holds the decision rules of the versions before 5, which the ledger replays and the verifier
// recomputes. Their results must never change.
//
// They differ from the current rule in three ways: enough supporters settle a contest, marked replicas form none, and
// missing ballots count as consent. Versions 2 and 3 also ask dissenters for a second ballot.
package legacy

import "github.com/lorvane/quorate/internal/protocol/decision"

// The values of a record's rules_version that select a behavior.
const (
	// version1 decided a weaker outcome once its type was certain on first ballots. Its records name no version.
	version1 = 0
	// version2 also starts a revote for a contested form that lacks one supporter.
	version2 = 2
	// version4 exempts the dissent that agrees with the payout, and lets the contest of a verdict prevent a semantic commit.
	// The earlier versions count the ballots that were missing at the expiry as answers when they choose the abort reason.
	version4 = 4
)

// Rule is the decision rule of one committee under one rules version before 5. It is immutable.
type Rule struct {
	current               *decision.Rule
	version               uint32
	families              decision.Families
	threshold, faultLimit int
}

// NewRule returns the rule of rulesVersion for the committee of current.
func NewRule(current *decision.Rule, rulesVersion uint32) *Rule {
	return &Rule{current: current, version: rulesVersion, families: current.GetFamilies(), threshold: current.GetThreshold(), faultLimit: current.GetFaultLimit()}
}

// SelectRule returns the rule that decides an attempt of rulesVersion, which is current from version 5.
func SelectRule(current *decision.Rule, rulesVersion uint32) decision.Evaluator {
	if rulesVersion > version4 {
		return current
	}
	return NewRule(current, rulesVersion)
}
