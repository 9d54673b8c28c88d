package ledger

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	voteFieldNumber        = 1
	submissionsFieldNumber = 2
	reportFieldNumber      = 5
	// minSubmissionBytes is below the size of any valid claim or resolution.
	minSubmissionBytes = 96
	// batchFieldCount covers the other fields of a batch, and one submission of any size.
	batchFieldCount = 6
)

// IsItemDecodable reports whether the cost of decoding and executing a payload item is
// proportional to its size. The ledger ignores any other item.
func IsItemDecodable(encoded []byte) bool {
	number, wireType, tagLength := protowire.ConsumeTag(encoded)
	if tagLength < 0 || wireType != protowire.BytesType {
		return false
	}
	content, contentLength := protowire.ConsumeBytes(encoded[tagLength:])
	switch {
	case tagLength+contentLength != len(encoded):
		return false
	case number == voteFieldNumber || number == reportFieldNumber:
		return len(encoded) <= MaxVoteBytes
	case number == submissionsFieldNumber:
		return wire.HasAtMostFields(content, batchFieldCount+len(content)/minSubmissionBytes)
	}
	return true
}
