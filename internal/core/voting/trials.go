package voting

import (
	"github.com/lorvane/quorate/internal/core/learning"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// IsLearner reports whether the ledger lists the replica as a learner.
func (p *Participant) IsLearner() bool {
	return p.ledger.GetMembership().GetLearners().Contains(p.config.Self)
}

// advanceTrials asks a learner's host about the admissions of one commit. A promotion cancels all of its trials.
func (p *Participant) advanceTrials(effects ledger.Effects, requests *Requests) {
	now := p.clock.GetLastReading()
	if !p.IsLearner() {
		requests.Closed = append(requests.Closed, p.trials.EndTrials(now)...)
		return
	}
	if p.state.IsFollowing {
		requested := p.trials.StartTrials(now, effects.Admitted)
		requests.Attempts = append(requests.Attempts, requested...)
		p.capacity.requestCount += uint64(len(requested))
	}
	p.trials.AddTallies(effects.ClosedTallies)
	requests.Closed = append(requests.Closed, p.trials.EndTrials(now-learning.ReplyTimeout)...)
}

// BuildLearnerReport returns nil unless the replica is a learner that has caught up.
func (p *Participant) BuildLearnerReport() *wire.LearnerReport {
	if !p.IsLearner() || !p.state.IsFollowing {
		return nil
	}
	report := p.trials.BuildReport(p.ledger.GetMembership())
	report.MaxRulesVersion, report.ModelUnavailable = rules.LatestVersion, p.state.IsModelUnavailable || p.state.IsModelUntested
	return report
}
