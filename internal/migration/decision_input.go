package migration

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// maxSearchSteps bounds findDecisionInput. With 13 replicas it usually needs fewer than 1,000.
const maxSearchSteps = 1 << 22

// standings holds the replicas that are not active, as disjoint bit masks.
type standings struct{ excludedMask, abstainingMask uint64 }

func (s *standings) setStanding(replica int, isExcluded, isAbstaining bool) {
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
// votes, one of the standings, a caution, and a subset of the missing replicas to wait for.
func findDecisionInput(decided *tally, candidates []standings, replicaCount int) *wire.DecisionInput {
	itemDigests, votedMasks := make([][]byte, replicaCount), []uint64{0}
	for index, vote := range decided.Votes {
		itemDigests[vote.Replica] = vote.ItemDigest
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

// completeInput searches for the awaited replicas, caution and expiry that yield the expected digest.
func completeInput(input *wire.DecisionInput, missingMask uint64, itemDigests [][]byte, expected claim.Digest, stepCount *int) bool {
	for input.AwaitedMask = missingMask; *stepCount < maxSearchSteps; input.AwaitedMask = (input.AwaitedMask - 1) & missingMask {
		for variant := range uint64(len(itemDigests)) {
			input.Caution, input.Expired = variant/2, variant%2 == 1
			if *stepCount++; computeVotesDigest(input, itemDigests) == expected {
				return true
			}
		}
		if input.AwaitedMask == 0 {
			break
		}
	}
	return false
}

// computeVotesDigest returns the votes_digest of a format 1 record.
func computeVotesDigest(input *wire.DecisionInput, itemDigests [][]byte) claim.Digest {
	data := append(make([]byte, 0, 1024), "quorate votes v1\x00\x00"...)
	if input.Expired {
		data[len(data)-1] = 1
	}
	data = binary.BigEndian.AppendUint64(data, input.Caution)
	for replica, itemDigest := range itemDigests {
		getBit := func(mask uint64) byte { return byte(mask >> replica & 1) }
		data = append(data, getBit(input.AbstainingMask)+2*getBit(input.ExcludedMask), getBit(input.AwaitedMask), getBit(input.CastMask))
		if getBit(input.CastMask) == 1 {
			data = append(data, itemDigest...)
		}
	}
	return sha256.Sum256(data)
}
