package legacy

import (
	"maps"
	"slices"

	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/record"
)

// AppendLateDissent appends a record if the late ballots of a closing tally would have contested its commit
// and no resolution has followed. It waits for the close, because further ballots can outweigh a contest.
func (e *Executor) AppendLateDissent(closing *tally.Tally) error {
	// The decision was certain whatever the awaited replicas would answer. Under rules version 4, no other replica can vote late.
	lateMask := closing.GetCastMask() &^ closing.Input.CastMask
	if lateMask&^closing.Input.AwaitedMask == 0 || !closing.HasHolds() || closing.HasFinalization() {
		return nil
	}
	lateBallots := map[int]decision.Ballot{}
	for index := range closing.CountedVotes {
		if vote := &closing.CountedVotes[index]; replicaset.Set(lateMask).Contains(int(vote.Replica)) {
			lateBallots[int(vote.Replica)] = decision.Ballot{Form: vote.GetForm(), Abstention: vote.Labels.Abstention}
		}
	}
	explanation := e.GetLegacyRule(closing).ExplainLateDissent(e.state.BuildRuleInput(closing.Input, closing, &e.ballots), lateBallots, closing.Policy, &closing.Facts)
	if explanation == nil {
		return nil
	}
	history, err := e.index.ReadRow(closing.GetOriginalID())
	if err != nil || history.GetLatestResolutionRecordIndex() > *closing.RecordIndex {
		return err
	}
	contested, err := e.log.ReadDecision(*closing.RecordIndex)
	if err != nil {
		return err
	}
	newest, err := e.log.ReadDecision(history.LatestRecordIndex)
	if err != nil {
		return err
	}
	entry := record.Entry{Kind: record.KindLateDissent, LateDissent: &record.LateDissent{
		ClaimID: newest.ClaimID, Sequence: history.DecidedCount + 1, ContestedClaimID: contested.ClaimID, ContestedSequence: contested.Sequence,
		LateVoters: slices.Sorted(maps.Keys(lateBallots)), Explanation: *explanation, RulesVersion: closing.RulesVersion, Terms: newest.Terms,
		Simulated: e.state.Config.Simulated,
	}}
	return e.records.IndexRecord(entry, e.records.AppendRecord(entry))
}
