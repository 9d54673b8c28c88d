package ledger

import "github.com/lorvane/quorate/internal/protocol/wire"

// openOverturn archives the location of an overturn's claim with the running block. The time of its record can
// precede its submission, so retention must treat it as open.
func (l *Ledger) openOverturn(overturn *wire.Tally) {
	l.auditLog.AddOverturn(overturn)
	if lag := l.GetRules().Ledger.OverturnLagMilliseconds; lag > 0 {
		open := &wire.OpenOverturn{Tally: overturn, MaxSubmissionTimeMs: l.state.TimeMs + lag}
		if l.GetRules().Ledger.AwaitsOverturnClocks {
			open.AwaitedRound = l.state.HighestRound + descendantRoundDistance
		}
		l.state.OpenOverturns = append(l.state.OpenOverturns, open)
	}
}

// Every block that is descendantRoundDistance rounds above a committed block references one of its supporters.
const descendantRoundDistance = 2

// extendOverturns raises the MaxSubmissionTimeMs of each overturn with the certified time, until f+1 honest clocks
// are newer than its submission. A faulty entry node can order it while that time lags by any amount.
func (l *Ledger) extendOverturns() {
	for _, overturn := range l.state.OpenOverturns {
		if overturn.AwaitedRound == 0 {
			continue
		}
		overturn.MaxSubmissionTimeMs = max(overturn.MaxSubmissionTimeMs, l.state.TimeMs)
		// A new epoch restarts the rounds.
		overturn.AwaitedRound = min(overturn.AwaitedRound, l.state.HighestRound+descendantRoundDistance)
		reportCount := 0
		for _, replica := range l.state.Replicas {
			if replica.ReportRound >= overturn.AwaitedRound {
				reportCount++
			}
		}
		if reportCount >= l.membership.GetQuorum() {
			overturn.AwaitedRound = 0
		}
	}
}
