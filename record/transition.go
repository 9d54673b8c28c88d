package record

import (
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// NewRationaleRequest is replaced by evidence.NewRationaleRequest.
func (v *AuditVote) NewRationaleRequest() *wire.RationaleRequest {
	var item wire.Item
	if item.UnmarshalVT(v.Proof.Item) != nil || len(item.GetVote().GetRationaleDigest()) != 32 {
		return nil
	}
	return &wire.RationaleRequest{Author: v.Proof.Header.Author, Segment: item.GetVote().RationaleSegment, Digest: item.GetVote().RationaleDigest}
}
