package ledger

import (
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// readHistoryContext returns what the policy's rules and the models see of the history of claimID, whose state
// is given. The attempts that claimID already has must be the newest claims of the history.
//
// It reads records and pending tallies only, because a node may lack parts of the audit log.
func (l *Ledger) readHistoryContext(claimID string, state claimState) (pinned claim.HistoryContext, err error) {
	originalID := claim.GetOriginalID(claimID)
	if claimID == originalID {
		return pinned, nil
	}
	history := state.history
	pinned.OwedCents = getExpectedCents(history)
	if index := state.LatestResolutionRecordIndex; index != nil && l.GetRules().Histories.HasHolds {
		entry, err := l.log.ReadEntry(*index)
		if err != nil {
			return pinned, err
		}
		pinned.Resolution = new(entry.Resolution.GetForm())
	}
	if pending := l.pendingByClaimID[originalID]; pending != nil {
		pinned.Original = pending.facts.GetSummary()
	} else if pinned.Original, err = l.readTerms(history.Attempts[len(history.Attempts)-1].RecordIndex); err != nil {
		return pinned, err
	}
	if queue := l.pendingHistories[originalID]; queue != nil {
		pinned.Previous = queue.last.facts.GetSummary()
		return pinned, nil
	}
	previousSequence := history.DecidedCount
	if len(state.Attempts) > 0 {
		first, err := l.log.ReadDecision(state.Attempts[0].GetRecordIndex())
		if err != nil {
			return pinned, err
		}
		previousSequence = first.Sequence - 1
	}
	previous, err := l.readHistoryEntry(originalID, previousSequence)
	for ; previous.Finalization != nil; previousSequence-- {
		previous, err = l.readHistoryEntry(originalID, previousSequence-1)
	}
	pinned.Previous = previous.GetTerms()
	return pinned, err
}

// getExpectedCents returns the total of history, which may be nil, once its waiting commits have taken effect. An
// outage thus changes no input of an amendment, which is held in any case if one of them does not take effect.
func getExpectedCents(history *wire.ClaimRow) int64 {
	return max(history.GetAwardedCents(), history.GetWaitingCents())
}

func (l *Ledger) readTerms(recordIndex uint64) (claim.Summary, error) {
	entry, err := l.log.ReadEntry(recordIndex)
	return entry.GetTerms(), err
}

// hasUnsupportedContext reports whether the history context of an accusation has a member that the
// active rules lack. A node of an earlier release cannot decode that accusation, so all must ignore it.
func (l *Ledger) hasUnsupportedContext(accusation []byte) bool {
	var members struct {
		Facts struct {
			History struct {
				Resolution jsontext.Value `json:"resolution"`
			} `json:"history"`
		} `json:"facts"`
	}
	return !l.GetRules().Histories.HasHolds && (json.Unmarshal(accusation, &members) != nil || members.Facts.History.Resolution != nil)
}
