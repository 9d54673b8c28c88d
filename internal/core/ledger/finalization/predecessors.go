package finalization

import (
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/ledger/histories"
	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// From rules version 6, each abort and each open commit summarizes the records before it. A review therefore reads only
// the attempts of one claim ID and one earlier commit, whatever the length of the history.

// ReadTallyPredecessors describes history as it precedes the record that open is about to get.
func (f *Finalizer) ReadTallyPredecessors(open *tally.Tally, history *wire.ClaimRow) (histories.Prior, error) {
	row, err := f.index.ReadRow(open.Facts.ID)
	repeatedAttempts := 0
	for facts := open.Facts; facts.Attempt > 1 && err == nil; repeatedAttempts++ {
		facts.Attempt--
		var earlier *claim.Decision
		earlier, err = f.log.ReadDecision(row.Attempts[facts.Attempt-1].RecordIndex)
		if err != nil || earlier.ClaimDigest != facts.ComputeDigest() || earlier.PolicyDigest != open.Policy.GetDigest() {
			break
		}
	}
	if err != nil {
		return histories.Prior{}, err
	}
	next := &claim.Decision{
		ClaimID: open.Facts.ID, Attempt: open.Facts.Attempt, Sequence: history.DecidedCount + 1, RulesVersion: open.RulesVersion,
		MembershipEpoch: f.state.FindMembershipEpoch(open), Ballots: &claim.Ballots{RepeatedAttempts: repeatedAttempts},
	}
	if next.KeepsAllBallots() {
		summary, err := f.summarizePredecessors(next, history)
		if err != nil {
			return histories.Prior{}, err
		}
		next.Ballots.FollowsLastingDissent, next.Ballots.OpenPredecessorIndex = summary.FollowsLastingDissent, summary.OpenPredecessorIndex
	}
	return f.readPredecessors(next, history, next.KeepsAllBallots())
}

// summarizePredecessors continues the summary of the newest decision of history for next, which follows it.
func (f *Finalizer) summarizePredecessors(next *claim.Decision, history *wire.ClaimRow) (summary histories.Predecessors, err error) {
	if history.QueueCause == "" && history.WaitingCount == 0 || history.GetLatestResolutionRecordIndex() > history.LatestRecordIndex {
		return summary, nil
	}
	newest, err := f.log.ReadDecision(history.LatestRecordIndex)
	switch {
	case err != nil:
		return summary, err
	case newest.IsCommit():
		return f.summarizeCommit(newest)
	case !newest.KeepsAllBallots():
		found, err := f.searchDissent(next, history)
		if err != nil || found.isLasting || found.previousCommit == nil {
			return histories.Predecessors{FollowsLastingDissent: found.isLasting}, err
		}
		return f.summarizeCommit(found.previousCommit)
	}
	summary = getPredecessors(newest)
	if next.Ballots.RepeatedAttempts > 0 || summary.FollowsLastingDissent {
		return summary, nil
	}
	// The ballots of next answer another question, so they cannot close the dissent of the aborts before it.
	err = f.visitRepeatedAborts(newest, func(_ uint64, aborted *claim.Decision) error {
		summary.FollowsLastingDissent = summary.FollowsLastingDissent || aborted.OpensDissent()
		return nil
	})
	summary.FollowsLastingDissent = summary.FollowsLastingDissent || newest.OpensDissent()
	return summary, err
}

func getPredecessors(decided *claim.Decision) histories.Predecessors {
	return histories.Predecessors{FollowsLastingDissent: decided.Ballots.FollowsLastingDissent, OpenPredecessorIndex: decided.Ballots.OpenPredecessorIndex}
}

// summarizeCommit returns what previous, the newest commit of its history, means for the later decisions.
func (f *Finalizer) summarizeCommit(previous *claim.Decision) (summary histories.Predecessors, err error) {
	row, err := f.index.ReadRow(previous.ClaimID)
	if err != nil {
		return summary, err
	}
	recordIndex := row.Attempts[len(row.Attempts)-1].RecordIndex
	if open, err := f.index.ReadOpenCommit(recordIndex); open != nil || err != nil {
		return histories.Predecessors{OpenPredecessorIndex: &recordIndex}, err
	}
	summary.FollowsLastingDissent, err = f.isCommitDisputed(previous, false)
	return summary, err
}

// isCommitDisputed reports whether committed needs a person as of its newest finalization. A waiting commit also will if
// hasQueuedFinalization, which means that a finalization after it has held an earlier one.
func (f *Finalizer) isCommitDisputed(committed *claim.Decision, hasQueuedFinalization bool) (bool, error) {
	row, err := f.index.ReadRow(committed.ClaimID)
	if err == nil {
		committed, err = f.histories.ApplyFinalization(committed, row)
	}
	return err == nil && (record.Entry{Decision: committed}.NeedsResolution() || committed.Hold == claim.AwaitingBallots && hasQueuedFinalization), err
}

// readPredecessors describes history as it precedes decided, which has Ballots. keepsAllBallots selects the rules of the review.
func (f *Finalizer) readPredecessors(decided *claim.Decision, history *wire.ClaimRow, keepsAllBallots bool) (prior histories.Prior, err error) {
	prior = histories.Prior{
		HistoryState: record.HistoryState{AwardedCents: history.AwardedCents, HasResolution: history.LatestResolutionRecordIndex != nil},
		RecordCount:  history.DecidedCount, RepeatedAttempts: decided.Ballots.RepeatedAttempts, HasWaitingCommit: history.WaitingCount > 0, QueueCause: history.QueueCause,
		Predecessors: getPredecessors(decided),
	}
	switch {
	// Late dissent of rules version 3 can follow any later decision.
	case history.QueueCause != "" && history.GetLatestLateDissentRecordIndex() > history.GetLatestResolutionRecordIndex():
		prior.HasLastingDissent = true
	case decided.KeepsAllBallots():
		if prior.HasLastingDissent = prior.FollowsLastingDissent; !prior.HasLastingDissent && prior.OpenPredecessorIndex != nil {
			prior.HasLastingDissent, err = f.isOpenPredecessorDisputed(*prior.OpenPredecessorIndex, history)
		}
	case history.QueueCause != "":
		prior.ClosableAborts, prior.HasLastingDissent, err = f.readDissent(decided, history)
	}
	if prior.HasOpenDissent = prior.HasLastingDissent || prior.ClosableAborts != nil; err == nil && keepsAllBallots {
		err = f.addRepeatedAborts(&prior, decided)
	}
	return prior, err
}

func (f *Finalizer) isOpenPredecessorDisputed(recordIndex uint64, history *wire.ClaimRow) (bool, error) {
	previous, err := f.log.ReadDecision(recordIndex)
	if err != nil {
		return false, err
	}
	hasQueuedFinalization := false
	if finalizationIndex := history.GetLatestFinalizationRecordIndex(); history.QueueCause != "" && finalizationIndex > recordIndex {
		entry, err := f.log.ReadEntry(finalizationIndex)
		if err != nil {
			return false, err
		}
		hasQueuedFinalization = entry.Finalization.GetOwnQueueCause() != ""
	}
	return f.isCommitDisputed(previous, hasQueuedFinalization)
}

// addRepeatedAborts gives prior the ballots, timely and late, of the attempts that decided repeats. Each keeps the family
// in which it was cast, so neither the removal of a replica nor its move to another family ends a contest.
func (f *Finalizer) addRepeatedAborts(prior *histories.Prior, decided *claim.Decision) error {
	if prior.RepeatedAttempts == 0 {
		return nil
	}
	familyNames := (&cluster.Membership{Replicas: f.state.ListEpochReplicas(decided.MembershipEpoch)}).GetFamilyNames()
	return f.visitRepeatedAborts(decided, func(recordIndex uint64, aborted *claim.Decision) error {
		attempt := decision.AbortedAttempt{Ballots: f.state.RulesByEpoch[aborted.MembershipEpoch].RestoreAbort(aborted)}
		for _, replica := range f.state.ListEpochReplicas(aborted.MembershipEpoch) {
			if !slices.Contains(familyNames, replica.Family) {
				familyNames = append(familyNames, replica.Family)
			}
			attempt.FamilyIndexes = append(attempt.FamilyIndexes, slices.Index(familyNames, replica.Family))
		}
		row, err := f.index.ReadOpenCommit(recordIndex)
		addLateBallots(attempt.Ballots, row)
		prior.RepeatedAborts = append(prior.RepeatedAborts, attempt)
		prior.HasLastingDissent = prior.HasLastingDissent || record.Entry{Decision: aborted}.HasAnonymousAnswer()
		prior.HasOpenDissent = prior.HasOpenDissent || prior.HasLastingDissent || aborted.OpensDissent()
		return err
	})
}

// visitRepeatedAborts visits the attempts that decided repeats, oldest first.
func (f *Finalizer) visitRepeatedAborts(decided *claim.Decision, visit func(recordIndex uint64, aborted *claim.Decision) error) error {
	row, err := f.index.ReadRow(decided.ClaimID)
	for attempt := decided.Attempt - decided.Ballots.RepeatedAttempts; attempt < decided.Attempt && err == nil; attempt++ {
		var aborted *claim.Decision
		recordIndex := row.Attempts[attempt-1].RecordIndex
		if aborted, err = f.log.ReadDecision(recordIndex); err == nil {
			err = visit(recordIndex, aborted)
		}
	}
	return err
}
