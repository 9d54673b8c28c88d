package auditlog

import (
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// RetainClaim keeps retention from deleting the claim at location until ReleaseClaim.
func (l *Log) RetainClaim(location *wire.ItemLocation) { l.openClaims[location.GetArchiveIndex()]++ }

// ReleaseClaim reverts one RetainClaim.
func (l *Log) ReleaseClaim(location *wire.ItemLocation) {
	index := location.GetArchiveIndex()
	if l.openClaims[index]--; l.openClaims[index] == 0 {
		delete(l.openClaims, index)
	}
}

// findFirstClaimIndex returns the lowest entry index with an open claim, or end if that is lower.
func (l *Log) findFirstClaimIndex(end uint64) uint64 {
	for index := range l.openClaims {
		end = min(end, index)
	}
	return end
}

// AddOverturn makes the next AppendBlock also append the location of an overturn's claim.
func (l *Log) AddOverturn(overturn *wire.Tally) { l.overturns = append(l.overturns, overturn) }

// findFirstOverturnIndex returns the lowest audit log index with an open overturn, or end if that is lower.
func (l *Log) findFirstOverturnIndex(end uint64) uint64 {
	if overturns := l.state.OpenOverturns; len(overturns) > 0 {
		end = min(end, overturns[0].GetTally().GetClaimLocation().GetArchiveIndex())
	}
	return end
}

// CloseOverturns repeats the entry of each overturn whose submission the certified time has passed. Like that of a
// closed tally, the new entry retains the claim under every earlier horizon. It is dated at MaxSubmissionTimeMs, as in
// CheckRetention, however far the certified time has jumped. All earlier entries were appended at or before that time.
func (l *Log) CloseOverturns() {
	for len(l.state.OpenOverturns) > 0 && l.state.OpenOverturns[0].AwaitedRound == 0 && l.state.OpenOverturns[0].MaxSubmissionTimeMs <= l.state.TimeMs {
		overturn := l.state.OpenOverturns[0]
		l.appendTallyEntry(overturn.Tally, overturn.MaxSubmissionTimeMs)
		l.state.OpenOverturns = l.state.OpenOverturns[1:]
	}
}
