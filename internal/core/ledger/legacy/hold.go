package legacy

import (
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/histories"
	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// isMissingRetryBallots reports whether a retry lacks a first ballot of awaitedMask. It commits only once
// it has them all, because the replicas that missed the previous attempt determine whether it is held.
func isMissingRetryBallots(t *tally.Tally, awaitedMask uint64) bool {
	return t.Facts.Attempt > 1 && t.HasHolds() && t.GetMissingMask()&awaitedMask != 0
}

// ReadPredecessors takes the dissent from the records, because a row may have been stored by a release
// without holds. It reads more than one record only after several aborts.
func (e *Executor) ReadPredecessors(open *tally.Tally, history *wire.ClaimRow) (prior histories.Prior, err error) {
	prior.RecordCount, prior.AwardedCents, prior.HasResolution = history.DecidedCount, history.AwardedCents, history.LatestResolutionRecordIndex != nil
	isDissentKnown := history.QueueCause == "" || !open.HasHolds()
	for sequence := history.DecidedCount; sequence > 0 && !isDissentKnown; sequence-- {
		entry, err := e.histories.ReadHistoryEntry(open.GetOriginalID(), sequence)
		if err != nil {
			return prior, err
		}
		prior.HasOpenDissent, isDissentKnown = entry.GetOpenDissent()
	}
	if prior.HasOpenDissent && claim.Outcome(open.Pending.Outcome) != claim.Abort {
		prior.ClosableAborts, err = e.readClosableAborts(open, history.DecidedCount)
	}
	if err == nil && history.QueueCause != "" && open.RulesVersion >= record.UnrecordedDissentRulesVersion && (!prior.HasOpenDissent || prior.ClosableAborts != nil) {
		prior.HasUnrecordedDissent, err = e.readUnrecordedDissent(open.GetOriginalID(), history.DecidedCount)
		prior.HasOpenDissent = prior.HasOpenDissent || prior.HasUnrecordedDissent
	}
	return prior, err
}

// readUnrecordedDissent searches the aborts that end at newestSequence, back to one whose own search found nothing.
func (e *Executor) readUnrecordedDissent(originalID string, newestSequence uint64) (bool, error) {
	for sequence := newestSequence; sequence > 0; sequence-- {
		entry, err := e.histories.ReadHistoryEntry(originalID, sequence)
		if err != nil || entry.HasUnrecordedDissent() {
			return err == nil, err
		}
		if earlier := entry.Decision; earlier == nil || earlier.IsCommit() || earlier.RulesVersion >= record.UnrecordedDissentRulesVersion && !earlier.FollowsDissent {
			break
		}
	}
	return false, nil
}

// readClosableAborts returns nil unless all records from the opening of the dissent to newestSequence are
// earlier attempts of open, with the same claim and policy. Only then do their ballots answer the same question.
func (e *Executor) readClosableAborts(open *tally.Tally, newestSequence uint64) (aborts []*claim.Decision, err error) {
	for facts, sequence := open.Facts, newestSequence; facts.Attempt > 1; sequence-- {
		facts.Attempt--
		entry, err := e.histories.ReadHistoryEntry(open.GetOriginalID(), sequence)
		earlier := entry.Decision
		if err != nil || earlier == nil || earlier.ClaimDigest != facts.ComputeDigest() || earlier.PolicyDigest != open.Policy.GetDigest() ||
			earlier.IsDisagreement() && earlier.Ballots == nil {
			return nil, err
		}
		if earlier.Ballots != nil {
			aborts = append(aborts, earlier)
		}
		if !earlier.FollowsDissent && earlier.SupportsHolds() {
			return aborts, nil
		}
	}
	return nil, nil
}

// ApplyHold completes decided, which is the record of open, with its hold under rules version 3 or 4.
func (e *Executor) ApplyHold(decided *claim.Decision, open *tally.Tally, input decision.Input, prior histories.Prior) {
	if prior.ClosableAborts != nil {
		prior.HasOpenDissent = slices.ContainsFunc(prior.ClosableAborts, func(earlier *claim.Decision) bool {
			return !e.GetLegacyRule(open).ConfirmsCommit(earlier.Ballots, input, open.Policy, &open.Facts)
		})
	}
	decided.Hold = prior.FindHold(decided)
}
