package tally

import (
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// BallotBuffer is memory that BuildRuleInput reuses. Its zero value is ready.
type BallotBuffer []decision.Ballot

// FillRuleInput is BuildRuleInput for the rule of input.
func FillRuleInput(rule *decision.Rule, input *wire.DecisionInput, votes []Vote, buffer *BallotBuffer) decision.Input {
	if len(*buffer) != rule.GetSize() {
		*buffer = make(BallotBuffer, rule.GetSize())
	}
	ballots := *buffer
	for replica := range ballots {
		if !rule.GetVoters().Contains(replica) {
			ballots[replica] = decision.Ballot{Status: decision.NonVoting}
			continue
		}
		ballots[replica] = decision.Ballot{
			Cast:       replicaset.Set(input.CastMask).Contains(replica),
			SecondCast: replicaset.Set(input.SecondCastMask).Contains(replica),
			Awaited:    replicaset.Set(input.AwaitedMask).Contains(replica),
			Status:     GetReplicaStatus(input.ExcludedMask, input.AbstainingMask, replica),
		}
		if masks := input.CorrelatedPairs.GetMasks(); replica < len(masks) {
			ballots[replica].CorrelatedWith = replicaset.Set(masks[replica])
		}
		if input.KeepsAllBallots {
			// The pairs are those of the current voters, which can be newer than rule.
			ballots[replica].CorrelatedWith &= rule.GetVoters()
		}
	}
	for index := range votes {
		switch vote, ballot := &votes[index], &ballots[votes[index].Replica]; {
		case !vote.IsSecond && ballot.Cast:
			ballot.Form, ballot.Abstention = vote.GetForm(), vote.Labels.Abstention
		case vote.IsSecond && ballot.SecondCast:
			ballot.SecondForm = vote.GetForm()
		}
	}
	return decision.Input{
		Ballots: ballots, Expired: input.Expired, SupportMargin: decision.SupportMargin(input.SupportMargin),
		KeepsAllBallots: input.KeepsAllBallots,
		Waivers: decision.Waivers{
			ByAdmin: replicaset.Set(input.WaivedMask), WithDissent: replicaset.Set(input.DissentWaivedMask), ByRemoval: replicaset.Set(input.RemovedMask),
		},
	}
}

// GetReplicaStatus returns the status of a voter.
func GetReplicaStatus(excludedMask, abstainingMask uint64, replica int) decision.ReplicaStatus {
	switch {
	case replicaset.Set(excludedMask).Contains(replica):
		return decision.Excluded
	case replicaset.Set(abstainingMask).Contains(replica):
		return decision.Abstaining
	}
	return decision.Active
}
