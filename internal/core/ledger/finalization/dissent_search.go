package finalization

import (
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// The decisions before rules version 6 have no summary of their predecessors, so their dissent needs a search.

// searchResult describes the records between a decision and the previous commit or resolution.
type searchResult struct {
	// closable holds the aborts with Ballots that the decision repeats. isLasting means that there is other dissent.
	closable  []*claim.Decision
	isLasting bool
	// previousCommit is nil unless it remains to be judged. hasQueuedFinalization is the argument of isCommitDisputed.
	previousCommit        *claim.Decision
	hasQueuedFinalization bool
}

// readDissent returns either the aborts whose dissent decided can close, or that there is dissent which only a person can close.
func (f *Finalizer) readDissent(decided *claim.Decision, history *wire.ClaimRow) (closable []*claim.Decision, isLasting bool, err error) {
	found, err := f.searchDissent(decided, history)
	if err == nil && found.previousCommit != nil {
		found.isLasting, err = f.isCommitDisputed(found.previousCommit, found.hasQueuedFinalization)
	}
	if err != nil || found.isLasting {
		return nil, found.isLasting, err
	}
	return found.closable, false, nil
}

// searchDissent reads the records before decided, which must all be older than rules version 6 or finalizations.
func (f *Finalizer) searchDissent(decided *claim.Decision, history *wire.ClaimRow) (found searchResult, err error) {
	for sequence := decided.Sequence - 1; sequence > 0; sequence-- {
		entry, err := f.histories.ReadHistoryEntry(claim.GetOriginalID(decided.ClaimID), sequence)
		earlier := entry.Decision
		switch {
		case entry.Finalization != nil:
			found.hasQueuedFinalization = found.hasQueuedFinalization || entry.Finalization.GetOwnQueueCause() != ""
			continue
		case earlier == nil || earlier.IsCommit():
			found.previousCommit = earlier
			return found, err
		}
		isRepeated := earlier.ClaimID == decided.ClaimID && earlier.Attempt >= decided.Attempt-decided.Ballots.RepeatedAttempts
		if entry.HasUnrecordedDissent() || earlier.Ballots == nil && earlier.IsDisagreement() || earlier.Ballots != nil && !isRepeated {
			return searchResult{isLasting: true}, nil
		} else if earlier.Ballots != nil {
			found.closable = append(found.closable, earlier)
		}
		// The abort's own search holds unless an open commit precedes it.
		isSearchCurrent := earlier.RulesVersion >= record.UnrecordedDissentRulesVersion && (history.FirstOpenSequence == 0 || sequence < history.FirstOpenSequence)
		if isSearchCurrent && (!earlier.FollowsDissent || !isRepeated) {
			found.isLasting = earlier.FollowsDissent
			return found, nil
		}
	}
	return found, nil
}
