package replicated

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// IsItemDecodable reports whether the cost of decoding and executing a payload item is
// proportional to its size. The ledger ignores any other item.
func (s *State) IsItemDecodable(encoded []byte) bool {
	number, wireType, tagLength := protowire.ConsumeTag(encoded)
	if tagLength < 0 || wireType != protowire.BytesType {
		return false
	}
	content, contentLength := protowire.ConsumeBytes(encoded[tagLength:])
	switch limits := &s.GetRules().Voting; {
	case tagLength+contentLength != len(encoded):
		return false
	case number == wire.VoteFieldNumber || number == wire.ReportFieldNumber:
		return len(encoded) <= limits.MaxVoteBytes
	case number == wire.SubmissionsFieldNumber:
		return wire.HasAtMostFields(content, limits.BatchFieldCount+len(content)/limits.MinSubmissionBytes)
	case limits.ChecksItemBounds && number != wire.AccusationFieldNumber: // DecodeDocument checks and charges an accusation.
		_, err := wire.CheckBounds(encoded, (*wire.Item)(nil))
		return err == nil
	}
	return true
}

// ItemPosition identifies an item within a commit.
type ItemPosition struct {
	Block *block.Block
	Index int
}
