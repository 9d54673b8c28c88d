package ledger

import (
	"github.com/planetscale/vtprotobuf/protohelpers"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lorvane/quorate/internal/core/rules"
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

// reportFieldVersions maps the number of each later field of a report to the first rules version that has it.
var reportFieldVersions = map[int32]uint32{
	10: 5, // behind
	20: 3, // admission_limit
	21: 3, // wait_watermark
	22: 5, // bulk_admission_limit
}

// removeUnsupportedFields removes from a decodable report the fields that the active rules lack. A node of an
// earlier release skips them, whereas the decoder would refuse the whole report if one has another wire type.
func (l *Ledger) removeUnsupportedFields(encoded []byte) []byte {
	number, _, tagLength := protowire.ConsumeTag(encoded)
	if number != wire.ReportFieldNumber || l.GetRules().Version == rules.LatestVersion {
		return encoded
	}
	var supported []byte
	for content, _ := protowire.ConsumeBytes(encoded[tagLength:]); len(content) > 0; {
		// The decoder accepts tags that protowire refuses, and keeps 32 bits of their field numbers.
		fieldLength, err := protohelpers.Skip(content)
		if err != nil || fieldLength > len(content) {
			return encoded
		}
		var tag uint64
		for index, isContinued := 0, true; isContinued; index++ {
			tag, isContinued = tag|uint64(content[index]&0x7f)<<(7*index), content[index] >= 0x80
		}
		if reportFieldVersions[int32(tag>>3)] <= l.GetRules().Version {
			supported = append(supported, content[:fieldLength]...)
		}
		content = content[fieldLength:]
	}
	return protowire.AppendBytes(encoded[:tagLength:tagLength], supported)
}
