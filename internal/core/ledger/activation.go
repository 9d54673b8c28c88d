package ledger

import (
	"errors"
	"fmt"

	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/record"
)

// ErrUnsupportedRules means that the log has activated a rules version that this release lacks.
var ErrUnsupportedRules = errors.New("install a newer release of quorate and restart the node")

// GetRules returns the rules that the next admission pins.
func (l *Ledger) GetRules() *rules.Definition {
	return rules.GetNearestDefinition(l.state.RulesVersion)
}

func checkRulesVersion(version uint32) error {
	if version > rules.LatestVersion {
		return fmt.Errorf("the committee has activated rules version %d, and this release supports up to version %d: %w",
			version, rules.LatestVersion, ErrUnsupportedRules)
	}
	return nil
}

// applyReports derives the time from the newest report of each replica. It runs once for each commit, after
// its blocks. A node that lacks the rules version that the commit has activated gets an error, and saves no
// snapshot of this commit, so a newer release replays it.
func (l *Ledger) applyReports() error {
	previousTimeMs := l.state.TimeMs
	l.advanceTime()
	if l.GetRules().Histories.HasFinalization && previousTimeMs != 0 {
		// A longer step is an outage or a jump of the clocks, in which no late ballot could have been ordered.
		l.state.OrderingMs += min(l.state.TimeMs-previousTimeMs, rules.MaxRecordTimeLagMilliseconds)
	}
	if l.state.RulesVersion == 1 {
		// A migrated log cannot continue under version 1, so it waits for no admin command.
		l.activateRules(rules.InitialVersion)
	}
	return checkRulesVersion(l.state.RulesVersion)
}

// checkRulesOverride returns nil if the admin may activate version. That needs a quorum of supporters,
// because the other replicas stop, and fewer could not certify any record.
func (l *Ledger) checkRulesOverride(version uint32) error {
	if version <= max(l.state.RulesVersion, rules.InitialVersion) {
		return fmt.Errorf("rules_version %d is not above the active version %d", version, max(l.state.RulesVersion, rules.InitialVersion))
	}
	if count, quorum := l.countRulesSupporters(version), l.membership.GetQuorum(); count < quorum {
		return fmt.Errorf("rules_version %d is supported by %d replicas; %d are required", version, count, quorum)
	}
	return nil
}

func (l *Ledger) countRulesSupporters(version uint32) (count int) {
	for _, replica := range l.state.Replicas {
		if !replica.Excluded && replica.Report.GetMaxRulesVersion() >= version {
			count++
		}
	}
	return count
}

func (l *Ledger) activateRules(version uint32) {
	l.state.RulesVersion = version
	l.calibration.SetParameters(&l.GetRules().Calibration)
	if l.GetRules().Histories.HasFinalization {
		for _, replica := range l.state.Replicas {
			replica.Timeliness = nil
		}
	}
	l.appendRecord(record.Entry{Kind: record.KindRules, Rules: &record.RulesActivation{Version: version}})
	if l.GetRules().Histories.HasHolds {
		// As after a change of the policy, a submission that the earlier rules refused must not be replayed.
		l.state.PolicyLogSize = l.GetLogSize()
	}
}
