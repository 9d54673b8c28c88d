package clustersim

import (
	"slices"

	"github.com/lorvane/quorate/internal/block"
	"github.com/lorvane/quorate/internal/wire"
	"github.com/lorvane/quorate/record"
)

// forgeBlock returns a valid block that conflicts with the Byzantine machine's block in encoded.
// It has its own incarnation, so that the conflict is no evidence, and may omit the leader.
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
	s.countSituation(SituationFalseAccusation, 1)
	pair := drawElement(s.random, pairs)
	return wire.Encode(&wire.Item{Kind: &wire.Item_Accusation{Accusation: record.NewBlockEquivocation(pair[0], pair[1]).Encode()}})
}
