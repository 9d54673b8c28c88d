package ledger

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// isItemDecodable reports whether the cost of decoding and executing a payload item is
// proportional to its size. The ledger ignores any other item.
func (l *Ledger) isItemDecodable(encoded []byte) bool {
	number, wireType, tagLength := protowire.ConsumeTag(encoded)
	if tagLength < 0 || wireType != protowire.BytesType {
		return false
	}
	content, contentLength := protowire.ConsumeBytes(encoded[tagLength:])
	switch limits := &l.GetRules().Voting; {
	case tagLength+contentLength != len(encoded):
		return false
	case number == wire.VoteFieldNumber || number == wire.ReportFieldNumber:
		return len(encoded) <= limits.MaxVoteBytes
	case number == wire.SubmissionsFieldNumber:
		return wire.HasAtMostFields(content, limits.BatchFieldCount+len(content)/limits.MinSubmissionBytes)
	case limits.ChecksItemBounds && number != wire.AccusationFieldNumber: // decodeDocument checks and charges an accusation.
		_, err := wire.CheckBounds(encoded, (*wire.Item)(nil))
		return err == nil
	}
	return true
}

// itemDecoder decodes votes without allocating. Each call overwrites the result of the previous one.
type itemDecoder struct {
	item wire.Item
	kind wire.Item_Vote
	vote wire.Vote
}

// decodeItem returns nil if encoded is malformed, and an empty vote if it has no kind. The result points into encoded.
func (d *itemDecoder) decodeItem(encoded []byte) *wire.Item {
	d.vote = wire.Vote{ReasonCodes: d.vote.ReasonCodes[:0]}
	d.kind.Vote = &d.vote
	d.item = wire.Item{Kind: &d.kind}
	if d.item.UnmarshalVTUnsafe(encoded) != nil {
		return nil
	}
	return &d.item
}
