package block

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// ParentsDigest identifies the blocks that Block.Parents[0] names in the author's DAG. The zero value is unknown.
//
// It is the last field of the report that ends a block, and not a part of the header, so that nodes of
// earlier releases verify and execute such a block alike.
type ParentsDigest [16]byte

// parentsDigestPrefix is the tag and the length of the field that wire.Report reserves.
var parentsDigestPrefix = protowire.AppendVarint(protowire.AppendTag(nil, 23, protowire.BytesType), uint64(len(ParentsDigest{})))

// AppendParentsDigest returns a copy of the report in item with digest. It returns item if that is no report, or if digest is unknown.
func AppendParentsDigest(item []byte, digest ParentsDigest) []byte {
	number, _, report, _, _ := wire.ConsumeField(item)
	if number != wire.ReportFieldNumber || digest == (ParentsDigest{}) {
		return item
	}
	length := len(report) + len(parentsDigestPrefix) + len(digest)
	extended := protowire.AppendTag(make([]byte, 0, protowire.SizeTag(number)+protowire.SizeBytes(length)), number, protowire.BytesType)
	extended = append(protowire.AppendVarint(extended, uint64(length)), report...)
	return append(append(extended, parentsDigestPrefix...), digest[:]...)
}

// GetParentsDigest returns the digest that the last item of b states, or the zero value.
func (b *Block) GetParentsDigest() (digest ParentsDigest) {
	if len(b.Items) == 0 {
		return digest
	}
	number, _, report, _, _ := wire.ConsumeField(b.Items[len(b.Items)-1])
	for number == wire.ReportFieldNumber && len(report) > 0 {
		_, _, value, rest, _ := wire.ConsumeField(report)
		if len(rest) == 0 && bytes.HasPrefix(report, parentsDigestPrefix) {
			copy(digest[:], value)
		}
		report = rest
	}
	return digest
}
