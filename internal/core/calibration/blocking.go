package calibration

import (
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// GetCorrelatedPairs returns the pairs of replicas whose common dissent is no contest, or nil if there is
// none. The result is immutable, and the same pointer until the pairs change.
//
// A replica that often blocks commits may be a liar, or an honest one whose errors liars copy. The votes
// cannot tell which, but in both cases each pair that causes those blocks includes a liar.
func (s *State) GetCorrelatedPairs() *wire.CorrelatedPairs { return s.correlatedPairs }

// findPartners returns the replicas that share a dissent with blocker, in a contest that needs a frequent
// blocker. The claims on which other families err together too say nothing about a pair.
func (s *State) findPartners(blocker int, scores *claimScores) (partners replicaset.Set) {
	if !s.frequentBlockers.Contains(blocker) {
		return 0
	}
	for _, candidate := range []decision.Candidate{
		scores.leading, decision.NewVerdictCandidate(s.ballots, scores.answered, claim.Approve), decision.NewVerdictCandidate(s.ballots, scores.answered, claim.Deny),
	} {
		if candidate.Supporters.Count() > s.faultLimit && !s.hasTrustedContest(&candidate) {
			partners |= candidate.FindRivals(s.families, replicaset.Set(0).With(blocker))
		}
	}
	return partners
}

func (s *State) updatePairs(scores *claimScores) {
	for index := range scores.scored.All() {
		s.updatePartners(index, scores, s.parameters.PairDetector)
	}
}

func (s *State) updatePartners(index int, scores *claimScores, detector rules.Detector) {
	replica, partners := s.stored.Replicas[index], s.findPartners(index, scores)
	if partners != 0 && replica.PartnerSums == nil {
		replica.PartnerSums = make([]int64, len(s.familyOf))
	}
	frequentPartners := replicaset.Set(replica.FrequentPartnerMask)
	for partner := range replica.PartnerSums {
		isFrequent := detector.AddSample(&replica.PartnerSums[partner], partners.Contains(partner), frequentPartners.Contains(partner))
		frequentPartners.SetMember(partner, isFrequent)
	}
	replica.FrequentPartnerMask = uint64(frequentPartners)
}

func (s *State) deriveCorrelatedPairs() {
	var buffer [cluster.MaxReplicaCount]uint64
	masks := buffer[:len(s.familyOf)]
	for blocker := range s.frequentBlockers.All() {
		for partner := range replicaset.Set(s.stored.Replicas[blocker].FrequentPartnerMask).All() {
			masks[blocker] |= 1 << partner
			masks[partner] |= 1 << blocker
		}
	}
	if slices.Max(masks) == 0 {
		s.correlatedPairs = nil
	} else if !slices.Equal(masks, s.correlatedPairs.GetMasks()) {
		s.correlatedPairs = &wire.CorrelatedPairs{Masks: append([]uint64(nil), masks...)}
	}
}

// getTrusted returns the replicas whose dissent makes that of another replica count as blocking.
func (s *State) getTrusted() replicaset.Set { return ^(s.abstaining | s.frequentBlockers) }

func (s *State) hasTrustedContest(candidate *decision.Candidate) bool {
	return candidate.FindRivals(s.families, s.getTrusted())&s.getTrusted() != 0
}
