package ledger

import (
	"maps"
	"slices"

	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/record"
)

// appendLateDissent appends a record if the late ballots of a closing tally would have contested its commit
// and no resolution has followed. It waits for the close, because further ballots can outweigh a contest.
func (l *Ledger) appendLateDissent(closing *tally) error {
	// The decision was certain whatever the awaited replicas would answer. Under rules version 4, no other replica can vote late.
	lateMask := closing.getCastMask() &^ closing.Input.CastMask
	if lateMask&^closing.Input.AwaitedMask == 0 || !closing.hasHolds() || closing.hasFinalization() {
		return nil
	}
	lateBallots := map[int]decision.Ballot{}
	for index := range closing.votes {
		if vote := &closing.votes[index]; hasReplica(lateMask, int(vote.replica)) {
			lateBallots[int(vote.replica)] = decision.Ballot{Form: vote.getForm(), Abstention: vote.labels.abstention}
		}
	}
	explanation := l.getLegacyRule(closing).ExplainLateDissent(l.buildRuleInput(closing.Input, closing, &l.ballots), lateBallots, closing.policy, &closing.facts)
	if explanation == nil {
		return nil
	}
	history, err := l.index.ReadRow(closing.getOriginalID())
	if err != nil || history.GetLatestResolutionRecordIndex() > *closing.RecordIndex {
		return err
	}
	contested, err := l.log.ReadDecision(*closing.RecordIndex)
	if err != nil {
		return err
	}
	newest, err := l.log.ReadDecision(history.LatestRecordIndex)
	if err != nil {
		return err
	}
	entry := record.Entry{Kind: record.KindLateDissent, LateDissent: &record.LateDissent{
		ClaimID: newest.ClaimID, Sequence: history.DecidedCount + 1, ContestedClaimID: contested.ClaimID, ContestedSequence: contested.Sequence,
		LateVoters: slices.Sorted(maps.Keys(lateBallots)), Explanation: *explanation, RulesVersion: closing.RulesVersion, Terms: newest.Terms,
		Simulated: l.config.Simulated,
	}}
	return l.indexRecord(entry, l.appendRecord(entry))
}
