package wire

import "google.golang.org/protobuf/encoding/protowire"

// ItemDecoder decodes votes and reports without allocating. Each call overwrites the result of the previous one.
type ItemDecoder struct {
	item Item
	kind Item_Vote
	vote Vote

	reportKind Item_Report
	report     Report
}

// DecodeItem returns nil if encoded is malformed, and an empty vote if it has no kind. The result points into encoded.
func (d *ItemDecoder) DecodeItem(encoded []byte) *Item {
	d.vote = Vote{ReasonCodes: d.vote.ReasonCodes[:0]}
	d.kind.Vote = &d.vote
	d.item = Item{Kind: &d.kind}
	if number, _, _ := protowire.ConsumeTag(encoded); number == ReportFieldNumber {
		d.report = Report{}
		d.reportKind.Report, d.item.Kind = &d.report, &d.reportKind
	}
	if d.item.UnmarshalVTUnsafe(encoded) != nil {
		return nil
	}
	return &d.item
}
