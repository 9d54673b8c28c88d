package ledger

import "github.com/lorvane/quorate/internal/protocol/wire"

// openClaimCounts holds, by archive index, the number of an entry's claims that are waiting or have an open tally.
type openClaimCounts map[uint64]int

func (c openClaimCounts) addCount(open *tally, count int) {
	index := open.ClaimLocation.GetArchiveIndex()
	if c[index] += count; c[index] == 0 {
		delete(c, index)
	}
}

// findFirstIndex returns the lowest archive index with an open claim, or end if that is lower.
func (c openClaimCounts) findFirstIndex(end uint64) uint64 {
	for index := range c {
		end = min(end, index)
	}
	return end
}

// findFirstOverturnIndex returns the lowest archive index with an open overturn, or end if that is lower.
func (a *archive) findFirstOverturnIndex(end uint64) uint64 {
	if overturns := a.state.OpenOverturns; len(overturns) > 0 {
		end = min(end, overturns[0].GetTally().GetClaimLocation().GetArchiveIndex())
	}
	return end
}

// openOverturn archives the location of an overturn's claim with the running block. The time of its record can
// precede its submission, so retention must treat it as open.
func (l *Ledger) openOverturn(overturn *wire.Tally) {
	l.overturns = append(l.overturns, overturn)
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

// closeOverturns repeats the entry of each overturn whose submission the certified time has passed. Like that of a
// closed tally, the new entry retains the claim under every earlier horizon. It is dated at MaxSubmissionTimeMs, as in
// CheckRetention, however far the certified time has jumped. All earlier entries were appended at or before that time.
func (a *archive) closeOverturns() {
	for len(a.state.OpenOverturns) > 0 && a.state.OpenOverturns[0].AwaitedRound == 0 && a.state.OpenOverturns[0].MaxSubmissionTimeMs <= a.state.TimeMs {
		overturn := a.state.OpenOverturns[0]
		a.appendTallyEntry(overturn.Tally, overturn.MaxSubmissionTimeMs)
		a.state.OpenOverturns = a.state.OpenOverturns[1:]
	}
}
