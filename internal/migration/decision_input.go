package migration

import (
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// maxSearchSteps bounds findDecisionInput. With 13 replicas it usually needs fewer than 1,000.
const maxSearchSteps = 1 << 22

// replicaStatuses holds the replicas that are not active, as disjoint bit masks.
type replicaStatuses struct{ excludedMask, abstainingMask uint64 }

func (s *replicaStatuses) setReplicaStatus(replica int, isExcluded, isAbstaining bool) {
	bit := uint64(1) << replica
	s.excludedMask &^= bit
	s.abstainingMask &^= bit
	if isExcluded {
		s.excludedMask |= bit
	} else if isAbstaining {
		s.abstainingMask |= bit
	}
}

// findDecisionInput returns what the decision rule saw, or nil. Format 1 stored that only when the
// tally closed, but the record certifies its digest and few inputs are possible: a prefix of the
// votes, one of the replica statuses, a support margin, and a subset of the missing replicas to wait for.
func findDecisionInput(decided *tally, candidates []replicaStatuses, replicaCount int) *wire.DecisionInput {
	itemDigests, votedMasks := make([]decision.BallotDigests, replicaCount), []uint64{0}
	for index, vote := range decided.Votes {
		copy(itemDigests[vote.Replica].First[:], vote.ItemDigest)
		votedMasks = append(votedMasks, votedMasks[index]|1<<vote.Replica)
	}
	stepCount := 0
	for _, votedMask := range slices.Backward(votedMasks) {
		everExcludedMask := decided.DiscardedMask
		for _, candidate := range candidates {
			// A tally keeps discarding the vote of a replica that is reinstated while it is open.
			everExcludedMask |= candidate.excludedMask
			for _, discardedMask := range slices.Compact([]uint64{candidate.excludedMask, everExcludedMask}) {
				input := &wire.DecisionInput{CastMask: votedMask &^ discardedMask, ExcludedMask: candidate.excludedMask, AbstainingMask: candidate.abstainingMask}
				missingMask := (1<<replicaCount - 1) &^ (votedMask | discardedMask)
				if completeInput(input, missingMask, itemDigests, decided.decision.VotesDigest, &stepCount) {
					return input
				}
			}
		}
	}
	return nil
}

// completeInput searches for the awaited replicas, support margin and expiry that yield the expected digest.
func completeInput(input *wire.DecisionInput, missingMask uint64, itemDigests []decision.BallotDigests, expected claim.Digest, stepCount *int) bool {
	for input.AwaitedMask = missingMask; *stepCount < maxSearchSteps; input.AwaitedMask = (input.AwaitedMask - 1) & missingMask {
		ballots := buildBallots(input, len(itemDigests))
		for variant := range itemDigests {
			candidate := decision.Input{Ballots: ballots, SupportMargin: decision.SupportMargin(variant / 2), Expired: variant%2 == 1}
			if *stepCount++; decision.ComputeVotesDigest(candidate, itemDigests) == expected {
				input.SupportMargin, input.Expired = uint64(candidate.SupportMargin), candidate.Expired
				return true
			}
		}
		if input.AwaitedMask == 0 {
			break
		}
	}
	return false
}

// buildBallots returns the ballots of input without their forms.
func buildBallots(input *wire.DecisionInput, replicaCount int) []decision.Ballot {
	ballots := make([]decision.Ballot, replicaCount)
	for replica := range ballots {
		isSet := func(mask uint64) bool { return replicaset.Set(mask).Contains(replica) }
		ballots[replica] = decision.Ballot{Cast: isSet(input.CastMask), Awaited: isSet(input.AwaitedMask)}
		if isSet(input.ExcludedMask) {
			ballots[replica].Status = decision.Excluded
		} else if isSet(input.AbstainingMask) {
			ballots[replica].Status = decision.Abstaining
		}
	}
	return ballots
}
