package batches

import (
	"bytes"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/admission"
	"github.com/lorvane/quorate/internal/core/ledger/claimindex"
	"github.com/lorvane/quorate/internal/core/ledger/replicated"
	"github.com/lorvane/quorate/internal/core/ledger/resolution"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// Executor executes the submission batches of one commit.
type Executor struct {
	state    *replicated.State
	index    *claimindex.Index
	admitter *admission.Admitter
	resolver *resolution.Resolver

	// verifications is a cache: execution computes whatever it lacks.
	verifications batchVerifications
	// Receipts has one element for each authentic batch.
	Receipts []admission.ClientReceipt
}

// NewExecutor returns an Executor that works on the given parts of a ledger.
func NewExecutor(state *replicated.State, index *claimindex.Index, admitter *admission.Admitter, resolver *resolution.Resolver) *Executor {
	return &Executor{state: state, index: index, admitter: admitter, resolver: resolver}
}

// ExecuteSubmissions judges each submission of a batch, and reports whether any was accepted.
// A batch without a valid signature gets no receipt: otherwise any replica could make every
// node send a refusal for a client's pending batch number.
func (e *Executor) ExecuteSubmissions(position replicated.ItemPosition, batch *wire.SubmissionBatch) (bool, error) {
	if !isVerifiable(batch) {
		return false, nil
	}
	e.state.ReplayMicroseconds += e.state.GetRules().Ledger.SignatureMicroseconds
	verified := e.getVerifiedBatch(position, batch)
	if !verified.hasValidSignature {
		return false, nil
	}
	// The decoded key aliases the block, which an open tally must not keep in memory.
	batch.ClientKey = bytes.Clone(batch.ClientKey)
	location := &wire.ItemLocation{ArchiveIndex: e.state.ArchiveSize, ItemIndex: uint32(position.Index)}
	hasAdmission, contentBytes, cost := false, 0, 0
	receipts := make([]*wire.Receipt, len(batch.Submissions))
	unauthorized := &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_UNAUTHORIZED}
	isAuthorized := e.state.GetClients().ContainsKey(batch.ClientKey)
	for index, submission := range batch.Submissions {
		receipts[index], contentBytes = unauthorized, contentBytes+len(submission.Claim)+len(submission.Resolution)
		if isAuthorized {
			source := admission.Source{Submission: submission, Batch: batch, Location: location, Index: uint32(index), Parsed: &verified.claims[index]}
			var err error
			if receipts[index], err = e.executeSubmission(source); err != nil {
				return false, err
			}
			hasAdmission = hasAdmission || admission.IsAccepted(receipts[index])
		}
	}
	if isAuthorized {
		cost = e.state.GetRules().Ordering.ComputeRefundableCost(position.Block.Items[position.Index], len(receipts), contentBytes)
	}
	e.Receipts = append(e.Receipts, admission.ClientReceipt{
		ClientKey: batch.ClientKey, Author: position.Block.Author, Cost: cost, SignedLogSize: batch.LogSize,
		BatchReceipt: &wire.BatchReceipt{
			Session: batch.Session, BatchNumber: batch.BatchNumber, CommitIndex: e.state.CommitIndex, Receipts: receipts,
		},
	})
	return hasAdmission, nil
}

func (e *Executor) executeSubmission(source admission.Source) (*wire.Receipt, error) {
	e.state.ReplayMicroseconds += e.state.GetRules().Ledger.SubmissionMicroseconds
	token := source.TokenName
	if e.state.GetRules().Ledger.HasSubmissionOptions {
		token, source.Options = wire.CutSubmissionOptions(token)
	}
	submitter, err := e.parseSubmitter(source.Batch.ClientKey, token)
	if err != nil {
		return admission.NewFieldRefusal(wire.AdmissionStatus_ADMISSION_STATUS_INVALID_CLAIM, err), nil
	}
	if record.IsReviewRequest(source.Resolution) && e.state.GetRules().Histories.HasBlindReviews {
		return e.resolver.ExecuteBlindReview(source.Resolution, submitter)
	}
	if len(source.Resolution) > 0 {
		return e.resolver.ExecuteResolution(source, submitter)
	}
	return e.admitter.AdmitClaim(source, token, submitter)
}

// parseSubmitter returns a *claim.FieldError if the active rules do not accept token.
func (e *Executor) parseSubmitter(clientKey []byte, token string) (submitter claim.Submitter, err error) {
	if token != "" && !e.state.GetRules().Histories.HasHolds {
		return claim.Submitter{ClientKey: clientKey, TokenName: token}, claim.ValidateTokenName(token)
	}
	submitter.ClientKey = clientKey
	submitter.TokenName, submitter.Authority, err = claim.ParseToken(token)
	return submitter, err
}
