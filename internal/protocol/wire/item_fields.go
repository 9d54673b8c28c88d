package wire

// These are the field numbers of the kinds of Item. The ledger ignores an item with more than one field,
// so the first tag of an encoded item determines its kind.
const (
	VoteFieldNumber        = 1
	SubmissionsFieldNumber = 2
	AccusationFieldNumber  = 3
	AdminFieldNumber       = 4
	ReportFieldNumber      = 5
)
