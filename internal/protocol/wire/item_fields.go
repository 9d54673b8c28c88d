package wire

// These are the field numbers of the kinds of Item. The ledger ignores an item with more than one field,
// so the first tag of an encoded item determines its kind.
const (
	VoteFieldNumber        = 1
	SubmissionsFieldNumber = 2
	AccusationFieldNumber  = 3
	AdminFieldNumber       = 4
	ReportFieldNumber      = 5
	RevocationFieldNumber  = 9
)

// GetClientKey returns the key that a batch or a revocation names as its signer, and nil for other kinds.
func (x *Item) GetClientKey() []byte {
	if revocation := x.GetRevocation(); revocation != nil {
		return revocation.ClientKey
	}
	return x.GetSubmissions().GetClientKey()
}
