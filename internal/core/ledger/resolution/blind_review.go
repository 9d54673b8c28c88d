package resolution

import (
	"fmt"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/admission"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// ExecuteBlindReview appends a person's review of a commit to the log, unless it refuses it. It reads no head of
// the history and changes none, so a review neither waits for an amendment nor delays one.
func (r *Resolver) ExecuteBlindReview(encoded []byte, submitter claim.Submitter) (*wire.Receipt, error) {
	r.state.ReplayMicroseconds += r.state.GetRules().Ledger.ResolutionMicroseconds
	refuse := func(field, format string, values ...any) (*wire.Receipt, error) {
		return admission.NewFieldRefusal(wire.AdmissionStatus_ADMISSION_STATUS_INVALID_RESOLUTION, &claim.FieldError{Field: field, Problem: fmt.Sprintf(format, values...)}), nil
	}
	if len(encoded) > r.state.GetRules().Ledger.MaxResolutionBytes {
		return refuse("review", "is malformed")
	}
	request, err := record.DecodeReviewRequest(encoded)
	if err != nil {
		return admission.NewFieldRefusal(wire.AdmissionStatus_ADMISSION_STATUS_INVALID_RESOLUTION, err), nil
	}
	row, err := r.index.ReadRow(request.ClaimID)
	if err != nil {
		return nil, err
	}
	if r.histories.ChargePackRead(row); !row.GetCommitted() {
		return refuse("claim_id", "has no commit")
	}
	// The client compares the earlier review with its own.
	if row.ReviewRecordIndex != nil {
		return &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_DUPLICATE, RecordIndex: new(*row.ReviewRecordIndex)}, nil
	}
	decisionIndex := row.Attempts[len(row.Attempts)-1].RecordIndex
	entry, err := r.log.ReadEntry(decisionIndex)
	if err != nil {
		return nil, err
	}
	decided, err := r.histories.ApplyFinalization(entry.Decision, row)
	if err != nil {
		return nil, err
	}
	committedCents, hasTakenEffect := record.Entry{Decision: decided}.GetAwardedCents()
	switch {
	case decided.ClaimDigest != request.ClaimDigest || !hasTakenEffect:
		return refuse("claim_id", "has no commit that has taken effect without a person")
	case decided.Terms != claim.Summary{} && request.PayoutCents > max(decided.Terms.ClaimedCents, committedCents):
		return refuse("payout_cents", "is %d, which exceeds the claimed %d cents", request.PayoutCents, decided.Terms.ClaimedCents)
	}
	policy, err := r.policies.Load(decided.PolicyDigest)
	if err != nil {
		return nil, err
	}
	review := record.Entry{Kind: record.KindReview, Review: &record.Review{
		ClaimID: decided.ClaimID, DecisionIndex: decisionIndex, DecisionTime: decided.Time, Attempt: decided.Attempt, ReviewAnswer: request.ReviewAnswer,
		Agrees:    decision.Agree(new(request.GetForm()), &claim.Form{Verdict: decided.Verdict, PayoutCents: committedCents}, policy),
		Simulated: r.state.Config.Simulated, Submitter: submitter,
	}}
	recordIndex := r.records.AppendRecord(review)
	return &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_ADMITTED, RecordIndex: &recordIndex}, r.records.IndexRecord(review, recordIndex)
}
