package wire

import "strings"

// No valid token contains a line feed, so rules without submission options refuse these suffixes.
const predecessorPrefix, bulkSuffix = "\nafter ", "\nbulk"

// SubmissionOptions are the conditions for the admission of a claim. They are a suffix of Submission.TokenName,
// because nodes of all releases must agree on the decoding and the signature of a batch.
type SubmissionOptions struct {
	// PredecessorID, unless empty, is a claim ID of the same history that must be admitted first.
	PredecessorID string
	// IsBulk limits the claim to the capacity that live claims leave.
	IsBulk bool
}

// AppendToToken returns the value of Submission.TokenName.
func (o SubmissionOptions) AppendToToken(token string) string {
	if o.PredecessorID != "" {
		token += predecessorPrefix + o.PredecessorID
	}
	if o.IsBulk {
		token += bulkSuffix
	}
	return token
}

// CutSubmissionOptions is the inverse of AppendToToken.
func CutSubmissionOptions(tokenName string) (token string, options SubmissionOptions) {
	token, options.IsBulk = strings.CutSuffix(tokenName, bulkSuffix)
	token, options.PredecessorID, _ = strings.Cut(token, predecessorPrefix)
	return token, options
}
