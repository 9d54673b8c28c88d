package clustersim

import (
	"slices"

	"github.com/lorvane/quorate/internal/protocol/block"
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
	draft.Parents = slices.DeleteFunc(slices.Clone(original.Parents), func(parent block.Reference) bool {
		return parent.Round != original.Round-1
	})
	if leader := int(original.Round-1) % s.parameters.replicaCount; len(draft.Parents) > s.getQuorum() && s.drawChance(0.5) {
		draft.Parents = slices.DeleteFunc(draft.Parents, func(parent block.Reference) bool { return parent.Author == leader })
	}
	if distance := s.parameters.garbageDepth + 1 + s.random.Uint64N(5); original.Round > distance && s.drawChance(0.3) {
		draft.Parents = slices.Insert(draft.Parents, 0, block.Reference{Round: original.Round - distance, Author: m.index})
	}
	if s.drawChance(0.1) {
		draft.Items = append(draft.Items, s.forgeAccusation(original), s.corruptBytes(s.forgeAccusation(original)))
	}
	forged := block.Sign(draft, s.log.memberships[original.Epoch], m.key)
	return &wire.PeerMessage{Kind: &wire.PeerMessage_Block{Block: forged.Encoded}}
}

// forgeAccusation accuses an honest replica with its blocks from two incarnations, or else with
// one of its blocks twice.
func (s *simulation) forgeAccusation(accuser *block.Block) []byte {
	pairs := slices.Clone(s.signed.conflicts)
	for _, reference := range accuser.Parents {
		if honest := s.signed.blocks[reference.Digest]; honest != nil && len(pairs) == 0 {
			pairs = append(pairs, [2]*wire.BlockHeader{honest.header, honest.header})
		}
	}
	if len(pairs) == 0 {
		return nil
	}
	s.countCoverage(CoverageFalseAccusation, 1)
	pair := drawElement(s.random, pairs)
	return wire.Encode(&wire.Item{Kind: &wire.Item_Accusation{Accusation: record.NewBlockEquivocation(pair[0], pair[1]).Encode()}})
}
