package clustersim

import (
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// isForging draws whether a block is replaced. Every adversary tries to use an honest conflict.
func (s *simulation) isForging(a *adversary) bool {
	return (a.forgesBlocks || len(s.signed.conflicts) > 0) && s.drawChance(0.3)
}

// forgeBlock returns a valid block that conflicts with the Byzantine machine's block in encoded.
// It has its own incarnation, so that the conflict is no evidence. It may omit the leader, and
// may reference a nonexistent block in a round that only some replicas have collected.
func (s *simulation) forgeBlock(m *machine, encoded []byte) *wire.PeerMessage {
	original := requireValue(block.Decode(encoded))
	draft := block.Draft{
		Round: original.Round, Author: m.index, Incarnation: s.random.Uint64(),
		Watermark: s.falsifyNumber(original.Watermark), Items: slices.Clone(original.Items),
	}
	if len(original.Parents) > 0 {
		draft.Parents = []replicaset.Set{original.Parents[0]}
		if leader := int(original.Round-1) % s.parameters.replicaCount; s.drawChance(0.5) {
			s.omitParents(&draft, 1<<leader)
		}
		if s.drawChance(0.3) {
			addParent(&draft, s.parameters.garbageDepth+1+s.random.Uint64N(5), m.index)
		}
	}
	if s.drawChance(0.1) || len(s.signed.conflicts) > 0 && s.drawChance(0.3) {
		draft.Items = append(draft.Items, s.forgeAccusation(original), s.corruptBytes(s.forgeAccusation(original)))
	}
	if len(s.log.openCommits) > 0 && s.drawChance(0.3) {
		target := drawElement(s.random, s.log.openCommits)
		for range 1 + s.random.IntN(3) {
			draft.Items = append(draft.Items, s.forgeLateVote(target))
		}
	}
	if timely, late := s.signed.repeatedVote[0], s.signed.repeatedVote[1]; late.block != nil && s.drawChance(0.1) {
		s.countCoverage(CoverageLateVoteAccusation, 1)
		accusation := record.NewVoteEquivocation(
			evidence.NewVoteProof(timely.block.Header, timely.block.Items, timely.itemIndex), evidence.NewVoteProof(late.block.Header, late.block.Items, late.itemIndex))
		draft.Items = append(draft.Items, wire.Encode(&wire.Item{Kind: &wire.Item_Accusation{Accusation: accusation.Encode()}}))
	}
	return wrapBlock(block.Sign(draft, s.log.memberships[original.Epoch], m.key))
}

// forgeLateVote returns a late vote on target, whether or not its author has voted. Most have one defect.
func (s *simulation) forgeLateVote(target *attemptTally) []byte {
	s.countCoverage(CoverageForgedLateVote, 1)
	attempt := &ledger.Attempt{Subject: target.subject, Ordinal: decision.LateOrdinal, RulesVersion: target.decision.RulesVersion}
	verdict := drawElement(s.random, []claim.Verdict{claim.Approve, claim.Deny, claim.NoVerdict})
	vote := buildVote(attempt, verdict, s.admin.maxPayoutsByPolicy[target.decision.PolicyDigest])
	vote.Context = ledger.EncodeLateVoteContext(target.recordIndex, target.facts)
	switch s.random.IntN(10) {
	case 0, 1, 2:
		vote.Context = s.corruptBytes(vote.Context)
	case 3, 4:
		vote.Context = ledger.EncodeLateVoteContext(s.falsifyNumber(drawElement(s.random, s.log.openCommits).recordIndex), target.facts)
	case 5:
		vote.Subject = s.corruptBytes(vote.Subject)
	case 6:
		vote.RulesVersion--
	case 7:
		vote.PayoutCents = 2 * initialMaxPayoutCents
	}
	return wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: vote}})
}

// omitParents removes the blocks of authors from the parents, as long as a quorum remains in the
// previous round.
func (s *simulation) omitParents(draft *block.Draft, authors replicaset.Set) {
	for index := range draft.Parents {
		for author := range authors.All() {
			if index > 0 || draft.Parents[0].Count() > s.getQuorum() {
				draft.Parents[index].Remove(author)
			}
		}
	}
}

// addParent references the slot of author that is distance rounds before draft, if there is one.
func addParent(draft *block.Draft, distance uint64, author int) {
	if distance == 0 || distance >= min(draft.Round, block.MaxParentRounds) {
		return
	}
	for uint64(len(draft.Parents)) < distance {
		draft.Parents = append(draft.Parents, 0)
	}
	draft.Parents[distance-1].Add(author)
}

// forgeAccusation accuses an honest replica with its blocks from two incarnations, or else with
// one of its blocks twice.
func (s *simulation) forgeAccusation(accuser *block.Block) []byte {
	pairs := slices.Clone(s.signed.conflicts)
	for _, m := range s.machines {
		if honest := s.signed.lastBySlot[signedSlot{m, epochRound{accuser.Epoch, accuser.Round - 1}}]; honest != nil && len(pairs) == 0 {
			pairs = append(pairs, [2]*wire.BlockHeader{honest.header, honest.header})
		}
	}
	if len(pairs) == 0 {
		return nil
	}
	s.countCoverage(CoverageFalseAccusation, 1)
	pair := drawElement(s.random, pairs)
	return wire.Encode(&wire.Item{Kind: &wire.Item_Accusation{Accusation: evidence.NewBlockEquivocation(pair[0], pair[1]).Encode()}})
}
