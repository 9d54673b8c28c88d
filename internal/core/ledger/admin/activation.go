package admin

import (
	"fmt"

	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/record"
)

// checkRulesOverride returns nil if the admin may activate version. That needs a quorum of supporters,
// because the other replicas stop, and fewer could not certify any record.
func (e *Executor) checkRulesOverride(version uint32) error {
	if version <= max(e.state.RulesVersion, rules.InitialVersion) {
		return fmt.Errorf("rules_version %d is not above the active version %d", version, max(e.state.RulesVersion, rules.InitialVersion))
	}
	if count, quorum := e.countRulesSupporters(version), e.state.Membership.GetQuorum(); count < quorum {
		return fmt.Errorf("rules_version %d is supported by %d replicas; %d are required", version, count, quorum)
	}
	return nil
}

func (e *Executor) countRulesSupporters(version uint32) (count int) {
	for _, replica := range e.state.Replicas {
		if !replica.Excluded && replica.Report.GetMaxRulesVersion() >= version {
			count++
		}
	}
	return count
}

// ActivateRules appends the rules record, from which admissions pin version.
func (e *Executor) ActivateRules(version uint32) {
	e.state.RulesVersion = version
	e.state.Calibration.SetParameters(&e.state.GetRules().Calibration)
	if e.state.GetRules().Histories.HasFinalization {
		for _, replica := range e.state.Replicas {
			replica.Timeliness = nil
		}
	}
	e.records.AppendRecord(record.Entry{Kind: record.KindRules, Rules: &record.RulesActivation{Version: version}})
	if e.state.GetRules().Histories.HasHolds {
		// As after a change of the policy, a submission that the earlier rules refused must not be replayed.
		e.state.PolicyLogSize = e.log.GetSize()
	}
	if e.state.GetRules().Histories.KeepsAllBallots {
		// The active rules judge the waiting commits, and may hold one whatever its missing ballots will be.
		e.state.ScheduleReviews(0)
	}
}
